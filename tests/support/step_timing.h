// Compares the longest step of an event loop with the CPU time of related work, which is
// independent of the machine's speed and load.
#pragma once

#include <algorithm>
#include <ctime>
#include <utility>

#include "support/simulated_loop.h"

namespace rostrum {

inline Duration ReadThreadCpuTime() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

inline Duration MeasureCpuTime(const std::function<void()>& operation) {
  const Duration start_time = ReadThreadCpuTime();
  operation();
  return ReadThreadCpuTime() - start_time;
}

// Runs `first_step`, then `loop` for `duration`. Returns the CPU time of the longest step.
inline Duration MeasureLongestStep(SimulatedLoop& loop, Duration duration,
                                   const std::function<void()>& first_step) {
  Duration longest_time = MeasureCpuTime(first_step);
  Duration start_time = ReadThreadCpuTime();
  const auto end_step = [&] {
    const Duration time = ReadThreadCpuTime();
    longest_time = std::max(longest_time, time - std::exchange(start_time, time));
    return false;
  };
  loop.RunUntil(end_step, duration);
  return longest_time;
}

}  // namespace rostrum
