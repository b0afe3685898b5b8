#include "transfer/send_slots.h"

#include <algorithm>

namespace rostrum {

std::shared_ptr<void> SendSlots::TryAcquireSlot(bool has_foreground, TimePoint now) {
  const std::lock_guard lock(mutex_);
  // A second slot keeps the link busy while the first chunk goes to a busy reader.
  const int slot_count = std::max(slot_count_, has_foreground ? 1 : 2);
  if (used_count_ >= slot_count && now < last_acquire_time_ + kStallTimeout) return nullptr;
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
  slot_count_ = std::clamp(chunk_time < kTargetChunkTime ? slot_count_ + 1 : slot_count_ / 2, 1,
                           kMaxSlotCount);
}

}  // namespace rostrum
