#include "store/arena.h"

#include <algorithm>

#include "base/errors.h"
#include "base/units.h"
#include "store/memory_budget.h"
#include "store/oom_guard.h"
#include "store/shared_memory.h"

namespace rostrum {
namespace {

constexpr uint64_t kInlineUnitBytes = 32;

uint64_t GetPageSize() { return getpagesize(); }

}  // namespace

class Arena::Buffer final : public ArenaBuffer {
 public:
  Buffer(std::shared_ptr<Arena> arena, const ObjectDescriptor& object, std::vector<Extent> extents)
      : arena_(std::move(arena)),
        extents_(std::move(extents)),
        allocation_number_(++arena_->allocation_count_),
        size_(object.size),
        chunk_size_(object.chunk_size),
        is_inline_(object.IsInline()) {
    if (size_ <= kMaxSmallObjectBytes) arena_->small_object_bytes_ += size_;
  }

  ~Buffer() override {
    if (size_ <= kMaxSmallObjectBytes) arena_->small_object_bytes_ -= size_;
    arena_->Free(extents_, is_inline_);
  }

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
  bool is_inline_;
};

Result<std::shared_ptr<Arena>> Arena::CreateShared(uint64_t size, bool use_huge_pages,
                                                   ArenaAllocatorFactory create_allocator) {
  if (size < kMinArenaBytes) {
    return MakeError(ErrorCode::kInvalidArgument, "--ram {} is below the minimum of {}",
                     FormatSize(size), FormatSize(kMinArenaBytes));
  }
  // The kernel would end the process without a message while the pages are allocated.
  ROSTRUM_RETURN_IF_ERROR(ComputeMemoryBudget(FindMemoryLimit(), size, /*max_copy_count=*/0));
  auto arena = std::make_shared<Arena>(size, create_allocator);
  Result<FileDescriptor> file = MapSharedMemory(arena->memory_.bytes(), use_huge_pages);
  ROSTRUM_RETURN_IF_ERROR(file);
  arena->file_ = std::move(*file);
  arena->oom_guard_ = StartOomGuard(arena->memory_.bytes());
  return arena;
}

Arena::Arena(uint64_t size, ArenaAllocatorFactory create_allocator)
    : memory_(AlignDown(size, GetPageSize()), kHugePageBytes),
      allocator_(create_allocator(GetCapacity())) {}

std::shared_ptr<ArenaBuffer> Arena::Allocate(const ObjectDescriptor& object) {
  std::unique_lock lock(mutex_);
  std::vector<Extent> extents =
      allocator_->Allocate({GetFootprint(object), object.chunk_size, object.IsInline()});
  lock.unlock();
  if (extents.empty()) return nullptr;
  return std::make_shared<Buffer>(shared_from_this(), object, std::move(extents));
}

uint64_t Arena::GetFragmentedBytes() const {
  const std::scoped_lock lock(mutex_);
  return allocator_->GetFragmentedBytes();
}

void Arena::BeginCompaction() {
  const std::scoped_lock lock(mutex_);
  allocator_->BeginCompaction();
}

std::shared_ptr<ArenaBuffer> Arena::CopyUpwards(const ObjectDescriptor& object,
                                                const ArenaBuffer& buffer) {
  std::unique_lock lock(mutex_);
  const std::optional<Extent> extent =
      allocator_->AllocateAbove({GetFootprint(object), object.chunk_size, object.IsInline()},
                                buffer.GetExtents().front().offset);
  lock.unlock();
  if (!extent) return nullptr;
  auto copy = std::make_shared<Buffer>(shared_from_this(), object, std::vector{*extent});
  for (uint32_t index = 0; index < object.GetChunkCount(); ++index)
    std::ranges::copy(buffer.GetChunk(index), copy->GetChunk(index).begin());
  return copy;
}

uint64_t Arena::GetFootprint(const ObjectDescriptor& object) {
  return AlignUp(std::max<uint64_t>(object.size, 1),
                 object.IsInline() ? kInlineUnitBytes : GetPageSize());
}

uint64_t Arena::GetFreeBytes() const {
  const std::scoped_lock lock(mutex_);
  return allocator_->GetFreeBytes();
}

void Arena::Free(const std::vector<Extent>& extents, bool is_inline) {
  const std::scoped_lock lock(mutex_);
  allocator_->Free(extents, is_inline);
}

}  // namespace rostrum
