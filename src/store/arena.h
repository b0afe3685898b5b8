#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <vector>

#include "base/file_descriptor.h"
#include "store/aligned_memory.h"
#include "store/arena_buffer.h"
#include "store/range_allocator.h"

namespace rostrum {

inline constexpr uint64_t kMinArenaBytes = 16'000'000;

// The RAM tier. Objects that clients map get whole pages from the low end. Inline objects are
// packed into slabs from the high end, so that they do not fragment the rest. Thread-safe.
class Arena : public std::enable_shared_from_this<Arena> {
 public:
  // Creates an arena in a memfd, which clients can map.
  static Result<std::shared_ptr<Arena>> CreateShared(uint64_t size, bool use_huge_pages);

  // Creates an arena in private memory, which costs nothing until it is used.
  explicit Arena(uint64_t size);

  // Returns one extent if possible, several if the free memory is fragmented, and otherwise null.
  // Unless the object is inline, the extents are whole pages.
  std::shared_ptr<ArenaBuffer> Allocate(const ObjectDescriptor& object);

  // The bytes that Allocate takes for `object`.
  static uint64_t GetFootprint(const ObjectDescriptor& object);

  uint64_t GetCapacity() const { return memory_.bytes().size(); }
  uint64_t GetFreeBytes() const;
  // Returns -1 for a private arena.
  int GetDescriptor() const { return file_.get(); }

 private:
  class Buffer;

  std::vector<Extent> AllocatePages(uint64_t length, uint64_t chunk_size);
  std::vector<Extent> AllocateInSlab(uint64_t length);
  void Free(const std::vector<Extent>& extents, bool is_in_slab);

  AlignedMemory memory_;
  FileDescriptor file_;
  std::atomic<uint64_t> allocation_count_ = 0;
  mutable std::mutex mutex_;
  RangeAllocator pages_;
  RangeAllocator slab_space_;
};

}  // namespace rostrum
