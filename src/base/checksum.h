// CRC-64/XZ, the checksum of objects, chunks, log records and spill files.
#pragma once

#include <cstdint>
#include <span>

#include "base/bytes.h"

namespace rostrum {

// Returns the checksum of `data`, appended to bytes whose checksum is `prefix_checksum`.
uint64_t ComputeChecksum(ByteView data, uint64_t prefix_checksum = 0);

// Returns the checksum of `total_size` bytes from the checksums of their consecutive chunks. Every
// chunk but the last has `chunk_size` bytes.
uint64_t CombineChecksums(std::span<const uint64_t> chunk_checksums, uint64_t chunk_size,
                          uint64_t total_size);

}  // namespace rostrum
