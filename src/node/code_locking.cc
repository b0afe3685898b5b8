#include "node/code_locking.h"

#include <link.h>
#include <sys/mman.h>

#include <span>

namespace rostrum {

void LockCodeInMemory() {
  const auto lock_segments = [](dl_phdr_info* object, size_t /*size*/, void* /*context*/) {
    for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
      if (segment.p_type == PT_LOAD)
        mlock(reinterpret_cast<void*>(object->dlpi_addr + segment.p_vaddr), segment.p_filesz);
    }
    return 0;
  };
  dl_iterate_phdr(lock_segments, nullptr);
}

}  // namespace rostrum
