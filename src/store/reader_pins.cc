#include "store/reader_pins.h"

#include "store/arena.h"

namespace rostrum {

bool ReaderPins::AdmitPin(const std::shared_ptr<StoredCopy>& copy, uint64_t max_bytes) {
  const uint64_t byte_count = Arena::GetFootprint(copy->GetDescriptor());
  const bool is_evictable = copy->residency != Residency::kDirty;
  if ((is_evictable && recorded_bytes_ + byte_count > max_bytes) ||
      pins_.size() >= max_pin_count_) {
    const bool exceeds_limit = CountPinnedBytes() + byte_count > max_bytes;
    if (exceeds_limit && is_evictable && !pins_.contains(copy->PinMemory())) return false;
  }
  if (pins_.try_emplace(copy->PinMemory(), Pin{copy, byte_count}).second)
    recorded_bytes_ += byte_count;
  return true;
}

uint64_t ReaderPins::CountPinnedBytes() {
  uint64_t pinned_bytes = 0;
  std::erase_if(pins_, [&](const auto& entry) {
    const auto& [memory, pin] = entry;
    const std::shared_ptr<StoredCopy> copy = pin.copy.lock();
    const bool is_owned = copy && copy->PinMemory() == memory.lock();
    const bool has_ended = memory.use_count() <= (is_owned ? 1 : 0);
    if (has_ended) recorded_bytes_ -= pin.byte_count;
    if (!has_ended && !(is_owned && copy->residency == Residency::kDirty))
      pinned_bytes += pin.byte_count;
    return has_ended;
  });
  max_pin_count_ = 2 * pins_.size() + kMinCountInterval;
  return pinned_bytes;
}

}  // namespace rostrum
