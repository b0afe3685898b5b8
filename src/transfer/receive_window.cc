#include "transfer/receive_window.h"

#include <algorithm>
#include <cmath>

namespace rostrum {
namespace {

// An advertised window cannot be withdrawn. Connections that start together keep the ones that they
// had when each was the last of its burst.
constexpr uint32_t kMinWindowShareCount = 4;
constexpr double kTargetWindowUtilization = 0.9;
constexpr double kWindowProbeStep = 1.05;
constexpr double kMaxWindowGrowthStep = 4;
constexpr double kMaxWindowGrowthFactor = 256;

}  // namespace

std::optional<uint64_t> ReceiveWindow::UpdateShare(Share& share, const LinkScheduler::Load& load,
                                                   TimePoint now) {
  if (!last_loss_time_ || tunables_.queue_time == Duration::zero()) return std::nullopt;
  // A broadcast alone is faster without a window: its uploads delay the acknowledgements.
  if (now >= *last_loss_time_ + tunables_.window_lifetime || load.foreground_count == 0 ||
      load.sustained_bytes_per_second == 0 ||
      load.peak_bytes_per_second > tunables_.max_window_bytes_per_second) {
    return has_limited_ ? std::optional(kUnlimitedBytes) : std::nullopt;
  }
  has_limited_ = true;
  UpdateGrowthFactor(share, load, now);
  const double seconds =
      ToSeconds(tunables_.queue_time) / std::max(load.connection_count, kMinWindowShareCount) +
      2 * ToSeconds(round_trip_time_.value_or(Duration())) / load.connection_count;
  return std::clamp<uint64_t>(
      static_cast<uint64_t>(share.growth_factor * load.sustained_bytes_per_second * seconds), 1,
      kUnlimitedBytes);
}

void ReceiveWindow::UpdateGrowthFactor(Share& share, const LinkScheduler::Load& load,
                                       TimePoint now) const {
  const TimePoint start_time = share.interval_start_time.value_or(now);
  share.interval_start_time = start_time;
  // The first bytes are a round trip and a wakeup away, so a shorter first interval is discarded.
  if (now < start_time + tunables_.observation_time / (share.interval_start_bytes ? 1 : 2)) return;
  if (share.interval_start_bytes) {
    const double utilization = static_cast<double>(load.total_bytes - *share.interval_start_bytes) /
                               (load.sustained_bytes_per_second * ToSeconds(now - start_time));
    if (utilization < kTargetWindowUtilization) {
      const double step = std::pow(kTargetWindowUtilization / std::max(utilization, 0.1), 2);
      share.growth_factor = std::min(share.growth_factor * std::min(step, kMaxWindowGrowthStep),
                                     kMaxWindowGrowthFactor);
    } else if (last_loss_time_ > start_time) {
      share.growth_factor = std::max(1.0, share.growth_factor / kMaxWindowGrowthStep);
    } else {
      // The window itself may have limited the sustained rate.
      share.growth_factor =
          std::min(share.growth_factor * kWindowProbeStep, kMaxWindowGrowthFactor);
    }
  }
  share.interval_start_time = now;
  share.interval_start_bytes = load.total_bytes;
}

}  // namespace rostrum
