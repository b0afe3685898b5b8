#include "store/range_allocator.h"

#include "base/errors.h"

namespace rostrum {

std::optional<Extent> RangeAllocator::AllocateBestFit(uint64_t length) {
  const auto range = lengths_and_offsets_.lower_bound({length, 0});
  if (range == lengths_and_offsets_.end()) return std::nullopt;
  const Extent extent{range->second, length};
  AllocateExtent(extent);
  return extent;
}

std::optional<Extent> RangeAllocator::AllocateFromTop(uint64_t length) {
  constexpr int kMaxProbeCount = 64;
  auto range = lengths_by_offset_.rbegin();
  for (int i = 0; i < kMaxProbeCount && range != lengths_by_offset_.rend(); ++i, ++range) {
    if (range->second < length) continue;
    const Extent extent{range->first + range->second - length, length};
    AllocateExtent(extent);
    return extent;
  }
  return AllocateBestFit(length);
}

std::optional<Extent> RangeAllocator::FindHighestRange(uint64_t length, uint64_t& cursor) const {
  constexpr int kMaxProbeCount = 1024;
  auto range = std::make_reverse_iterator(lengths_by_offset_.lower_bound(cursor));
  for (int i = 0; i < kMaxProbeCount && range != lengths_by_offset_.rend(); ++i, ++range) {
    const Extent extent{range->first, range->second};
    cursor = extent.length >= length ? extent.GetEnd() : extent.offset;
    if (extent.length >= length) return extent;
  }
  return std::nullopt;
}

std::vector<Extent> RangeAllocator::AllocateScattered(uint64_t length, uint64_t unit) {
  std::vector<Extent> extents;
  for (auto range = lengths_and_offsets_.rbegin(); length > 0; ++range) {
    if (range == lengths_and_offsets_.rend() || range->first < std::min(length, unit)) return {};
    const uint64_t usable_length = range->first >= length ? length : range->first / unit * unit;
    extents.push_back({range->second, usable_length});
    length -= usable_length;
  }
  for (const Extent& extent : extents) AllocateExtent(extent);
  return extents;
}

void RangeAllocator::AllocateExtent(Extent extent) {
  const Extent range = EraseRange(std::prev(lengths_by_offset_.upper_bound(extent.offset)));
  ROSTRUM_CHECK(extent.GetEnd() <= range.GetEnd());
  InsertRange({range.offset, extent.offset - range.offset});
  InsertRange({extent.GetEnd(), range.GetEnd() - extent.GetEnd()});
}

Extent RangeAllocator::Free(Extent extent) {
  const auto next = lengths_by_offset_.lower_bound(extent.offset);
  if (next != lengths_by_offset_.begin()) {
    const auto previous = std::prev(next);
    ROSTRUM_CHECK(previous->first + previous->second <= extent.offset);
    if (previous->first + previous->second == extent.offset) {
      extent.offset = previous->first;
      extent.length += EraseRange(previous).length;
    }
  }
  if (next != lengths_by_offset_.end()) {
    ROSTRUM_CHECK(extent.GetEnd() <= next->first);
    if (extent.GetEnd() == next->first) extent.length += EraseRange(next).length;
  }
  InsertRange(extent);
  return extent;
}

Extent RangeAllocator::GetLargestRange() const {
  const auto [length, offset] = *lengths_and_offsets_.rbegin();
  return {offset, length};
}

void RangeAllocator::InsertRange(Extent range) {
  if (range.length == 0) return;
  lengths_by_offset_.emplace(range.offset, range.length);
  lengths_and_offsets_.emplace(range.length, range.offset);
  free_bytes_ += range.length;
  if (range.length < min_large_length_) fragmented_bytes_ += range.length;
}

Extent RangeAllocator::EraseRange(std::map<uint64_t, uint64_t>::iterator position) {
  const Extent range{position->first, position->second};
  lengths_by_offset_.erase(position);
  lengths_and_offsets_.erase({range.length, range.offset});
  free_bytes_ -= range.length;
  if (range.length < min_large_length_) fragmented_bytes_ -= range.length;
  return range;
}

}  // namespace rostrum
