#include "net/timer_queue.h"

#include <algorithm>
#include <functional>
#include <ranges>
#include <utility>

namespace rostrum {
namespace {

constexpr int kGenerationShift = 32;
// Each level that an entry moves writes to a slot, which is a cache miss in a large queue.
constexpr size_t kChildCount = 4;

}  // namespace

TimerId TimerQueue::AddTimer(TimePoint deadline, EventLoop::Callback callback) {
  if (free_slot_indexes_.empty()) {
    free_slot_indexes_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const uint32_t slot_index = free_slot_indexes_.back();
  free_slot_indexes_.pop_back();
  Slot& slot = slots_[slot_index];
  slot.callback = std::move(callback);
  heap_.emplace_back();
  SiftEntry(heap_.size() - 1, {deadline, ++last_sequence_, slot_index});
  return TimerId{uint64_t{slot.generation} << kGenerationShift | slot_index};
}

EventLoop::Callback TimerQueue::RemoveTimer(TimerId timer) {
  const auto id = static_cast<uint64_t>(timer);
  const auto slot_index = static_cast<uint32_t>(id);
  const bool is_pending =
      slot_index < slots_.size() && slots_[slot_index].generation == id >> kGenerationShift;
  return is_pending ? ReleaseSlot(slot_index) : nullptr;
}

void TimerQueue::RunExpiredTimers(TimePoint now) {
  const uint64_t max_sequence = last_sequence_;
  while (GetNextDeadline() <= now && heap_.front().sequence <= max_sequence) {
    ReleaseSlot(heap_.front().slot_index)();
  }
}

EventLoop::Callback TimerQueue::ReleaseSlot(uint32_t slot_index) {
  Slot& slot = slots_[slot_index];
  const HeapEntry last_entry = heap_.back();
  heap_.pop_back();
  if (slot.heap_index < heap_.size()) SiftEntry(slot.heap_index, last_entry);
  ++slot.generation;
  free_slot_indexes_.push_back(slot_index);
  return std::exchange(slot.callback, nullptr);
}

void TimerQueue::SiftEntry(size_t index, HeapEntry entry) {
  while (index > 0) {
    const size_t parent = (index - 1) / kChildCount;
    if (heap_[parent] < entry) break;
    SetEntry(std::exchange(index, parent), heap_[parent]);
  }
  while (kChildCount * index + 1 < heap_.size()) {
    const auto children =
        heap_ | std::views::drop(kChildCount * index + 1) | std::views::take(kChildCount);
    const size_t child = &*std::ranges::min_element(children, std::less()) - heap_.data();
    if (entry < heap_[child]) break;
    SetEntry(std::exchange(index, child), heap_[child]);
  }
  SetEntry(index, entry);
}

void TimerQueue::SetEntry(size_t index, HeapEntry entry) {
  heap_[index] = entry;
  slots_[entry.slot_index].heap_index = index;
}

}  // namespace rostrum
