#include <unistd.h>

#include <algorithm>

#include "store/arena_allocator.h"
#include "store/range_allocator.h"

namespace rostrum {
namespace {

constexpr uint64_t kSlabBytes = 256 * kKiB;

class BestFitAllocator final : public ArenaAllocator {
 public:
  explicit BestFitAllocator(uint64_t capacity) { pages_.Free({0, capacity}); }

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

 private:
  std::vector<Extent> AllocateInSlab(uint64_t length) {
    while (true) {
      if (const auto extent = slab_space_.AllocateBestFit(length)) return {*extent};
      std::optional<Extent> slab = pages_.AllocateFromTop(kSlabBytes);
      if (!slab) slab = pages_.AllocateBestFit(AlignUp(length, page_size_));
      if (!slab) return {};
      slab_space_.Free(*slab);
    }
  }

  // Pages leave the slabs in large runs, or as a run that no inline object shares a page with.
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
};

}  // namespace

std::unique_ptr<ArenaAllocator> CreateBestFitAllocator(uint64_t capacity) {
  return std::make_unique<BestFitAllocator>(capacity);
}

}  // namespace rostrum
