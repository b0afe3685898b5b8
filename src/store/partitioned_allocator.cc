#include "store/arena_allocator.h"
#include "store/shared_memory.h"

namespace rostrum {
namespace {

class PartitionedAllocator final : public ArenaAllocator {
 public:
  explicit PartitionedAllocator(uint64_t capacity)
      : boundary_(AlignDown(capacity / 4 * 3, kHugePageBytes)),
        large_objects_(CreateBestFitAllocator(boundary_)),
        small_objects_(CreateBestFitAllocator(capacity - boundary_)) {}

  std::vector<Extent> Allocate(const AllocationRequest& request) override {
    if (request.length > kMaxSmallObjectBytes) return large_objects_->Allocate(request);
    std::vector<Extent> extents = small_objects_->Allocate(request);
    for (Extent& extent : extents) extent.offset += boundary_;
    return extents;
  }

  void Free(const std::vector<Extent>& extents, bool is_inline) override {
    if (extents.front().offset < boundary_) return large_objects_->Free(extents, is_inline);
    std::vector<Extent> relative_extents = extents;
    for (Extent& extent : relative_extents) extent.offset -= boundary_;
    small_objects_->Free(relative_extents, is_inline);
  }

  uint64_t GetFreeBytes() const override {
    return large_objects_->GetFreeBytes() + small_objects_->GetFreeBytes();
  }

 private:
  const uint64_t boundary_;
  const std::unique_ptr<ArenaAllocator> large_objects_;
  const std::unique_ptr<ArenaAllocator> small_objects_;
};

}  // namespace

std::unique_ptr<ArenaAllocator> CreatePartitionedAllocator(uint64_t capacity) {
  return std::make_unique<PartitionedAllocator>(capacity);
}

}  // namespace rostrum
