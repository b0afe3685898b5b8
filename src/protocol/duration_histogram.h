#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <chrono>
#include <cstddef>
#include <cstdint>

#include "rostrum/types.h"

namespace rostrum {

// Counts durations in buckets whose upper bounds double, from 125 microseconds to 65.5 seconds.
struct DurationHistogram {
  static constexpr size_t kBoundedBucketCount = 20;

  // Inclusive. `index` must be below kBoundedBucketCount.
  static constexpr Duration GetUpperBound(size_t index) {
    return Duration(std::chrono::microseconds(125)) * (int64_t{1} << index);
  }

  void RecordDuration(Duration duration) {
    const uint64_t multiple = std::max(duration - Duration(1), Duration::zero()) / GetUpperBound(0);
    ++counts[std::min<size_t>(std::bit_width(multiple), kBoundedBucketCount)];
    sum += duration;
  }

  std::array<uint64_t, kBoundedBucketCount + 1> counts{};  // Not cumulative. The last is unbounded.
  Duration sum{};
};

}  // namespace rostrum
