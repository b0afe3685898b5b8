#include "transfer/send_slots.h"

#include <algorithm>

namespace rostrum {

std::shared_ptr<void> SendSlots::AddWaiter(TimePoint read_start_time) {
  const std::lock_guard lock(mutex_);
  return {this, [entry = waiter_start_times_.insert(read_start_time)](SendSlots* slots) {
            const std::lock_guard remove_lock(slots->mutex_);
            slots->waiter_start_times_.erase(entry);
          }};
}

std::shared_ptr<void> SendSlots::TryAcquireSlot(TimePoint read_start_time, TimePoint now) {
  const std::lock_guard lock(mutex_);
  const int free_count =
      std::max(slot_count_ - used_count_, now < last_acquire_time_ + kStallTimeout ? 0 : 1);
  if (free_count == 0 ||
      std::distance(waiter_start_times_.begin(),
                    waiter_start_times_.lower_bound(read_start_time)) >= free_count) {
    return nullptr;
  }
  ++used_count_;
  last_acquire_time_ = now;
  return {this, [](SendSlots* slots) {
            const std::lock_guard release_lock(slots->mutex_);
            --slots->used_count_;
          }};
}

void SendSlots::RecordChunkTime(Duration chunk_time) {
  constexpr int kMaxSlotCount = 256;
  const std::lock_guard lock(mutex_);
  slot_count_ = std::clamp(chunk_time < kTargetChunkTime ? slot_count_ + 1 : slot_count_ / 2,
                           kMinSlotCount, kMaxSlotCount);
}

}  // namespace rostrum
