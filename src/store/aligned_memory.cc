#include "store/aligned_memory.h"

#include <sys/mman.h>

#include <memory>
#include <new>

#include "base/errors.h"

namespace rostrum {
namespace {

// Handles a failure as operator new does.
void* MapMemory(uint64_t size) {
  constexpr int kMaxUnhandledCount = 1000;
  for (int unhandled_count = 0;;) {
    void* mapping = mmap(nullptr, size, PROT_READ | PROT_WRITE,
                         MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (mapping != MAP_FAILED) return mapping;
    if (const std::new_handler handle_failure = std::get_new_handler()) {
      handle_failure();
    } else {
      ++unhandled_count;  // jemalloc clears the handler while another thread reads it.
      ROSTRUM_CHECK(unhandled_count < kMaxUnhandledCount);
    }
  }
}

}  // namespace

AlignedMemory::AlignedMemory(uint64_t size, uint64_t alignment)
    : mapping_size_(size + alignment), mapping_(MapMemory(mapping_size_)) {
  void* start = mapping_;
  size_t remaining_size = mapping_size_;
  bytes_ = {static_cast<std::byte*>(std::align(alignment, size, start, remaining_size)), size};
}

AlignedMemory::~AlignedMemory() { munmap(mapping_, mapping_size_); }

}  // namespace rostrum
