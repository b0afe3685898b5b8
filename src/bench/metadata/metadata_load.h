// The clients of `bench metadata`. They are threads of the driver, each with its own connection.
#pragma once

#include <atomic>
#include <cstdint>
#include <future>
#include <list>
#include <mutex>
#include <string>
#include <vector>

#include "base/clock.h"
#include "bench/bench_space.h"

namespace rostrum {

// The live versions of a space. Half of them belong to an eighth of the names.
struct VersionPopulation {
  uint64_t version_count = 1'000'000;
  uint64_t name_count = 6000;
  uint64_t object_size = 16;

  // Numbering all versions name by name, returns the number of this name's first.
  uint64_t GetFirstIndex(uint64_t name_index) const;
};

// Puts every version of `population` through `nodes`.
Status FillSpace(const BenchSpace& space, const std::vector<std::string>& nodes,
                 const VersionPopulation& population);

struct LatencySamples {
  std::vector<double> put_seconds;
  std::vector<double> get_seconds;
};

// Puts new versions and gets random versions of the population, at a constant rate. Latency counts
// from the due time, so a stall delays every call that was due during it.
class LatencyProbe {
 public:
  LatencyProbe(const BenchSpace& space, const std::vector<std::string>& nodes,
               const VersionPopulation& population);
  ~LatencyProbe() { std::ignore = Stop(); }

  // Returns the first failed call or wrong answer.
  Status Stop();
  // Adds the calls that were due in the interval. Requires Stop.
  void CollectSamples(TimePoint start_time, TimePoint end_time, LatencySamples& samples) const;

 private:
  struct Sample {
    bool is_put = false;
    TimePoint due_time;
    Duration latency{};
  };

  Status RunCalls(const ConnectOptions& connection, bool is_put);

  VersionPopulation population_;
  std::atomic<TimePoint> stop_time_ = kNoDeadline;
  std::mutex mutex_;
  std::vector<Sample> samples_;
  std::list<std::future<Status>> threads_;
};

}  // namespace rostrum
