#include "store/arena.h"

#include <algorithm>

#include "base/errors.h"
#include "base/units.h"
#include "store/cgroup_limits.h"
#include "store/shared_memory.h"

namespace rostrum {
namespace {

constexpr uint64_t kSlabBytes = 256 * kKiB;
constexpr uint64_t kSlabUnitBytes = 32;

uint64_t GetPageSize() { return getpagesize(); }

// The kernel would end the process without a message while the pages are allocated.
Status CheckMemoryLimit(uint64_t size) {
  constexpr uint64_t kMinOverheadBytes = 24 * kMiB;
  const MemoryLimit limit = FindMemoryLimit();
  if (size + kMinOverheadBytes <= limit.byte_count) return {};
  return MakeError(
      ErrorCode::kInvalidArgument, "--ram {} and {} of overhead exceed the memory limit of {} ({})",
      FormatSize(size), FormatSize(kMinOverheadBytes), FormatSize(limit.byte_count), limit.source);
}

}  // namespace

class Arena::Buffer final : public ArenaBuffer {
 public:
  Buffer(std::shared_ptr<Arena> arena, const ObjectDescriptor& object, std::vector<Extent> extents)
      : arena_(std::move(arena)),
        extents_(std::move(extents)),
        allocation_number_(++arena_->allocation_count_),
        size_(object.size),
        chunk_size_(object.chunk_size),
        is_in_slab_(object.IsInline()) {}
  ~Buffer() override { arena_->Free(extents_, is_in_slab_); }

  uint64_t GetAllocationNumber() const override { return allocation_number_; }
  const std::vector<Extent>& GetExtents() const override { return extents_; }

  MutableByteView GetChunk(uint32_t index) const override {
    const uint64_t position = uint64_t{index} * chunk_size_;
    return arena_->memory_.bytes().subspan(GetArenaOffset(position),
                                           std::min<uint64_t>(chunk_size_, size_ - position));
  }

  std::optional<uint64_t> GetChunkFileOffset(uint32_t index) const override {
    if (!arena_->file_.IsOpen()) return std::nullopt;
    return GetArenaOffset(uint64_t{index} * chunk_size_);
  }

 private:
  uint64_t GetArenaOffset(uint64_t position) const {
    ROSTRUM_CHECK(position < size_ || position == 0);
    auto extent = extents_.begin();
    for (; position >= extent->length; ++extent) position -= extent->length;
    return extent->offset + position;
  }

  std::shared_ptr<Arena> arena_;
  std::vector<Extent> extents_;
  uint64_t allocation_number_;
  uint64_t size_;
  uint32_t chunk_size_;
  bool is_in_slab_;
};

Result<std::shared_ptr<Arena>> Arena::CreateShared(uint64_t size, bool use_huge_pages) {
  if (size < kMinArenaBytes) {
    return MakeError(ErrorCode::kInvalidArgument, "--ram {} is below the minimum of {}",
                     FormatSize(size), FormatSize(kMinArenaBytes));
  }
  ROSTRUM_RETURN_IF_ERROR(CheckMemoryLimit(size));
  auto arena = std::make_shared<Arena>(size);
  Result<FileDescriptor> file = MapSharedMemory(arena->memory_.bytes(), use_huge_pages);
  ROSTRUM_RETURN_IF_ERROR(file);
  arena->file_ = std::move(*file);
  return arena;
}

Arena::Arena(uint64_t size) : memory_(AlignDown(size, GetPageSize()), kHugePageBytes) {
  pages_.Free({0, GetCapacity()});
}

std::shared_ptr<ArenaBuffer> Arena::Allocate(const ObjectDescriptor& object) {
  const uint64_t length = GetFootprint(object);
  std::vector<Extent> extents =
      object.IsInline() ? AllocateInSlab(length) : AllocatePages(length, object.chunk_size);
  if (extents.empty()) return nullptr;
  return std::make_shared<Buffer>(shared_from_this(), object, std::move(extents));
}

uint64_t Arena::GetFootprint(const ObjectDescriptor& object) {
  return AlignUp(std::max<uint64_t>(object.size, 1),
                 object.IsInline() ? kSlabUnitBytes : GetPageSize());
}

uint64_t Arena::GetFreeBytes() const {
  const std::scoped_lock lock(mutex_);
  return pages_.free_bytes() + slab_space_.free_bytes();
}

std::vector<Extent> Arena::AllocatePages(uint64_t length, uint64_t chunk_size) {
  const std::scoped_lock lock(mutex_);
  if (length > pages_.free_bytes()) return {};
  if (const std::optional<Extent> extent = pages_.AllocateBestFit(length)) return {*extent};
  return pages_.AllocateScattered(length, chunk_size);
}

std::vector<Extent> Arena::AllocateInSlab(uint64_t length) {
  const std::scoped_lock lock(mutex_);
  while (true) {
    if (const std::optional<Extent> extent = slab_space_.AllocateBestFit(length)) return {*extent};
    std::optional<Extent> slab = pages_.AllocateFromTop(kSlabBytes);
    if (!slab) slab = pages_.AllocateBestFit(AlignUp(length, GetPageSize()));
    if (!slab) return {};
    slab_space_.Free(*slab);
  }
}

void Arena::Free(const std::vector<Extent>& extents, bool is_in_slab) {
  const std::scoped_lock lock(mutex_);
  if (!is_in_slab) {
    for (const Extent& extent : extents) pages_.Free(extent);
    return;
  }
  // Pages leave the slabs in large runs, or as a run that no inline object shares a page with.
  const Extent range = slab_space_.Free(extents.front());
  const uint64_t start = AlignUp(range.offset, GetPageSize());
  const uint64_t end = AlignDown(range.GetEnd(), GetPageSize());
  if (end < start + std::min(kSlabBytes, range.length)) return;
  slab_space_.AllocateExtent({start, end - start});
  pages_.Free({start, end - start});
}

}  // namespace rostrum
