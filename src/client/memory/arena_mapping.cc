#include "client/memory/arena_mapping.h"

#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/errors.h"
#include "base/memory_advice.h"

namespace rostrum::client {

void PopulateSharedPages(MutableByteView range) {
  // Read faults map 16 pages at a time, and shared memory needs no second fault for a write. The
  // advice fails before Linux 5.14, where the pages are faulted in on first access.
  madvise(range.data(), range.size(), kAdvicePopulateRead);
}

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
    mapping->GetWholeMapping(access) = {
        std::move(*region),
        std::vector<std::atomic<bool>>(DivideRoundingUp(whole_arena.length, kHugePageBytes))};
  }
  return mapping;
}

Result<ObjectMemory> ArenaMapping::GetMemory(const ObjectDescriptor& object,
                                             std::span<const Extent> extents, ArenaAccess access) {
  WholeMapping& mapping = GetWholeMapping(access);
  const MutableByteView arena = mapping.region.bytes;
  ObjectMemory memory;
  uint64_t offset = 0;
  for (const Extent& extent : extents) {
    if (extent.offset > arena.size() || extent.length > arena.size() - extent.offset ||
        offset % object.chunk_size != 0) {
      break;
    }
    mapping.PopulatePageTables(extent);
    const uint64_t length = std::min(extent.length, object.size - offset);
    memory.AddSegment(offset, StridedArray(arena.subspan(extent.offset, length)));
    offset += length;
  }
  if (offset < object.size) {
    return MakeError(ErrorCode::kUnavailable, "the node's extents hold {} of the {} bytes of {:?}",
                     offset, object.size, object.name);
  }
  return memory;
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

void ArenaMapping::WholeMapping::PopulatePageTables(const Extent& extent) {
  const uint64_t end_index = DivideRoundingUp(extent.offset + extent.length, kHugePageBytes);
  for (uint64_t index = extent.offset / kHugePageBytes; index < end_index; ++index) {
    if (is_populated[index].exchange(true, std::memory_order_relaxed)) continue;
    const MutableByteView tail = region.bytes.subspan(index * kHugePageBytes);
    PopulateSharedPages(tail.first(std::min<uint64_t>(kHugePageBytes, tail.size())));
  }
}

}  // namespace rostrum::client
