#pragma once

#include <optional>
#include <span>
#include <vector>

#include "raft/group.h"
#include "raft/types.h"

namespace rostrum::raft {

// Returns the next set of voters on the way from `voters` to `placement`, or no value if no step is
// possible yet. `ready_members` have caught up with the leader; only they become voters.
//
// A step exchanges one voter for another, so no failure domain ever holds more voters than it does
// in `voters` or in `placement`. A change of size is a single step to the placement, because the
// sizes in between may have no safe distribution over the domains.
std::optional<std::vector<MemberId>> PlanNextVoters(std::vector<MemberId> voters,
                                                    std::span<const MemberId> ready_members,
                                                    const Placement& placement);

// Returns `configuration` with the failure domains of its voters.
Configuration AssignDomains(Configuration configuration, const Placement& placement);

}  // namespace rostrum::raft
