#pragma once

#include <string>
#include <vector>

#include "protocol/space_directory.h"
#include "rostrum/client.h"

namespace rostrum {

struct StopOptions {
  // If true, deletes the nodes' data and the space. Otherwise the nodes flush RAM to disk.
  bool discard = false;
  Duration timeout = kDefaultTimeout;
};

// Stops every node of `space`, and waits until those on this host have exited. Kills the nodes on
// this host that do not answer, and returns their names.
Result<std::vector<std::string>> StopSpace(const SpaceDirectory& space, const StopOptions& options);

}  // namespace rostrum
