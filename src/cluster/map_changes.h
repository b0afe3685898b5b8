// The rules by which nodes enter and leave the cluster map. A function that fails
// leaves the map unchanged. `map.epoch` is the epoch under which the change will commit.
#pragma once

#include <boost/container/flat_set.hpp>
#include <vector>

#include "cluster/controller_messages.h"
#include "cluster/membership_messages.h"

namespace rostrum {

// Chooses the failure domain, the shard count and the voters. `first_voter` leads the controller.
Result<ClusterMap> CreateInitialMap(const SpaceSettings& settings,
                                    const std::vector<NodeDescription>& nodes, NodeId first_voter,
                                    size_t planned_node_count = 0);

// Returns the lowest incarnation that a node may get in `generation`. The log entries that the
// recovery has lost may have used any lower one.
Incarnation GetFirstIncarnation(RecoveryGeneration generation);
// Adds the node, or gives it its next incarnation. Succeeds without a change if the request is a
// duplicate or is out of date.
Status JoinNode(ClusterMap& map, const JoinRequest& request);
Status MakeDuplicateNameError(const NodeContact& running_process);

// Starts or ends a drain. `suspects` do not count towards the domains that it must leave.
Status SetNodeState(ClusterMap& map, const SetNodeStateRequest& request,
                    const boost::container::flat_set<NodeId>& suspects = {});
Status RemoveDeadNode(ClusterMap& map, const std::string& node_name);
void SetPhase(ClusterMap& map, SpacePhase phase);

}  // namespace rostrum
