#pragma once

#include <cstdint>
#include <functional>

#include "base/event_loop.h"

namespace rostrum {

// Calls `run_seed` for the seeds 1 to `default_count`, or for the inclusive range that the
// environment variable ROSTRUM_SEEDS gives as "FIRST-LAST" or "SEED". It stops at the first test
// failure, and names the seed then and on a crash. Returns true if it ran the default seeds.
bool ForEachSeed(uint64_t default_count, const std::function<void(uint64_t)>& run_seed);

// While it exists and ROSTRUM_LOG is set, prints log messages with the time of `loop`.
class SimulationLog {
 public:
  explicit SimulationLog(const EventLoop& loop);
  SimulationLog(const SimulationLog&) = delete;
  SimulationLog& operator=(const SimulationLog&) = delete;
  ~SimulationLog();
};

}  // namespace rostrum
