// conda-forge's jemalloc replaces free and memalign but not aligned_alloc, so its free would crash
// on glibc's blocks.

#include <malloc.h>

#include <cstdlib>

// NOLINTNEXTLINE(readability-identifier-naming,readability-inconsistent-declaration-parameter-name)
extern "C" void* aligned_alloc(size_t alignment, size_t size) noexcept {
  return memalign(alignment, size);
}
