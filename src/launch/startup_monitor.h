#pragma once

#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "protocol/admin_messages.h"
#include "protocol/space_directory.h"
#include "rostrum/client.h"

namespace rostrum {

inline constexpr Duration kStartTimeout = std::chrono::minutes(2);
inline constexpr uint32_t kMaxLaunchedNodes = 20000;

// Returns the socket name in a node's contact file, if any. Every node process has a new one.
std::string ReadSocketName(const SpaceDirectory& space, std::string_view node_name);

// Waits for `expected_node_count` nodes, forms the directory unless it exists, and returns when the
// space is ready.
Result<SpaceStatus> InitializeSpace(const std::filesystem::path& space_path,
                                    uint32_t expected_node_count, const CallOptions& call,
                                    uint32_t planned_node_count = 0);

// Drains must not make a saved --min-nodes unattainable. They have left `remaining_count` of the
// `placement_count` nodes.
inline uint32_t LimitMinNodeCount(uint32_t min_node_count, uint32_t placement_count,
                                  uint32_t remaining_count) {
  return min_node_count <= placement_count ? std::min(min_node_count, remaining_count)
                                           : min_node_count;
}

// Follows the nodes that one `up` starts, with any launcher, until the space is ready.
class StartupMonitor {
 public:
  // Returns why the node has exited, or success while it may be running.
  using ExitCheck = std::function<Status(const std::string& node_name)>;

  // `node_names` includes the nodes that already run. A `min_node_count` of 0 requires them all.
  StartupMonitor(const SpaceDirectory& space, std::set<std::string> node_names,
                 uint32_t min_node_count, const CallOptions& call);

  // Call it before the node starts.
  void AddNode(const std::string& name);
  // Has the exit of a node that already runs checked too.
  void AddRunningNode(const std::string& name) { previous_socket_names_[name] = ""; }
  void RecordFailure(const std::string& name, const Status& error);

  // Limits the wait for a single node. If fewer nodes suffice, that is half of the timeout.
  CallOptions GetLaunchOptions() const;

  // On failure, calls `stop_nodes` only if the space was never initialized. Otherwise the new nodes
  // may already hold replicas, in any number of domains, so they keep running (I12).
  Result<SpaceStatus> WaitUntilReady(const ExitCheck& check_exit,
                                     const std::function<void()>& stop_nodes);

 private:
  Result<SpaceStatus> WaitForEnoughNodes(const ExitCheck& check_exit);
  // Nodes that were started by other means do not count.
  Status CheckReadyCount(const SpaceStatus& status, uint32_t required_count) const;
  void PollExits(const ExitCheck& check_exit);
  bool IsCancelled() const { return is_interrupted_ && is_interrupted_(); }
  // Names the nodes that have failed or do not listen yet. Empty if there are none.
  std::string DescribeFailures() const;

  const SpaceDirectory& space_;
  const std::set<std::string> node_names_;
  const uint32_t node_count_ = node_names_.size();
  const uint32_t min_node_count_;
  const std::function<bool()> is_interrupted_;
  const TimePoint deadline_;
  const TimePoint launch_deadline_;
  TimePoint next_poll_time_;
  std::map<std::string, std::string> previous_socket_names_;  // Of the nodes that have not failed.
  std::map<std::string, Status> failures_;
};

}  // namespace rostrum
