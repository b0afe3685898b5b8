#pragma once

#include "store/copy_state.h"

namespace rostrum {

// Estimates the time until `copy` is read or deleted. The copy with the highest estimate is spilled
// or evicted first.
using EvictionPolicy = Duration (*)(const CopyState& copy, TimePoint now);

// Uses the copy's position in the backlog of its name.
Duration EstimateByNextUse(const CopyState& copy, TimePoint now);

// Least recently used.
Duration EstimateByRecency(const CopyState& copy, TimePoint now);

}  // namespace rostrum
