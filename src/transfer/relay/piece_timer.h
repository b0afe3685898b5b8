#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <optional>

#include "rostrum/types.h"

namespace rostrum {

// A transfer that is late by less than this may only be waiting for a core.
inline constexpr Duration kSchedulingDelay = std::chrono::milliseconds(25);

// Tracks how long a piece usually takes. A straggler can only be recognized relative to that,
// because link rates differ by four orders of magnitude between sites.
class PieceTimer {
 public:
  void RecordDuration(Duration duration) { samples_[sample_count_++ % samples_.size()] = duration; }

  // Returns the median of the recent durations, once there are enough of them.
  std::optional<Duration> GetMedian() const {
    if (sample_count_ < kMinSampleCount) return std::nullopt;
    auto sorted = samples_;
    const size_t count = std::min(sample_count_, sorted.size());
    std::nth_element(sorted.begin(), sorted.begin() + count / 2, sorted.begin() + count);
    return sorted[count / 2];
  }

  // Returns `factor` times the median, and at least a scheduling delay.
  std::optional<Duration> GetOutlierLimit(int factor) const {
    const std::optional<Duration> median = GetMedian();
    return median ? std::optional(std::max(factor * *median, kSchedulingDelay)) : std::nullopt;
  }

  bool IsOutlier(Duration elapsed, int factor) const {
    return elapsed > GetOutlierLimit(factor).value_or(Duration::max());
  }

 private:
  static constexpr size_t kMinSampleCount = 3;

  std::array<Duration, 9> samples_{};
  size_t sample_count_ = 0;
};

}  // namespace rostrum
