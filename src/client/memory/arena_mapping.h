#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "base/file_descriptor.h"
#include "client/memory/object_memory.h"
#include "client/memory/resident_mapping.h"
#include "protocol/records.h"

namespace rostrum::client {

enum class ArenaAccess : uint8_t {
  kReadOnly,
  kReadWrite,
  kCopyOnWrite,  // Stores stay private to this process.
};

// When the pages of released memory may leave the resident set.
enum class PageRetention : uint8_t {
  kBounded,    // At once, if too many unused pages are resident.
  kUntilIdle,  // Later, because the caller maps the same extents again.
};

// This process's access to a node's arena. It maps the whole arena once for reading and once for
// writing, so that a put or get needs no new mapping.
// Thread-safe.
class ArenaMapping {
 public:
  // Fails with kBackpressure if the process lacks the address space, as under `ulimit -v`.
  static Result<std::unique_ptr<ArenaMapping>> Create(FileDescriptor arena);

  // Returns `extents` in the long-lived mapping for `access`, which is not kCopyOnWrite. Fails
  // unless they hold `object` with each of its chunks contiguous. The result owns `pin`.
  Result<ObjectMemory> GetMemory(const ObjectDescriptor& object, std::span<const Extent> extents,
                                 ArenaAccess access, std::shared_ptr<const void> pin,
                                 PageRetention retention);

  // Copies a few bytes without mapping them, so that reads all over the arena neither fault nor
  // grow the resident set.
  Status ReadBytes(uint64_t offset, MutableByteView destination) const;

  // Lets `extents`, which GetMemory accepted, leave the resident set although their memory is
  // alive.
  void UnmapWritablePages(std::span<const Extent> extents);

  // Replaces the pages of `range` with the concatenation of `extents`, which GetMemory accepted.
  Status MapExtents(std::span<const Extent> extents, ArenaAccess access,
                    MutableByteView range) const;

 private:
  explicit ArenaMapping(FileDescriptor arena) : arena_(std::move(arena)) {}
  std::shared_ptr<ResidentMapping>& GetWholeMapping(ArenaAccess access) {
    return access == ArenaAccess::kReadOnly ? read_only_ : read_write_;
  }

  FileDescriptor arena_;
  std::shared_ptr<ResidentMapping> read_only_;
  std::shared_ptr<ResidentMapping> read_write_;
};

}  // namespace rostrum::client
