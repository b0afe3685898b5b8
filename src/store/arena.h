#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/file_descriptor.h"
#include "store/aligned_memory.h"
#include "store/arena_allocator.h"
#include "store/arena_buffer.h"

namespace rostrum {

inline constexpr uint64_t kMinArenaBytes = 16'000'000;

// The RAM tier. Objects that clients map get whole pages, and inline ones share them. Thread-safe.
class Arena : public std::enable_shared_from_this<Arena> {
 public:
  // Creates an arena in a memfd, which clients can map.
  static Result<std::shared_ptr<Arena>> CreateShared(
      uint64_t size, bool use_huge_pages,
      ArenaAllocatorFactory create_allocator = CreateBestFitAllocator);

  // Creates an arena in private memory, which costs nothing until it is used.
  explicit Arena(uint64_t size, ArenaAllocatorFactory create_allocator = CreateBestFitAllocator);

  // Returns a buffer of one or more extents, or null if the object does not fit.
  // Unless the object is inline, the extents are whole pages.
  std::shared_ptr<ArenaBuffer> Allocate(const ObjectDescriptor& object);

  // See ArenaAllocator.
  uint64_t GetFragmentedBytes() const;
  void BeginCompaction();
  // Returns a buffer at a higher offset with the bytes of `buffer`, which holds the small `object`.
  // Returns null if there is no space for one.
  std::shared_ptr<ArenaBuffer> CopyUpwards(const ObjectDescriptor& object,
                                           const ArenaBuffer& buffer);
  // Of the objects up to kMaxSmallObjectBytes.
  uint64_t small_object_bytes() const { return small_object_bytes_; }

  // The bytes that Allocate takes for `object`.
  static uint64_t GetFootprint(const ObjectDescriptor& object);

  uint64_t GetCapacity() const { return memory_.bytes().size(); }
  uint64_t GetFreeBytes() const;
  // Returns -1 for a private arena.
  int GetDescriptor() const { return file_.get(); }

 private:
  class Buffer;

  void Free(const std::vector<Extent>& extents, bool is_inline);

  AlignedMemory memory_;
  FileDescriptor file_;
  std::atomic<uint64_t> allocation_count_ = 0;
  std::atomic<uint64_t> small_object_bytes_ = 0;
  mutable std::mutex mutex_;
  std::unique_ptr<ArenaAllocator> allocator_;
  std::jthread oom_guard_;
};

}  // namespace rostrum
