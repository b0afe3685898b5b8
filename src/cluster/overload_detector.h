#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>

#include "base/clock.h"
#include "base/ids.h"
#include "protocol/space_settings.h"

namespace rostrum {

// Multiplies the timeouts of heartbeats and elections while the space is overloaded.
inline constexpr uint32_t kOverloadTimeoutFactor = 4;
// A smaller space keeps those timeouts, and only suspends its probes.
inline constexpr size_t kMinOverloadedNodeCount = 32;

// Infers from false suspicions of many nodes that the hosts or links of a space are overloaded.
// Every node reacts to a suspicion and to an election, so in a large space those sustain the
// overload.
class OverloadDetector {
 public:
  // An overload is the false suspicion of one in this many nodes, and of at least two.
  static constexpr size_t kNodesPerFalseSuspicion = 50;

  explicit OverloadDetector(const SpaceSettings& settings)
      : burst_duration_(settings.GetSuspicionTimeout()),
        window_duration_(2 * settings.failure_timeout),
        overload_duration_(5 * settings.failure_timeout) {}

  // Neither one node that keeps pausing nor the simultaneous return of a rack is an overload.
  void RecordFalseSuspicion(NodeId node, size_t node_count, TimePoint now);

  bool IsOverloaded(TimePoint now) const { return now < end_time_; }
  TimePoint end_time() const { return end_time_; }

 private:
  struct FalseSuspicion {
    NodeId node{};
    TimePoint time;
  };

  const Duration burst_duration_;
  const Duration window_duration_;
  const Duration overload_duration_;
  std::deque<FalseSuspicion> suspicions_;  // Of distinct nodes within the window, oldest first.
  TimePoint end_time_ = TimePoint::min();
};

}  // namespace rostrum
