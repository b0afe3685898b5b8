#pragma once

#include <map>
#include <string>
#include <vector>

#include "launch/hostfile.h"

namespace rostrum {

using NodeNamesByHost = std::map<std::string, std::string>;

// Returns the node name for each of `hosts`. A host keeps its name in `previous_assignment`, or
// else its own. If `may_move_nodes`, the hosts that are new to the space take those of
// `existing_names` that no host has kept.
NodeNamesByHost AssignNodeNames(const std::vector<Host>& hosts,
                                const std::vector<std::string>& existing_names,
                                const NodeNamesByHost& previous_assignment, bool may_move_nodes);

}  // namespace rostrum
