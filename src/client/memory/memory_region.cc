#include "client/memory/memory_region.h"

#include <sys/mman.h>

#include <cstdlib>

#include "base/errors.h"
#include "client/memory/object_encoding.h"

namespace rostrum::client {

Result<MemoryRegion> ReserveAddressSpace(uint64_t size) {
  const uint64_t reserved_size = size + kHugePageBytes;
  void* start = mmap(nullptr, reserved_size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) {
    return MakeSystemError(fmt::format("reserve {} bytes of address space", size));
  }
  const auto address = reinterpret_cast<uintptr_t>(start);
  std::byte* data = static_cast<std::byte*>(start) + (AlignUp(address, kHugePageBytes) - address);
  return MemoryRegion{{data, size},
                      {start, [reserved_size](void* mapping) { munmap(mapping, reserved_size); }}};
}

Status MapAnonymousPages(MutableByteView range) {
  if (mmap(range.data(), range.size(), PROT_READ | PROT_WRITE,
           MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == MAP_FAILED) {
    return MakeSystemError(fmt::format("map {} bytes of private memory", range.size()));
  }
  madvise(range.data(), range.size(), MADV_HUGEPAGE);  // Advisory: saves page faults.
  return {};
}

Result<MemoryRegion> AllocatePrivateMemory(uint64_t size) {
  if (size < kHugePageBytes) {
    void* data = std::aligned_alloc(kArrayAlignment, AlignUp(size + 1, kArrayAlignment));
    if (data == nullptr) return MakeSystemError(fmt::format("allocate {} bytes", size));
    return MemoryRegion{{static_cast<std::byte*>(data), size}, {data, std::free}};
  }
  Result<MemoryRegion> region = ReserveAddressSpace(size);
  ROSTRUM_RETURN_IF_ERROR(region);
  ROSTRUM_RETURN_IF_ERROR(MapAnonymousPages(region->bytes));
  return region;
}

}  // namespace rostrum::client
