#pragma once

#include <functional>
#include <thread>

#include "protocol/space_directory.h"

namespace rostrum {

// Starts a thread that calls `on_removed` once the directory of `space` has been deleted or holds
// another space, so that no client or command could reach the node again. An error, a hang or an
// unmounted filesystem is no removal (I12).
std::jthread WatchSpaceDirectory(const SpaceDirectory& space, std::function<void()> on_removed);

}  // namespace rostrum
