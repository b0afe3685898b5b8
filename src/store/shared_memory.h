#pragma once

#include "base/bytes.h"
#include "base/file_descriptor.h"
#include "rostrum/status.h"

namespace rostrum {

inline constexpr uint64_t kHugePageBytes = 2 * kMiB;

// Creates a memfd of fixed size and maps it over `address_range`, which is aligned to
// kHugePageBytes. Every page is allocated and faulted in, so no later access raises SIGBUS.
Result<FileDescriptor> MapSharedMemory(MutableByteView address_range, bool use_huge_pages);

}  // namespace rostrum
