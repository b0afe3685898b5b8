#pragma once

#include <atomic>
#include <cstdint>
#include <span>
#include <vector>

#include "client/memory/idle_cleanup.h"
#include "client/memory/memory_region.h"
#include "protocol/records.h"

namespace rostrum::client {

// BeginUse creates the entries of writable extents up to this total. The threads that write a
// larger object call PopulateSharedPages, so that its first chunk does not wait for all entries.
inline constexpr uint64_t kMaxPopulatedBytes = 4 * kMiB;

// Creates the page table entries of a range of the arena with one system call, instead of one page
// fault each.
void PopulateSharedPages(MutableByteView range);

// A mapping of the whole arena that keeps page table entries only for the extents in use, and for a
// few recent ones, because each entry counts in the resident set of the process. Removing an entry
// never changes the contents, so a race costs only a page fault. Thread-safe and lock-free.
class ResidentMapping final : public IdleCleanup {
 public:
  ResidentMapping(MemoryRegion region, bool is_writable);

  MutableByteView bytes() const { return region_.bytes; }

  void BeginUse(std::span<const Extent> extents);
  void EndUse(std::span<const Extent> extents);
  // Removes the entries of the unused blocks if those exceed ROSTRUM_IDLE_ARENA_BYTES.
  void LimitIdleBlocks();
  void RemoveIdleBlocks();

 private:
  void CleanUp() override { RemoveIdleBlocks(); }
  // Returns whether the block was idle before.
  bool SetBlockIdle(uint64_t index, bool is_idle);
  MutableByteView GetBlocks(uint64_t index, uint64_t count) const;

  MemoryRegion region_;
  bool is_writable_;
  // One bit for each block of kHugePageBytes that may have entries, and that no use covers wholly.
  std::vector<std::atomic<uint64_t>> idle_words_;
  std::atomic<int64_t> idle_block_count_ = 0;
};

}  // namespace rostrum::client
