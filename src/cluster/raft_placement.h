#pragma once

#include "cluster/cluster_view.h"
#include "raft/group.h"

namespace rostrum {

// Returns the placement of `group` for the member on `local_node`. Its preferred leader is the
// map's, unless another voter has a lower NodeCondition::GetLeadershipCost.
raft::Placement MakeRaftPlacement(const ClusterSnapshot& snapshot, RaftGroupId group,
                                  NodeId local_node);

}  // namespace rostrum
