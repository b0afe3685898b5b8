#pragma once

#include <cstdint>
#include <functional>

namespace rostrum {

// Calls `run_seed` for the seeds 1 to `default_count`, or for the inclusive range that the
// environment variable ROSTRUM_SEEDS gives as "FIRST-LAST" or "SEED". It stops at the first test
// failure, and names the seed then and on a crash. Returns true if it ran the default seeds.
bool ForEachSeed(uint64_t default_count, const std::function<void(uint64_t)>& run_seed);

}  // namespace rostrum
