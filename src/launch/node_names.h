#pragma once

#include <string>
#include <vector>

#include "launch/hostfile.h"
#include "protocol/member_list.h"

namespace rostrum {

// Gives each host in `changes` its name there, and takes that name from any other host.
void UpdateNodeNames(NodeNamesByHost& assignment, const NodeNamesByHost& changes);

// Returns the nodes of a stopped space that should run on `hosts`, in the order of their names.
// Live members come first, and among them those whose host in `assignment` is one of `hosts`.
std::vector<std::string> SelectMembers(const MemberList& members, const std::vector<Host>& hosts,
                                       const NodeNamesByHost& assignment);

// Returns the node name for each of `hosts`. A host keeps its name in `previous_assignment`, or
// else its own, unless one of `movable_names` needs it. Those are some of `existing_names`, and get
// the hosts that have none of them, in order.
NodeNamesByHost AssignNodeNames(const std::vector<Host>& hosts,
                                const std::vector<std::string>& existing_names,
                                const NodeNamesByHost& previous_assignment,
                                const std::vector<std::string>& movable_names);

}  // namespace rostrum
