#include "transfer/send_window.h"

#include <algorithm>
#include <utility>

namespace rostrum {
namespace {

// The receiver delays the acknowledgement of a single segment, and small packets cost more CPU.
constexpr uint64_t kMinSegmentCount = 2;
constexpr uint64_t kMinWindowBytes = 16 * kKiB;
// A rate limiter passes a burst at once, which must not be taken for the rate of the path.
constexpr uint64_t kMaxGrowthFactor = 2;

}  // namespace

SendWindow::SendWindow(const TcpPath& path, TimePoint now)
    : interval_(2 * path.min_round_trip_time + kQueueDelay),
      min_window_bytes_(std::max(kMinWindowBytes, kMinSegmentCount * path.segment_size)),
      window_bytes_(min_window_bytes_),
      last_admission_time_(now),
      interval_start_time_(now) {}

uint64_t SendWindow::AdmitBytes(uint64_t max_bytes, uint64_t queued_bytes, TimePoint now) {
  if (const Duration elapsed = now - interval_start_time_; elapsed >= interval_) {
    const auto delivered_bytes =
        static_cast<double>(SubtractSaturating(interval_bytes_, queued_bytes));
    window_bytes_ = std::clamp(
        static_cast<uint64_t>(delivered_bytes * ToSeconds(interval_) / ToSeconds(elapsed)),
        min_window_bytes_, kMaxGrowthFactor * window_bytes_);
    interval_start_time_ = now;
    interval_bytes_ = queued_bytes;
  }
  const uint64_t byte_count = std::min(max_bytes, SubtractSaturating(window_bytes_, queued_bytes));
  interval_bytes_ += byte_count;
  if (byte_count > 0) admission_gap_ = now - std::exchange(last_admission_time_, now);
  return byte_count;
}

// The window can grow only if it is refilled several times within kQueueDelay.
Duration SendWindow::GetPollInterval() const {
  return std::clamp(admission_gap_ / 3, kQueueDelay / 4, kQueueDelay);
}

}  // namespace rostrum
