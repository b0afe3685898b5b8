// Derives from a status what the space survives now, as opposed to what it is configured for (I18).
#pragma once

#include "cluster/cluster_view.h"
#include "protocol/admin_messages.h"

namespace rostrum {

// True if the shards may still count replicas that the node's disk error has damaged.
bool HasUnreportedLoss(const NodeStatus& node);

const RaftGroupSummary& GetRaftGroupSummary(const SpaceStatus& status, RaftGroupId group);

// Fails if a responsive node of the group's placement does not vote, because it has not caught up.
Status CheckVotersPromoted(const ClusterView& view, RaftGroupId group,
                           const RaftGroupSummary& summary);

// Sets `status.survivable_failures`, and adds a problem for each voter, group and drain that lowers
// it.
void AssessFaultTolerance(SpaceStatus& status, const ClusterView& view);

}  // namespace rostrum
