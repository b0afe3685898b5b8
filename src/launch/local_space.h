#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "launch/launched_processes.h"
#include "launch/startup_monitor.h"
#include "protocol/admin_messages.h"
#include "protocol/space_directory.h"
#include "rostrum/client.h"

namespace rostrum {

struct LocalSpaceOptions {
  uint32_t node_count = 0;  // The nodes are named n0, n1, ...
  uint32_t rack_count = 0;  // Node i is in rack r(i % rack_count). 0 means no rack labels.
  // Per node. 0 selects an equal share of the host's default.
  uint64_t ram_bytes = 0;
  uint64_t disk_bytes = 0;
  std::filesystem::path data_root;          // See PrepareDataDirectory in launch/host_resources.h.
  std::vector<std::string> node_arguments;  // Further options of `rostrum node`.
  // If set, edits the complete command line of a node, for example to enter a network namespace.
  std::function<void(uint32_t node_index, std::vector<std::string>& arguments)> edit_command;
  bool is_daemon = false;       // The nodes continue after the LocalSpace is destroyed.
  uint32_t min_node_count = 0;  // See StartupMonitor.
};

// Returns kRack if there are enough racks for `tolerated_failures`, otherwise kNode.
FailureDomain ChooseLocalFailureDomain(const LocalSpaceOptions& options,
                                       uint32_t tolerated_failures);

// The nodes of a space as child processes that listen on loopback. Unless they are daemons,
// the destructor kills them; call StopSpace (launch/stop_space.h) first to flush or delete their
// data.
class LocalSpace {
 public:
  LocalSpace(SpaceDirectory space, LocalSpaceOptions options);
  ~LocalSpace();

  // Starts the nodes that are not running, and returns when the space is ready. If a node exits
  // first, the error has the end of its log.
  Result<SpaceStatus> Start(const CallOptions& call);

  // Starts one node, after killing its previous process. Does not wait until it has joined.
  Status StartNode(uint32_t node_index);

  // Returns null unless this object has started the node.
  Process* FindProcess(const std::string& node_name);

 private:
  SpaceDirectory space_;
  LocalSpaceOptions options_;
  LaunchedProcesses processes_;
};

}  // namespace rostrum
