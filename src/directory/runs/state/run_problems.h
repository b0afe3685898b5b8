#pragma once

#include <string>
#include <vector>

#include "directory/state/shard_state.h"

namespace rostrum {

// Describes the streams whose runs refuse puts or make no progress, at the log time `now`. Shards
// that see the same problem return the same text.
std::vector<std::string> ListRunProblems(const ShardState& state, Duration now);

}  // namespace rostrum
