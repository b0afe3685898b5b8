#pragma once

#include <cstdint>
#include <map>

#include "node/admin/admin_context.h"
#include "node/admin/admin_service.h"

namespace rostrum {

struct FlushReply {
  ProcessId process{};
  bool is_complete = false;
};

// Starts a flush of the node's replicas, or polls the one that `shutdown_id` has started.
struct FlushRequest {
  static constexpr MessageType kType{Plane::kData, "admin.Flush"};
  using Reply = FlushReply;

  uint64_t shutdown_id = 0;
  bool discard = false;  // There is nothing to flush.
};

// Makes `process` exit. Without `discard`, the reply confirms that it claims no more replicas and
// has synced all that it holds (I18). A later process of the node refuses the request.
struct StopProcessRequest {
  static constexpr MessageType kType{Plane::kData, "admin.StopProcess"};
  using Reply = EmptyReply;

  ProcessId process{};
  bool discard = false;
};

// One node's part of `rostrum down` and `rostrum drain`.
class ShutdownParticipant {
 public:
  ShutdownParticipant(const AdminContext& context, const AdminCallbacks& callbacks);

 private:
  Task<Result<FlushReply>> HandleFlush(FlushRequest request);
  Task<Result<EmptyReply>> HandleStopProcess(StopProcessRequest request);
  Task<Result<ProcessId>> GetLocalProcess();
  Task<> StopProcess(bool discard);

  AdminContext context_;
  const AdminCallbacks& callbacks_;
  std::map<uint64_t, Future<Status>> flushes_;  // By shutdown_id.
  TaskGroup tasks_;
  RpcHandlers handlers_;
};

}  // namespace rostrum
