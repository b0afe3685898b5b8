#include "store/aligned_memory.h"

#include <sys/mman.h>

#include <memory>

#include "base/errors.h"

namespace rostrum {

AlignedMemory::AlignedMemory(uint64_t size, uint64_t alignment)
    : mapping_size_(size + alignment),
      mapping_(mmap(nullptr, mapping_size_, PROT_READ | PROT_WRITE,
                    MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0)) {
  ROSTRUM_CHECK(mapping_ != MAP_FAILED);
  void* start = mapping_;
  size_t remaining_size = mapping_size_;
  bytes_ = {static_cast<std::byte*>(std::align(alignment, size, start, remaining_size)), size};
}

AlignedMemory::~AlignedMemory() { munmap(mapping_, mapping_size_); }

}  // namespace rostrum
