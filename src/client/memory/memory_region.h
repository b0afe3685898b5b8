#pragma once

#include <cstdint>
#include <memory>

#include "base/bytes.h"
#include "rostrum/status.h"

namespace rostrum::client {

inline constexpr uint64_t kHugePageBytes = 2 * kMiB;
inline constexpr uint64_t kGuardBytes = 8 * kMiB;

// Memory that stays valid as long as any copy of `owner`.
struct MemoryRegion {
  MutableByteView bytes;
  std::shared_ptr<const void> owner;
};

// Returns inaccessible address space that starts at a huge page boundary. kGuardBytes on each side
// stay inaccessible, so an overrun of a neighboring array faults before it reaches the region.
Result<MemoryRegion> ReserveAddressSpace(uint64_t size);

// Replaces the pages of `range` with private, writable pages of zeros.
Status MapAnonymousPages(MutableByteView range);

// Removes the pages that lie wholly in `range` from the resident set. Private pages become zero.
void DiscardPages(ByteView range);

// Returns uninitialized private memory that is aligned for any array.
Result<MemoryRegion> AllocatePrivateMemory(uint64_t size);

// Keeps the kernel from refilling the discarded pages of memory from AllocatePrivateMemory. Does
// nothing for any other `owner`.
void DisableHugePages(const std::shared_ptr<const void>& owner);

}  // namespace rostrum::client
