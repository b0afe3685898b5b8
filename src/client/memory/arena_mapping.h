#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/file_descriptor.h"
#include "client/memory/memory_region.h"
#include "client/memory/object_memory.h"
#include "protocol/records.h"

namespace rostrum::client {

enum class ArenaAccess : uint8_t {
  kReadOnly,
  kReadWrite,
  kCopyOnWrite,  // Stores stay private to this process.
};

// This process's access to a node's arena. It maps the whole arena once for reading and once for
// writing, because a copy into a new mapping takes eight times as long as one into a warm mapping.
// Thread-safe.
class ArenaMapping {
 public:
  // Fails with kBackpressure if the process lacks the address space, as under `ulimit -v`.
  static Result<std::unique_ptr<ArenaMapping>> Create(FileDescriptor arena);

  // Returns `extents` in the long-lived mapping for `access`, which is not kCopyOnWrite. Fails
  // unless they hold `object` with each of its chunks contiguous.
  Result<ObjectMemory> GetMemory(const ObjectDescriptor& object, std::span<const Extent> extents,
                                 ArenaAccess access);

  // Replaces the pages of `range` with the concatenation of `extents`, which GetMemory accepted.
  Status MapExtents(std::span<const Extent> extents, ArenaAccess access,
                    MutableByteView range) const;

 private:
  struct WholeMapping {
    MemoryRegion region;
    std::vector<std::atomic<bool>> is_populated;  // For each kHugePageBytes of the region.

    void PopulatePageTables(const Extent& extent);
  };

  explicit ArenaMapping(FileDescriptor arena) : arena_(std::move(arena)) {}
  WholeMapping& GetWholeMapping(ArenaAccess access) {
    return access == ArenaAccess::kReadOnly ? read_only_ : read_write_;
  }

  FileDescriptor arena_;
  WholeMapping read_only_;
  WholeMapping read_write_;
};

// Creates the page table entries of a range of the arena with one system call, instead of one page
// fault each.
void PopulateSharedPages(MutableByteView range);

}  // namespace rostrum::client
