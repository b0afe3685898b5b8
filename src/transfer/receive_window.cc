#include "transfer/receive_window.h"

#include <algorithm>
#include <cmath>

namespace rostrum {
namespace {

constexpr double kAveragingSeconds = 0.25;
// Below these, delayed acknowledgements stall the sender, and small packets cost more CPU.
constexpr uint64_t kMinReceiveSegmentCount = 3;
constexpr uint64_t kMinReceiveWindowBytes = 32 * kKiB;

}  // namespace

void ReceiveWindow::AddStream() {
  const std::lock_guard lock(mutex_);
  ++stream_count_;
}

void ReceiveWindow::RemoveStream() {
  const std::lock_guard lock(mutex_);
  --stream_count_;
}

void ReceiveWindow::RecordBackgroundRequest(TimePoint now) {
  const std::lock_guard lock(mutex_);
  last_background_time_ = now;
}

void ReceiveWindow::RecordChunk(uint64_t size, TimePoint now) {
  const std::lock_guard lock(mutex_);
  bytes_per_second_ = GetBytesPerSecond(now) + static_cast<double>(size) / kAveragingSeconds;
  last_chunk_time_ = now;
}

bool ReceiveWindow::HasLimitedStreams() const {
  const std::lock_guard lock(mutex_);
  return last_background_time_.has_value();
}

uint64_t ReceiveWindow::ComputeStreamWindow(const TcpPath& path, TimePoint now) const {
  const std::lock_guard lock(mutex_);
  if (!last_background_time_ || now >= *last_background_time_ + kBackgroundIdleTimeout)
    return kUnlimitedBytes;
  // The second round trip lets the rate double on a long path that has no queue.
  const double seconds = ToSeconds(2 * path.min_round_trip_time + kQueueDelay);
  const auto total_bytes = static_cast<uint64_t>(GetBytesPerSecond(now) * seconds);
  return std::clamp(total_bytes / std::max(stream_count_, 1U),
                    std::max(kMinReceiveWindowBytes, kMinReceiveSegmentCount * path.segment_size),
                    kUnlimitedBytes);
}

double ReceiveWindow::GetBytesPerSecond(TimePoint now) const {
  // Another thread may have recorded a later time.
  const Duration age = std::max<Duration>(now - last_chunk_time_, Duration::zero());
  return bytes_per_second_ * std::exp(-ToSeconds(age) / kAveragingSeconds);
}

}  // namespace rostrum
