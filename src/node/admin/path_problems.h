#pragma once

#include "protocol/admin_messages.h"

namespace rostrum {

// Adds a problem for each of the slowest paths that transfers bypass through relays.
void AddPathProblems(SpaceStatus& status);

}  // namespace rostrum
