#pragma once

#include "protocol/cluster_map.h"

namespace rostrum {

// Sets the voters of every group from the nodes in state kUp that have no `voter_fault`, and
// changes as few as possible.
//
// With f tolerated failures, a group gets the largest odd number of voters, up to 2f + 3, for which
// the survivors of any f domains form a majority. While fewer than 2f + 1 domains are up, no number
// does that, and the voters are spread as evenly as possible. Voters and preferred leaders are
// balanced over the nodes. A group is left as it is if a majority of its active voters is dead,
// because only they can restore it, or if fewer than 2f + 1 nodes are up.
//
// Where balance allows it, the current leader in `leaders` succeeds a preferred leader that has
// gone, which saves a transfer of leadership.
void PlaceVoters(ClusterMap& map,
                 const boost::container::flat_map<RaftGroupId, NodeId>& leaders = {});

// Gives `group` new voters, of which `bootstrap_voter` is the first.
void PlaceBootstrapVoters(ClusterMap& map, RaftGroupId group, NodeId bootstrap_voter);

}  // namespace rostrum
