#pragma once

#include <functional>
#include <memory>

#include "cluster/leader_client.h"
#include "protocol/admin_messages.h"

namespace rostrum {

// What AdminService needs from the process that it runs in. Called on the data plane's loop.
struct AdminCallbacks {
  std::function<NodeUsage()> get_usage;
  // Makes the node refuse new replicas until it exits.
  std::function<void()> stop_claiming;
  // Syncs every replica to disk.
  std::function<Task<Status>()> flush_replicas;
  // Makes the process exit, and with `discard` delete its data. Must not destroy the service before
  // it returns.
  std::function<void(bool discard)> stop_process;
  // True during the flush that precedes the exit of the process.
  std::function<bool()> is_exiting = [] { return false; };
};

// Coordinates the operations on a whole space (init, status, down, drain and stream changes), and
// does this node's part of those that other nodes coordinate. It runs on the data plane's loop.
class AdminService {
 public:
  static std::unique_ptr<AdminService> Create(Rpc& rpc, ClusterView& view, LeaderClient& leaders,
                                              AdminCallbacks callbacks);
  virtual ~AdminService() = default;

  // Serves protocol/admin_messages.h and session::ChangeStreamRequest on one session, also before
  // the space is initialized, until the result is destroyed.
  [[nodiscard]] virtual std::unique_ptr<RpcHandlers> RegisterSession(Dispatcher& dispatcher) = 0;
};

}  // namespace rostrum
