#pragma once

#include <chrono>
#include <stdexcept>
#include <string_view>
#include <vector>

#include "base/errors.h"
#include "bench/statistics.h"

namespace rostrum {

inline void ThrowIfError(const Status& status) {
  if (!status.ok()) throw std::runtime_error(status.message());
}

template <typename T>
T GetValue(Result<T> result) {
  ThrowIfError(result.status());
  return std::move(*result);
}

// Prints `operation` and the median milliseconds of `function`.
// `finish` gets each result, outside the timing.
template <typename Function, typename Finish>
void TimeCalls(std::string_view operation, int repeat_count, Function function, Finish finish) {
  using Clock = std::chrono::steady_clock;
  std::vector<double> times;
  for (int i = 0; i < repeat_count; ++i) {
    const Clock::time_point start_time = Clock::now();
    const auto result = function();
    times.push_back(std::chrono::duration<double, std::milli>(Clock::now() - start_time).count());
    ThrowIfError(result.status());
    finish(result);
  }
  fmt::print("{}\t{}\n", operation, ComputePercentile(times, 50).value_or(0));
}

}  // namespace rostrum
