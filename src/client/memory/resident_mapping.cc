#include "client/memory/resident_mapping.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>

#include "base/memory_advice.h"
#include "base/tuning.h"

namespace rostrum::client {
namespace {

constexpr uint64_t kBlocksPerWord = 64;

uint64_t GetEndBlockIndex(const Extent& extent) {
  return DivideRoundingUp(extent.offset + extent.length, kHugePageBytes);
}

}  // namespace

void PopulateSharedPages(MutableByteView range) {
  // Read faults map 16 pages at a time, and shared memory needs no second fault for a write. The
  // advice fails before Linux 5.14, where the pages are faulted in on first access.
  madvise(range.data(), range.size(), kAdvicePopulateRead);
}

ResidentMapping::ResidentMapping(MemoryRegion region, bool is_writable)
    : region_(std::move(region)),
      is_writable_(is_writable),
      idle_words_(DivideRoundingUp(region_.bytes.size(), kHugePageBytes * kBlocksPerWord)) {}

void ResidentMapping::BeginUse(std::span<const Extent> extents) {
  uint64_t total_bytes = 0;
  for (const Extent& extent : extents) total_bytes += extent.length;
  for (const Extent& extent : extents) {
    // A write fault maps one page, but a read fault maps 16, in each thread that copies.
    const bool should_populate =
        is_writable_ && total_bytes <= kMaxPopulatedBytes && extent.length >= kHugePageBytes / 8;
    for (uint64_t index = extent.offset / kHugePageBytes; index < GetEndBlockIndex(extent);
         ++index) {
      const uint64_t offset = index * kHugePageBytes;
      const bool is_covered =
          offset >= extent.offset && offset + kHugePageBytes <= extent.offset + extent.length;
      if (!SetBlockIdle(index, !is_covered) && should_populate) {
        PopulateSharedPages(GetBlocks(index, 1));
      }
    }
  }
}

void ResidentMapping::EndUse(std::span<const Extent> extents) {
  for (const Extent& extent : extents) {
    for (uint64_t index = extent.offset / kHugePageBytes; index < GetEndBlockIndex(extent);
         ++index) {
      SetBlockIdle(index, true);
    }
  }
  ScheduleCleanup();
}

void ResidentMapping::LimitIdleBlocks() {
  static const auto kMaxBlockCount =
      static_cast<int64_t>(GetTuningValue("ROSTRUM_IDLE_ARENA_BYTES", 32 * kMiB) / kHugePageBytes);
  if (idle_block_count_ > kMaxBlockCount) RemoveIdleBlocks();
}

void ResidentMapping::RemoveIdleBlocks() {
  for (uint64_t word_index = 0; word_index < idle_words_.size(); ++word_index) {
    if (idle_words_[word_index].load(std::memory_order_relaxed) == 0) continue;
    uint64_t word = idle_words_[word_index].exchange(0);
    idle_block_count_ -= std::popcount(word);
    while (word != 0) {
      const int first_bit = std::countr_zero(word);
      const MutableByteView blocks =
          GetBlocks(word_index * kBlocksPerWord + first_bit, std::countr_one(word >> first_bit));
      madvise(blocks.data(), blocks.size(), MADV_DONTNEED);
      word &= word + (uint64_t{1} << first_bit);  // Clears the lowest run of ones.
    }
  }
}

bool ResidentMapping::SetBlockIdle(uint64_t index, bool is_idle) {
  std::atomic<uint64_t>& word = idle_words_[index / kBlocksPerWord];
  const uint64_t bit = uint64_t{1} << (index % kBlocksPerWord);
  const bool was_idle = ((is_idle ? word.fetch_or(bit) : word.fetch_and(~bit)) & bit) != 0;
  if (was_idle != is_idle) idle_block_count_ += is_idle ? 1 : -1;
  return was_idle;
}

MutableByteView ResidentMapping::GetBlocks(uint64_t index, uint64_t count) const {
  const MutableByteView tail = region_.bytes.subspan(index * kHugePageBytes);
  return tail.first(std::min<uint64_t>(count * kHugePageBytes, tail.size()));
}

}  // namespace rostrum::client
