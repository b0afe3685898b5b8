#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <optional>

#include "transfer/link_scheduler.h"

namespace rostrum {

// Bounds the bytes that all connections together have in flight to this node, once its link, if
// slow, has lost packets. TCP alone fills the link's queue until it overflows. Single connections
// and control messages then stall for retransmission timeouts, which look like slow or cut paths.
//
// Each connection gets an equal share of what the link carries in `queue_time` and two round trips.
// A share grows while the link is not full, because the queue is then elsewhere.
// Use it on the data plane's loop.
class ReceiveWindow {
 public:
  static constexpr uint64_t kUnlimitedBytes = std::numeric_limits<int32_t>::max();

  // The state of one connection.
  struct Share {
    double growth_factor = 1;
    std::optional<TimePoint> interval_start_time;
    std::optional<uint64_t> interval_start_bytes;  // Of the link.
  };

  explicit ReceiveWindow(const TransferTunables& tunables) : tunables_(tunables) {}

  void RecordLoss(TimePoint now) { last_loss_time_ = now; }
  // Zero is ignored. Only the least counts: a connection that was opened behind a queue never
  // measures its path without it, and would get more than its share.
  void RecordRoundTripTime(Duration time) {
    if (time > Duration::zero()) round_trip_time_ = std::min(time, round_trip_time_.value_or(time));
  }
  // Returns the window of a busy connection, or no value if no connection has ever needed one.
  std::optional<uint64_t> UpdateShare(Share& share, const LinkScheduler::Load& load, TimePoint now);

 private:
  void UpdateGrowthFactor(Share& share, const LinkScheduler::Load& load, TimePoint now) const;

  const TransferTunables& tunables_;
  std::optional<TimePoint> last_loss_time_;
  std::optional<Duration> round_trip_time_;
  bool has_limited_ = false;
};

}  // namespace rostrum
