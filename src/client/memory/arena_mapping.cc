#include "client/memory/arena_mapping.h"

#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/errors.h"
#include "base/file.h"

namespace rostrum::client {
namespace {

// Lives as long as any ObjectMemory or view of its extents.
class ExtentUse {
 public:
  ExtentUse(std::shared_ptr<ResidentMapping> mapping, std::span<const Extent> extents,
            std::shared_ptr<const void> pin, PageRetention retention)
      : mapping_(std::move(mapping)),
        extents_(extents.begin(), extents.end()),
        pin_(std::move(pin)),
        retention_(retention) {
    mapping_->BeginUse(extents_);
    if (retention_ == PageRetention::kBounded) mapping_->LimitIdleBlocks();
  }
  ExtentUse(const ExtentUse&) = delete;
  ExtentUse& operator=(const ExtentUse&) = delete;
  ~ExtentUse() {
    pin_.reset();
    mapping_->EndUse(extents_);
    if (retention_ == PageRetention::kBounded) mapping_->LimitIdleBlocks();
  }

 private:
  std::shared_ptr<ResidentMapping> mapping_;
  std::vector<Extent> extents_;
  std::shared_ptr<const void> pin_;
  PageRetention retention_;
};

}  // namespace

Result<std::unique_ptr<ArenaMapping>> ArenaMapping::Create(FileDescriptor arena) {
  struct stat file_status {};
  if (fstat(arena.get(), &file_status) != 0) return MakeSystemError("fstat of the arena");
  const Extent whole_arena{0, static_cast<uint64_t>(file_status.st_size)};
  std::unique_ptr<ArenaMapping> mapping(new ArenaMapping(std::move(arena)));
  for (const ArenaAccess access : {ArenaAccess::kReadOnly, ArenaAccess::kReadWrite}) {
    Result<MemoryRegion> region = ReserveAddressSpace(whole_arena.length);
    if (!region.ok()) return Status(ErrorCode::kBackpressure, region.status().message());
    ROSTRUM_RETURN_IF_ERROR(mapping->MapExtents({&whole_arena, 1}, access, region->bytes));
    madvise(region->bytes.data(), whole_arena.length, MADV_DONTDUMP);
    mapping->GetWholeMapping(access) =
        std::make_shared<ResidentMapping>(std::move(*region), access == ArenaAccess::kReadWrite);
  }
  return mapping;
}

Result<ObjectMemory> ArenaMapping::GetMemory(const ObjectDescriptor& object,
                                             std::span<const Extent> extents, ArenaAccess access,
                                             std::shared_ptr<const void> pin,
                                             PageRetention retention) {
  const std::shared_ptr<ResidentMapping>& mapping = GetWholeMapping(access);
  const MutableByteView arena = mapping->bytes();
  ObjectMemory memory;
  size_t extent_count = 0;
  uint64_t offset = 0;
  for (const Extent& extent : extents) {
    if (extent.offset > arena.size() || extent.length > arena.size() - extent.offset ||
        offset % object.chunk_size != 0) {
      break;
    }
    ++extent_count;
    const uint64_t length = std::min(extent.length, object.size - offset);
    memory.AddSegment(offset, StridedArray(arena.subspan(extent.offset, length)));
    offset += length;
  }
  if (offset < object.size) {
    return MakeError(ErrorCode::kUnavailable, "the node's extents hold {} of the {} bytes of {:?}",
                     offset, object.size, object.name);
  }
  memory.SetOwner(
      std::make_shared<ExtentUse>(mapping, extents.first(extent_count), std::move(pin), retention));
  return memory;
}

Status ArenaMapping::ReadBytes(uint64_t offset, MutableByteView destination) const {
  return ReadAt(arena_, offset, destination);
}

void ArenaMapping::UnmapWritablePages(std::span<const Extent> extents) {
  read_write_->EndUse(extents);
  read_write_->LimitIdleBlocks();
}

Status ArenaMapping::MapExtents(std::span<const Extent> extents, ArenaAccess access,
                                MutableByteView range) const {
  const int protection = access == ArenaAccess::kReadOnly ? PROT_READ : PROT_READ | PROT_WRITE;
  const int sharing =
      access == ArenaAccess::kCopyOnWrite ? MAP_PRIVATE | MAP_NORESERVE : MAP_SHARED;
  for (const Extent& extent : extents) {
    const uint64_t length = std::min<uint64_t>(extent.length, range.size());
    if (mmap(range.data(), length, protection, sharing | MAP_FIXED, arena_.get(),
             static_cast<off_t>(extent.offset)) == MAP_FAILED) {
      return MakeSystemError(fmt::format("map {} bytes of the arena", length));
    }
    range = range.subspan(length);
  }
  return {};
}

}  // namespace rostrum::client
