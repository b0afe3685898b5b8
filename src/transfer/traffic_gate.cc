#include "transfer/traffic_gate.h"

#include <algorithm>

#include "protocol/records.h"

namespace rostrum {
namespace {

// Limits the burst that follows a period without background traffic.
constexpr int64_t kMaxCreditBytes = 2 * kMaxChunkBytes;
// The streams of a foreground transfer complete their chunks at about the same time.
constexpr int64_t kMaxOverdueCreditBytes = 16 * kMaxChunkBytes;
// The chunks that passed just before a foreground transfer are still in flight, so they count
// towards the background's share of it.
constexpr int64_t kMaxDebtChunkCount = 2;
constexpr Duration kRetryInterval = std::chrono::milliseconds(4);

}  // namespace

std::shared_ptr<void> TrafficGate::BeginForeground(TimePoint now) {
  const std::lock_guard lock(mutex_);
  ++foreground_count_;
  if (now >= last_foreground_time_ + kRecentDuration) recent_chunk_count_ = 0;
  last_foreground_time_ = now;
  return {this, [](TrafficGate* gate) {
            const std::lock_guard end_lock(gate->mutex_);
            --gate->foreground_count_;
          }};
}

void TrafficGate::RecordForegroundChunk(uint64_t size, TimePoint now) {
  const std::lock_guard lock(mutex_);
  last_foreground_time_ = now;
  const auto byte_count = static_cast<int64_t>(size);
  ++recent_chunk_count_;
  overdue_credit_bytes_ = std::min(overdue_credit_bytes_ + byte_count, kMaxOverdueCreditBytes);
  background_credit_bytes_ = std::min(
      background_credit_bytes_ + byte_count / kForegroundBytesPerBackgroundByte, kMaxCreditBytes);
}

// Its waiters are on several threads and not urgent, so they poll.
Task<Status> TrafficGate::AdmitBackgroundChunk(EventLoop& loop, TrafficClass traffic_class,
                                               uint64_t size) {
  while (!TryAdmitBackgroundChunk(traffic_class, size, loop.GetTime()))
    co_await Sleep(loop, kRetryInterval);
  co_return Status();
}

bool TrafficGate::HasRecentForeground(TimePoint now) const {
  const std::lock_guard lock(mutex_);
  return recent_chunk_count_ >= kMinRecentChunkCount &&
         now < last_foreground_time_ + kRecentDuration;
}

bool TrafficGate::TryAdmitBackgroundChunk(TrafficClass traffic_class, uint64_t size,
                                          TimePoint now) {
  const std::lock_guard lock(mutex_);
  const bool is_contended =
      foreground_count_ > 0 && now < last_foreground_time_ + kForegroundIdleTimeout;
  int64_t& credit_bytes =
      traffic_class == TrafficClass::kOverdue ? overdue_credit_bytes_ : background_credit_bytes_;
  const auto byte_count = static_cast<int64_t>(size);
  if (is_contended && credit_bytes < byte_count) return false;
  credit_bytes = std::max(credit_bytes - byte_count, -kMaxDebtChunkCount * byte_count);
  return true;
}

}  // namespace rostrum
