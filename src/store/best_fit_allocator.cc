#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>

#include "store/arena_allocator.h"
#include "store/range_allocator.h"

namespace rostrum {
namespace {

constexpr uint64_t kSlabBytes = 256 * kKiB;
// A client maps each extent of an object by itself, and the ends of each without huge pages.
constexpr uint64_t kMinLargeRangeBytes = 64 * kMiB;

class BestFitAllocator final : public ArenaAllocator {
 public:
  explicit BestFitAllocator(uint64_t capacity)
      : pages_(std::min(kMinLargeRangeBytes, capacity / 8)) {
    pages_.Free({0, capacity});
  }

  std::vector<Extent> Allocate(const AllocationRequest& request) override {
    if (request.is_inline) return AllocateInSlab(request.length);
    if (request.length > pages_.free_bytes()) return {};
    if (const auto extent = pages_.AllocateBestFit(request.length)) return {*extent};
    return pages_.AllocateScattered(request.length, request.chunk_size);
  }

  void Free(const std::vector<Extent>& extents, bool is_inline) override {
    if (is_inline) return FreeInSlab(extents.front());
    for (const Extent& extent : extents) pages_.Free(extent);
  }

  uint64_t GetFreeBytes() const override { return pages_.free_bytes() + slab_space_.free_bytes(); }

  uint64_t GetFragmentedBytes() const override {
    return pages_.fragmented_bytes() + slab_space_.free_bytes();
  }

  void BeginCompaction() override { cursors_ = {}; }

  std::optional<Extent> AllocateAbove(const AllocationRequest& request,
                                      uint64_t min_offset) override {
    Cursors& cursors = cursors_.at(std::bit_width(request.length));
    const auto find_range = [&](const RangeAllocator& ranges, uint64_t length, uint64_t& cursor) {
      const std::optional<Extent> range = ranges.FindHighestRange(length, cursor);
      return range && range->offset > min_offset ? range : std::nullopt;
    };
    const auto take_end = [](RangeAllocator& ranges, Extent range, uint64_t length) {
      const Extent extent{range.GetEnd() - length, length};
      ranges.AllocateExtent(extent);
      return extent;
    };
    const auto pages = find_range(pages_, AlignUp(request.length, page_size_), cursors.pages);
    if (!request.is_inline)
      return pages ? std::optional(take_end(pages_, *pages, request.length)) : std::nullopt;
    auto gap = find_range(slab_space_, request.length, cursors.slabs);
    if (pages && (!gap || pages->offset > gap->offset)) {
      gap = slab_space_.Free(take_end(pages_, *pages, std::min(pages->length, kSlabBytes)));
      cursors.slabs = std::max(cursors.slabs, gap->GetEnd());
    }
    return gap ? std::optional(take_end(slab_space_, *gap, request.length)) : std::nullopt;
  }

 private:
  // Above these, the current compaction has found no range for one power of two of lengths.
  struct Cursors {
    uint64_t pages = UINT64_MAX;
    uint64_t slabs = UINT64_MAX;
  };

  std::vector<Extent> AllocateInSlab(uint64_t length) {
    while (true) {
      if (const auto extent = slab_space_.AllocateBestFit(length)) return {*extent};
      std::optional<Extent> slab = pages_.AllocateFromTop(kSlabBytes);
      if (!slab) slab = pages_.AllocateBestFit(AlignUp(length, page_size_));
      if (!slab) return {};
      slab_space_.Free(*slab);
    }
  }

  // Pages leave the slabs in large ranges, or as a range that no inline object shares a page with.
  void FreeInSlab(Extent extent) {
    const Extent range = slab_space_.Free(extent);
    const uint64_t start = AlignUp(range.offset, page_size_);
    const uint64_t end = AlignDown(range.GetEnd(), page_size_);
    if (end < start + std::min(kSlabBytes, range.length)) return;
    slab_space_.AllocateExtent({start, end - start});
    pages_.Free({start, end - start});
  }

  const uint64_t page_size_ = getpagesize();
  RangeAllocator pages_;
  RangeAllocator slab_space_;
  std::array<Cursors, std::bit_width(kMaxSmallObjectBytes) + 1> cursors_;
};

}  // namespace

std::unique_ptr<ArenaAllocator> CreateBestFitAllocator(uint64_t capacity) {
  return std::make_unique<BestFitAllocator>(capacity);
}

}  // namespace rostrum
