// CRC-64/XZ with 256-bit carry-less multiplication. ISA-L 2.30 has no such kernel, so it runs at
// half this speed on processors without AVX-512, and it cannot copy in the same pass.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/bytes.h"

namespace rostrum::crc {

inline constexpr size_t kStrideBytes = 256;

// Returns how many of `size` bytes the functions below can process on this processor: a multiple of
// kStrideBytes, or 0. Their input must have such a size, other than 0.
size_t GetVectorizableSize(size_t size);
// True if ChecksumVectors is faster than ISA-L on this processor.
bool IsFasterThanLibrary();

uint64_t ChecksumVectors(ByteView data, uint64_t prefix_checksum);
// Also copies `data` to `destination`, which is aligned to a cache line, with non-temporal stores.
uint64_t CopyAndChecksumVectors(ByteView data, std::byte* destination, uint64_t prefix_checksum);

}  // namespace rostrum::crc
