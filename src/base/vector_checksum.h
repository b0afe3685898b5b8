// CRC-64/XZ with wide carry-less multiplication. ISA-L 2.30 has no 256-bit kernel, does not
// prefetch far enough for data in RAM, and cannot copy in the same pass.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/bytes.h"

namespace rostrum::crc {

inline constexpr size_t kStrideBytes = 256;

// Returns how many of `size` bytes a kernel can process: a multiple of kStrideBytes, or 0.
constexpr size_t GetVectorizableSize(size_t size) {
  return size >= 2 * kStrideBytes ? size - size % kStrideBytes : 0;
}

// The kernel of one instruction set. Its `data` must have a vectorizable size other than 0.
class VectorKernel {
 public:
  using FoldFunction = uint64_t (*)(ByteView data, std::byte* destination,
                                    uint64_t prefix_checksum);

  VectorKernel(FoldFunction fold, FoldFunction fold_and_copy)
      : fold_(fold), fold_and_copy_(fold_and_copy) {}

  uint64_t ComputeChecksum(ByteView data, uint64_t prefix_checksum) const {
    return fold_(data, nullptr, prefix_checksum);
  }
  // Also copies `data` to `destination`, which is aligned to a cache line, with non-temporal
  // stores.
  uint64_t CopyWithChecksum(ByteView data, std::byte* destination, uint64_t prefix_checksum) const {
    return fold_and_copy_(data, destination, prefix_checksum);
  }

 private:
  FoldFunction fold_;
  FoldFunction fold_and_copy_;
};

// Returns the kernels that this processor can run, fastest first.
std::vector<VectorKernel> ListSupportedKernels();
// Returns null if there is none.
const VectorKernel* FindFastestKernel();

}  // namespace rostrum::crc
