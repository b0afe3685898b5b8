#pragma once

#include <chrono>
#include <mutex>

#include "base/clock.h"
#include "protocol/records.h"

namespace rostrum {

// Gives the node's uplink to one large object at a time, so that the first objects of a burst
// arrive early instead of all arriving late. Thread-safe.
class SerialSendOrder {
 public:
  // Returns true if chunk `index` of `object` may be sent at `now`.
  bool TryAdmitChunk(const ObjectDescriptor& object, uint32_t index, TimePoint now) {
    if (object.size < kMinOrderedBytes) return true;
    const std::lock_guard lock(mutex_);
    if (object.id != owner_ && now < expiry_time_) return false;
    // Parallel streams may send earlier chunks after the last one.
    has_sent_last_chunk_ =
        (object.id == owner_ && has_sent_last_chunk_) || index + 1 == object.GetChunkCount();
    owner_ = object.id;
    expiry_time_ = has_sent_last_chunk_ ? now : now + kIdleTimeout;
    return true;
  }

 private:
  static constexpr uint64_t kMinOrderedBytes = 8 * kMiB;
  // An object whose producer or reader stalls for this long loses the uplink.
  static constexpr Duration kIdleTimeout = std::chrono::milliseconds(20);

  std::mutex mutex_;
  ObjectId owner_;
  TimePoint expiry_time_;
  bool has_sent_last_chunk_ = false;
};

}  // namespace rostrum
