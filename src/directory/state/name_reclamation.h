// The leader's policy for reclaiming names. Its choices enter the log, so they need not be
// deterministic.
#pragma once

#include "directory/state/shard_state.h"

namespace rostrum {

bool NeedsReclamation(const ShardState& state);

// Adds one step of reclamation to `tick`, if the state needs it.
void PlanReclamation(const ShardState& state, TickCommand& tick);

}  // namespace rostrum
