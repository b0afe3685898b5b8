#pragma once

#include "protocol/admin_messages.h"

namespace rostrum {

// Adds to `status.problems` the limits at which nodes and shards refuse work (I15).
void AddLimitProblems(SpaceStatus& status, const SpaceSettings& settings);

}  // namespace rostrum
