#pragma once

#include <algorithm>
#include <atomic>

#include "base/clock.h"

namespace rostrum {

// Decides when a source is silent, for all the connections that expect frames from it. On a
// congested link each single connection pauses for several retransmission timeouts, and replacing
// it would add to the congestion. Thread-safe.
class PeerActivity {
 public:
  // `last_contention_time` is when many transfers last shared this node's link.
  PeerActivity(Duration min_timeout, const std::atomic<TimePoint>& last_contention_time)
      : min_timeout_(min_timeout), last_contention_time_(last_contention_time) {}

  void RecordReceipt(TimePoint now) { last_receive_time_ = now; }
  void RecordTimeout(TimePoint now) { last_timeout_time_ = now; }

  // Returns when a wait that began at `start_time` fails, unless a byte arrives. The timeout is
  // longer for a while after one that later bytes have shown to be premature, and while this
  // node's link is contended, because a connection then loses several retransmissions in a row.
  TimePoint GetSilenceDeadline(TimePoint start_time) const {
    const TimePoint receive_time = last_receive_time_;
    const TimePoint timeout_time = last_timeout_time_;
    const bool was_premature = timeout_time != TimePoint() && receive_time > timeout_time &&
                               start_time < timeout_time + kExtensionPeriodFactor * min_timeout_;
    const TimePoint silence_start_time = std::max(start_time, receive_time);
    const TimePoint latest_deadline = silence_start_time + kExtensionFactor * min_timeout_;
    if (was_premature) return latest_deadline;
    return std::min(latest_deadline,
                    std::max(silence_start_time, last_contention_time_.load()) + min_timeout_);
  }

 private:
  static constexpr int kExtensionFactor = 8;
  static constexpr int kExtensionPeriodFactor = 75;

  const Duration min_timeout_;
  const std::atomic<TimePoint>& last_contention_time_;
  std::atomic<TimePoint> last_receive_time_{};
  std::atomic<TimePoint> last_timeout_time_{};
};

}  // namespace rostrum
