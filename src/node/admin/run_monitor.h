#pragma once

#include <map>
#include <string>

#include "node/admin/admin_context.h"
#include "protocol/supervision_messages.h"

namespace rostrum {

// Tells the processes of `rostrum run` whether a run's supervisor and its writers' hosts are alive.
class RunMonitor {
 public:
  explicit RunMonitor(const AdminContext& context);

  void RegisterSession(RpcHandlers& handlers);

 private:
  struct ForwardedRequest {
    static constexpr MessageType kType{Plane::kData, "admin.ObserveRun"};
    using Reply = RunObservation;

    session::ObserveRunRequest request;
  };

  struct ReceivedHeartbeat {
    RunHeartbeat heartbeat;
    TimePoint time;
  };

  Task<Result<RunObservation>> ForwardToLeader(session::ObserveRunRequest request);
  Result<RunObservation> HandleObserve(const ForwardedRequest& forwarded);
  void RecordHeartbeat(const std::string& stream, const RunHeartbeat& heartbeat);
  void RecordSilentWriter(const SilentWriterNotice& notice);
  void ForgetExpiredSilentWriters();
  Task<> ForgetStaleHeartbeats();
  Task<Result<uint64_t>> CountLiveWriters(session::CountLiveWritersRequest request);

  AdminContext context_;
  std::map<std::string, ReceivedHeartbeat> heartbeats_;  // By stream.
  std::map<std::pair<std::string, SilentWriter>, TimePoint> silent_writer_expiries_;
  RpcHandlers handlers_;
  TaskGroup tasks_;
};

}  // namespace rostrum
