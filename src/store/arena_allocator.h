#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "protocol/records.h"

namespace rostrum {

// The gaps between larger objects can hold the chunks of any other.
inline constexpr uint64_t kMaxSmallObjectBytes = kMiB;

struct AllocationRequest {
  uint64_t length = 0;  // Whole pages, unless `is_inline` is set.
  uint32_t chunk_size = 0;
  bool is_inline = false;
};

// Chooses the offsets of objects in an arena. Not thread-safe.
class ArenaAllocator {
 public:
  virtual ~ArenaAllocator() = default;

  // Returns extents of `request.length` bytes in total, or none. Each but the last is a multiple of
  // `request.chunk_size`. An inline object has one extent, and any other has page-aligned ones.
  virtual std::vector<Extent> Allocate(const AllocationRequest& request) = 0;
  // Takes a result of Allocate, and the `is_inline` of its request.
  virtual void Free(const std::vector<Extent>& extents, bool is_inline) = 0;
  virtual uint64_t GetFreeBytes() const = 0;

  // The rest is for compaction, which an allocator that keeps small objects apart does not need.
  // Returns the free bytes in ranges that are too short for a large object to use at full speed.
  virtual uint64_t GetFragmentedBytes() const { return 0; }
  virtual void BeginCompaction() {}
  // Allocates a small object above `min_offset`, as high as the current compaction still can.
  virtual std::optional<Extent> AllocateAbove(const AllocationRequest& /*request*/,
                                              uint64_t /*min_offset*/) {
    return std::nullopt;
  }
};

using ArenaAllocatorFactory = std::unique_ptr<ArenaAllocator> (*)(uint64_t capacity);

// Best fit over page ranges, which scatters an object only if no range holds it. Inline objects are
// packed into slabs from the high end, so that they do not fragment the rest.
std::unique_ptr<ArenaAllocator> CreateBestFitAllocator(uint64_t capacity);

// Best fit in two partitions: a quarter of the arena for small objects, and the rest for others.
std::unique_ptr<ArenaAllocator> CreatePartitionedAllocator(uint64_t capacity);

// Fixed frames of one huge page each. A small object, or the remainder of a larger one, gets a slot
// in a frame of one size class.
std::unique_ptr<ArenaAllocator> CreateFrameAllocator(uint64_t capacity);

}  // namespace rostrum
