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

// Stops every node of `space`, and waits until the processes have exited. Without `discard`, it
// succeeds only if the data is saved. Returns the names of the nodes that did not answer.
Result<std::vector<std::string>> StopSpace(const SpaceDirectory& space, const StopOptions& options);

// Deletes the files of a stopped space, except its logs, and its nodes' data on this host.
Status DeleteSpace(const SpaceDirectory& space);

}  // namespace rostrum
