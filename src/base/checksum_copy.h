#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace rostrum {

enum class StoreMode : uint8_t {
  kCached,
  // Bypasses the CPU caches, which saves reading the destination. For data that exceeds them.
  kNonTemporal,
};

// Copies `source` to `destination`, which has the same size, in one pass over memory. Returns what
// ComputeChecksum(destination, prefix_checksum) would, even if `source` is modified concurrently.
uint64_t CopyWithChecksum(ByteView source, MutableByteView destination, StoreMode mode,
                          uint64_t prefix_checksum = 0);

StoreMode ChooseStoreMode(uint64_t object_size);

}  // namespace rostrum
