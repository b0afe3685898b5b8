#pragma once

#include <algorithm>
#include <limits>
#include <optional>
#include <vector>

#include "base/bytes.h"

namespace rostrum {

// The time of an operation that never completed.
inline constexpr double kInfiniteSeconds = std::numeric_limits<double>::infinity();

// Returns the nearest-rank percentile, which is always one of `samples`, or no value if it is
// empty.
inline std::optional<double> ComputePercentile(std::vector<double> samples, uint32_t percent) {
  if (samples.empty()) return std::nullopt;
  const uint64_t rank = std::max<uint64_t>(DivideRoundingUp(samples.size() * percent, 100), 1);
  const auto sample = samples.begin() + static_cast<ptrdiff_t>(rank - 1);
  std::ranges::nth_element(samples, sample);
  return *sample;
}

}  // namespace rostrum
