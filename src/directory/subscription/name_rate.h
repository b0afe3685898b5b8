// Estimates the rate at which a name is published, which is its load on a member.
#pragma once

#include <algorithm>

#include "base/clock.h"
#include "protocol/subscription_messages.h"

namespace rostrum {

// The rate is an exponential moving average, which starts as if the name were published with this
// period. One version then changes it by at most a quarter, so a burst that has reached only some
// names does not look like an imbalance.
inline constexpr double kAssumedPeriodSeconds = 5;
inline constexpr uint64_t kVersionOverheadBytes = 4 * kKiB;

inline ByteRate EstimateInitialNameRate(uint64_t size) {
  return static_cast<ByteRate>(static_cast<double>(size + kVersionOverheadBytes) /
                               kAssumedPeriodSeconds);
}

inline ByteRate UpdateNameRate(ByteRate rate, uint64_t size, Duration interval) {
  constexpr double kAveragingSeconds = 4 * kAssumedPeriodSeconds;
  const double bytes = static_cast<double>(rate) * kAveragingSeconds +
                       static_cast<double>(size + kVersionOverheadBytes);
  return std::max<ByteRate>(
      static_cast<ByteRate>(bytes / (kAveragingSeconds + ToSeconds(interval))), 1);
}

}  // namespace rostrum
