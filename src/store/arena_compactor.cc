#include "store/arena_compactor.h"

#include <algorithm>

#include "base/errors.h"

namespace rostrum {

ArenaCompactor::ArenaCompactor(EventLoop& loop, Arena& arena, const CopyTable& table,
                               CompactionTunables tunables)
    : loop_(loop), arena_(arena), table_(table), tunables_(tunables) {
  ROSTRUM_CHECK(tunables_.IsValid());
}

void ArenaCompactor::RequestCheck() {
  is_check_requested_ = true;
  if (task_.GetTaskCount() == 0) task_.Spawn(CompactWhileFragmented());
}

Task<> ArenaCompactor::CompactWhileFragmented() {
  // Keeps the passes that gain little, as when large objects cause the gaps, at a few percent of a
  // core.
  constexpr Duration kPausePerCopy = std::chrono::microseconds(10);
  while (std::exchange(is_check_requested_, false)) {
    co_await Sleep(loop_, tunables_.check_interval);
    const uint64_t fragmented_bytes = arena_.GetFragmentedBytes();
    min_fragmented_bytes_ = std::min(min_fragmented_bytes_, fragmented_bytes);
    const double min_growth =
        std::max(tunables_.min_arena_share * static_cast<double>(arena_.GetCapacity()),
                 tunables_.min_object_share * static_cast<double>(arena_.small_object_bytes()));
    if (static_cast<double>(fragmented_bytes - min_fragmented_bytes_) < min_growth) continue;

    arena_.BeginCompaction();
    visited_count_ = 0;
    const uint64_t free_bytes = arena_.GetFreeBytes();
    // The larger copies go first, because the inline ones fit in the gaps that those leave.
    for (const bool are_inline : {false, true}) {
      for (const Residency residency : {Residency::kDirty, Residency::kClean, Residency::kCache})
        co_await CompactCopies(table_.GetResidentCopies(residency, are_inline));
    }
    // What has been freed during the pass counts towards the next one.
    min_fragmented_bytes_ = SubtractSaturating(
        arena_.GetFragmentedBytes(), SubtractSaturating(arena_.GetFreeBytes(), free_bytes));
    if (min_fragmented_bytes_ > fragmented_bytes / 2)
      co_await Sleep(loop_, static_cast<int64_t>(visited_count_) * kPausePerCopy);
  }
}

// Backwards, so that the removal of a copy hides no other.
Task<> ArenaCompactor::CompactCopies(const std::vector<StoredCopy*>& copies) {
  for (size_t end = copies.size(); end > 0; end = std::min(end, copies.size())) {
    uint64_t moved_bytes = 0;
    for (size_t count = 0;
         end > 0 && count < tunables_.max_step_copy_count && moved_bytes < tunables_.max_step_bytes;
         ++count, ++visited_count_) {
      StoredCopy& copy = *copies[--end];
      if (MoveCopy(copy)) moved_bytes += copy.GetDescriptor().size;
    }
    co_await Sleep(loop_, Duration::zero());
  }
}

bool ArenaCompactor::MoveCopy(StoredCopy& copy) {
  // The move of a pinned copy would free nothing.
  if (copy.GetDescriptor().size > kMaxSmallObjectBytes || copy.is_incoming ||
      copy.IsMemoryPinned()) {
    return false;
  }
  std::shared_ptr<ArenaBuffer> memory = arena_.CopyUpwards(copy.GetDescriptor(), *copy.PinMemory());
  if (!memory) return false;
  copy.SetMemory(std::move(memory));
  return true;
}

}  // namespace rostrum
