#pragma once

#include <cstdint>
#include <vector>

#include "base/event_loop.h"

namespace rostrum {

// Timers in the order of their deadlines, and of their start if those are equal. Nearly every timer
// is cancelled soon, so this is an indexed 4-ary heap: neither operation allocates, and both take
// constant time on average.
class TimerQueue {
 public:
  TimerId AddTimer(TimePoint deadline, EventLoop::Callback callback);
  // Returns the timer's callback, which is null if the timer has been removed already.
  EventLoop::Callback RemoveTimer(TimerId timer);
  // Runs the timers that are due at `now`, except those that their callbacks add.
  void RunExpiredTimers(TimePoint now);

  TimePoint GetNextDeadline() const { return heap_.empty() ? kNoDeadline : heap_.front().deadline; }

 private:
  struct HeapEntry {
    TimePoint deadline;
    uint64_t sequence = 0;
    uint32_t slot_index = 0;

    auto operator<=>(const HeapEntry&) const = default;
  };

  // A TimerId is a slot's generation in the high half, and its index in the low half.
  struct Slot {
    EventLoop::Callback callback;
    uint32_t heap_index = 0;
    uint32_t generation = 1;
  };

  EventLoop::Callback ReleaseSlot(uint32_t slot_index);
  // Stores `entry` in the heap, in which `index` is vacant.
  void SiftEntry(size_t index, HeapEntry entry);
  void SetEntry(size_t index, HeapEntry entry);

  std::vector<HeapEntry> heap_;
  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slot_indexes_;
  uint64_t last_sequence_ = 0;
};

}  // namespace rostrum
