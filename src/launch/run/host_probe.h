#pragma once

#include <string>
#include <vector>

#include "protocol/supervision_messages.h"

namespace rostrum {

// Returns the hosts of those `writers` whose kernel does not answer this host either. A writer
// whose link to one node is cut continues through another node. It omits a host that this
// process lacks the resources to probe.
std::vector<std::string> FindUnreachableHosts(const std::vector<SilentWriter>& writers,
                                              Duration timeout);

}  // namespace rostrum
