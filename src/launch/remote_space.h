// Starts one node per host. The hosts share the space directory and this executable's path.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "launch/hostfile.h"
#include "launch/remote_launcher.h"
#include "protocol/admin_messages.h"
#include "protocol/space_directory.h"
#include "rostrum/client.h"

namespace rostrum {

struct RemoteSpaceOptions {
  std::vector<Host> hosts;                  // See AssignNodeNames.
  std::optional<RemoteLauncher> launcher;   // Without one, srun starts the nodes.
  std::vector<std::string> node_arguments;  // Further options of `rostrum node`.
  uint32_t min_node_count = 0;              // See StartupMonitor.
};

// Starts the nodes that are not running, as daemons, and returns when the space is ready. On
// failure it names the hosts that failed.
Result<SpaceStatus> StartRemoteSpace(const SpaceDirectory& space, const RemoteSpaceOptions& options,
                                     const CallOptions& call);

}  // namespace rostrum
