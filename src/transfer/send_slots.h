#pragma once

#include <memory>
#include <mutex>
#include <set>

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

  // The read that began at `read_start_time` waits for a slot until the result is destroyed.
  std::shared_ptr<void> AddWaiter(TimePoint read_start_time);
  // Returns null unless a slot is left after every older waiter has one, so that objects complete
  // one after another. The slot is held until the result is destroyed.
  std::shared_ptr<void> TryAcquireSlot(TimePoint read_start_time, TimePoint now);
  // `chunk_time` lasts from the acquisition of a slot until the reader's next request.
  void RecordChunkTime(Duration chunk_time);

 private:
  // A second slot keeps the link busy while the first chunk goes to a busy reader.
  static constexpr int kMinSlotCount = 2;

  std::mutex mutex_;
  std::multiset<TimePoint> waiter_start_times_;
  int slot_count_ = kMinSlotCount;
  int used_count_ = 0;
  TimePoint last_acquire_time_;
};

}  // namespace rostrum
