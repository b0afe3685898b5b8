#include "base/checksum_copy.h"

#include <algorithm>
#include <cstring>

#include "base/checksum.h"
#include "base/tuning.h"
#include "base/vector_checksum.h"

namespace rostrum {
namespace {

// Checksums each block while it is in the L1 cache.
uint64_t CopyInBlocks(ByteView source, MutableByteView destination, uint64_t checksum) {
  constexpr size_t kBlockBytes = 16 * kKiB;
  for (size_t offset = 0; offset < source.size(); offset += kBlockBytes) {
    const size_t size = std::min(kBlockBytes, source.size() - offset);
    std::memcpy(&destination[offset], &source[offset], size);
    checksum = ComputeChecksum(destination.subspan(offset, size), checksum);
  }
  return checksum;
}

}  // namespace

uint64_t CopyWithChecksum(ByteView source, MutableByteView destination, StoreMode mode,
                          uint64_t prefix_checksum) {
  constexpr size_t kCacheLineBytes = 64;
  const size_t head_size =
      std::min(source.size(), -reinterpret_cast<uintptr_t>(destination.data()) % kCacheLineBytes);
  const size_t body_size = crc::GetVectorizableSize(source.size() - head_size);
  const crc::VectorKernel* kernel = crc::FindFastestKernel();
  if (mode == StoreMode::kCached || body_size == 0 || kernel == nullptr) {
    return CopyInBlocks(source, destination, prefix_checksum);
  }
  uint64_t checksum = CopyInBlocks(source.first(head_size), destination, prefix_checksum);
  checksum = kernel->CopyWithChecksum(source.subspan(head_size, body_size), &destination[head_size],
                                      checksum);
  const size_t tail_offset = head_size + body_size;
  return CopyInBlocks(source.subspan(tail_offset), destination.subspan(tail_offset), checksum);
}

StoreMode ChooseStoreMode(uint64_t object_size) {
  // A smaller object is still in a cache when its next stage reads it (journal/copy-path.md).
  static const uint64_t kMinNonTemporalBytes =
      GetTuningValue("ROSTRUM_NON_TEMPORAL_BYTES", 8 * kMiB);
  return object_size < kMinNonTemporalBytes ? StoreMode::kCached : StoreMode::kNonTemporal;
}

}  // namespace rostrum
