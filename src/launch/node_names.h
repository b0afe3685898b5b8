#pragma once

#include <map>
#include <string>
#include <vector>

#include "launch/hostfile.h"

namespace rostrum {

using NodeNamesByHost = std::map<std::string, std::string>;

// Returns the node name for each of `hosts`. A host keeps its name in `previous_assignment`, or
// else its own, unless one of `movable_names` needs it. Those are some of `existing_names`, and get
// the hosts that have none of them, in order.
NodeNamesByHost AssignNodeNames(const std::vector<Host>& hosts,
                                const std::vector<std::string>& existing_names,
                                const NodeNamesByHost& previous_assignment,
                                const std::vector<std::string>& movable_names);

}  // namespace rostrum
