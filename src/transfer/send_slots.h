#pragma once

#include <memory>
#include <mutex>

#include "base/clock.h"

namespace rostrum {

// Limits the repair and overflow chunks that a node has in flight. A sent chunk cannot yield to the
// foreground, and every shard runs its own transfers from a source. The limit grows while chunks
// arrive quickly, so it binds only on a link that is slow or full. Thread-safe.
class SendSlots {
 public:
  static constexpr Duration kTargetChunkTime = std::chrono::milliseconds(50);
  // If no slot has been taken for this long, the readers that hold them count as stalled.
  static constexpr Duration kStallTimeout = std::chrono::milliseconds(130);

  // Returns null if no slot is free. The slot is held until the result is destroyed.
  // `has_foreground` is true if the link has recently carried foreground chunks.
  std::shared_ptr<void> TryAcquireSlot(bool has_foreground, TimePoint now);
  // `chunk_time` lasts from the acquisition of a slot until the reader's next request.
  void RecordChunkTime(Duration chunk_time);

 private:
  std::mutex mutex_;
  int slot_count_ = 1;
  int used_count_ = 0;
  TimePoint last_acquire_time_;
};

}  // namespace rostrum
