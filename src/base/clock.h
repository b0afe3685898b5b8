#pragma once

#include <algorithm>
#include <chrono>

#include "rostrum/types.h"

namespace rostrum {

// Monotonic time. Protocol logic reads it from its EventLoop, never from Clock::now.
using Clock = std::chrono::steady_clock;
using TimePoint = Clock::time_point;

inline constexpr TimePoint kNoDeadline = TimePoint::max();

// Returns `now + timeout`, saturated at kNoDeadline.
constexpr TimePoint AddTimeout(TimePoint now, Duration timeout) {
  return timeout >= kNoDeadline - now ? kNoDeadline : now + timeout;
}

constexpr Duration GetRemainingTime(TimePoint now, TimePoint deadline) {
  return std::max(deadline - now, Duration::zero());
}

constexpr double ToSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

// Saturates at Duration::max(). `seconds` must not be negative or NaN.
constexpr Duration FromSeconds(double seconds) {
  if (seconds >= ToSeconds(Duration::max()) - 1) return Duration::max();
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace rostrum
