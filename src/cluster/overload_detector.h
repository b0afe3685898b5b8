#pragma once

#include <cstddef>
#include <cstdint>

#include "base/clock.h"
#include "base/ids.h"
#include "protocol/space_settings.h"

namespace rostrum {

// Multiplies the timeouts of heartbeats and elections while the space is overloaded.
inline constexpr uint32_t kOverloadTimeoutFactor = 4;

// Infers from repeated false suspicions that the hosts or links of a space are overloaded. Every
// node reacts to a suspicion and to an election, so in a large space those sustain the overload.
class OverloadDetector {
 public:
  explicit OverloadDetector(const SpaceSettings& settings)
      : min_interval_(settings.GetSuspicionTimeout()),
        max_interval_(2 * settings.failure_timeout),
        overload_duration_(5 * settings.failure_timeout) {}

  // Neither one node that keeps pausing nor the simultaneous return of a rack is an overload.
  void RecordFalseSuspicion(NodeId node, size_t node_count, TimePoint now) {
    constexpr size_t kMinNodeCount = 32;
    if (node_count < kMinNodeCount || now < last_time_ + min_interval_) return;
    if (node != last_node_ && now < last_time_ + max_interval_)
      end_time_ = now + overload_duration_;
    last_node_ = node;
    last_time_ = now;
  }

  bool IsOverloaded(TimePoint now) const { return now < end_time_; }
  TimePoint end_time() const { return end_time_; }

 private:
  const Duration min_interval_;
  const Duration max_interval_;
  const Duration overload_duration_;
  NodeId last_node_{};
  TimePoint last_time_ = TimePoint::min();
  TimePoint end_time_ = TimePoint::min();
};

}  // namespace rostrum
