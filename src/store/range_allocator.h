#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "protocol/records.h"

namespace rostrum {

// A set of free byte ranges, in which adjacent ranges are merged. Initially empty. Not thread-safe.
class RangeAllocator {
 public:
  RangeAllocator() = default;
  explicit RangeAllocator(uint64_t min_large_length) : min_large_length_(min_large_length) {}

  // Takes the start of the smallest range that has `length` bytes. Best fit reuses freed ranges
  // before it touches the large range that has never been used.
  std::optional<Extent> AllocateBestFit(uint64_t length);

  // Takes the end of one of the highest ranges, or else the best fit.
  std::optional<Extent> AllocateFromTop(uint64_t length);

  // Returns the highest range below `cursor` that has `length` bytes, and moves `cursor` to its
  // end. It skips a bounded number of ranges, so a repetition may still find one.
  std::optional<Extent> FindHighestRange(uint64_t length, uint64_t& cursor) const;

  // Takes `length` bytes in as few extents as possible, each but the last a multiple of `unit`.
  // Returns no extents if that is impossible.
  std::vector<Extent> AllocateScattered(uint64_t length, uint64_t unit);

  // Takes `extent`, which must be free.
  void AllocateExtent(Extent extent);

  // Returns the free range that contains `extent` afterwards.
  Extent Free(Extent extent);

  // Requires a free range.
  Extent GetLargestRange() const;
  uint64_t free_bytes() const { return free_bytes_; }
  // The part of that in ranges below `min_large_length`.
  uint64_t fragmented_bytes() const { return fragmented_bytes_; }

 private:
  void InsertRange(Extent range);
  Extent EraseRange(std::map<uint64_t, uint64_t>::iterator position);

  std::map<uint64_t, uint64_t> lengths_by_offset_;
  std::set<std::pair<uint64_t, uint64_t>> lengths_and_offsets_;
  uint64_t min_large_length_ = 0;
  uint64_t free_bytes_ = 0;
  uint64_t fragmented_bytes_ = 0;
};

}  // namespace rostrum
