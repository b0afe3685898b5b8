// The members of a space with spill_dir, as the controller's leader last saw them. They tell
// `rostrum up` which nodes of a stopped space need a host, and where their last logs may be.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "protocol/cluster_map.h"
#include "protocol/space_directory.h"

namespace rostrum {

using NodeNamesByHost = std::map<std::string, std::string>;

struct MemberList {
  uint64_t epoch = 0;
  std::vector<std::string> live_names;
  std::vector<std::string> dead_names;  // The latest death is first. Drained nodes are omitted.
  NodeNamesByHost node_names;           // The contents of kNodeNamesFile at that time.
};

// Does nothing if the file has the list of a later epoch.
Status WriteMemberList(const SpaceDirectory& space, const ClusterMap& map);
Status WriteMemberList(const SpaceDirectory& space, const MemberList& list);
// Returns kNotFound if no leader has written one, as before release 0.5.
Result<MemberList> ReadMemberList(const SpaceDirectory& space);

// Returns the node that the last `rostrum up` has assigned to each host, or none without spill_dir.
Result<NodeNamesByHost> ReadNodeNames(const SpaceDirectory& space);

}  // namespace rostrum
