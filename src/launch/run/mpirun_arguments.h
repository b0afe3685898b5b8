#pragma once

#include <string>
#include <vector>

namespace rostrum {

// True if an option of mpirun itself selects the hosts. The arguments of its programs do not count.
bool SelectsMpiHosts(const std::vector<std::string>& command);

}  // namespace rostrum
