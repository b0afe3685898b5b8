#include "base/checksum_copy.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/checksum.h"
#include "base/crc_polynomial.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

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

#ifdef __x86_64__

constexpr size_t kVectorBytes = sizeof(__m512i);
constexpr size_t kLaneCount = 4;  // Independent accumulators hide the multiplier's latency.
constexpr size_t kStrideBytes = kLaneCount * kVectorBytes;

// Feeds each loaded vector to a non-temporal store and to the CRC. `size` is a positive multiple of
// kStrideBytes, and `destination` is aligned to kVectorBytes.
//
// The accumulators always hold kStrideBytes that are congruent, as a polynomial, to all the bytes
// so far. Each step multiplies them by x^(8 * kStrideBytes) and adds the next bytes.
__attribute__((target("avx512f,vpclmulqdq"))) uint64_t StreamVectors(const std::byte* source,
                                                                     std::byte* destination,
                                                                     size_t size,
                                                                     uint64_t prefix_checksum) {
  // A carry-less product of reflected operands has one extra factor of x.
  constexpr auto kFirstWordFactor = static_cast<int64_t>(crc::GetShiftFactor(8 * kStrideBytes + 63));
  constexpr auto kSecondWordFactor = static_cast<int64_t>(crc::GetShiftFactor(8 * kStrideBytes - 1));
  const __m512i factors =
      _mm512_set4_epi64(kSecondWordFactor, kFirstWordFactor, kSecondWordFactor, kFirstWordFactor);

  // NOLINTNEXTLINE(modernize-avoid-c-arrays): std::array would drop the vector type's attributes.
  __m512i accumulators[kLaneCount] = {};
  __m512i initial_state = _mm512_maskz_set1_epi64(1, static_cast<int64_t>(~prefix_checksum));
  for (size_t offset = 0; offset < size;) {
#pragma GCC unroll 4
    for (__m512i& accumulator : accumulators) {
      const __m512i data = _mm512_loadu_si512(source + offset);
      _mm512_stream_si512(reinterpret_cast<__m512i*>(destination + offset), data);
      accumulator = _mm512_clmulepi64_epi128(accumulator, factors, 0x00) ^
                    _mm512_clmulepi64_epi128(accumulator, factors, 0x11) ^ data ^ initial_state;
      initial_state = _mm512_setzero_si512();
      offset += kVectorBytes;
    }
  }
  _mm_sfence();  // Orders the stores before the caller publishes them.
  return ComputeChecksum({reinterpret_cast<const std::byte*>(accumulators), kStrideBytes},
                         ~uint64_t{0});
}

#endif

}  // namespace

uint64_t CopyWithChecksum(ByteView source, MutableByteView destination,
                          [[maybe_unused]] StoreMode mode, uint64_t prefix_checksum) {
  uint64_t checksum = prefix_checksum;
  size_t offset = 0;
#ifdef __x86_64__
  if (mode == StoreMode::kNonTemporal && source.size() >= 2 * kStrideBytes &&
      __builtin_cpu_supports("avx512f") && __builtin_cpu_supports("vpclmulqdq")) {
    offset = -reinterpret_cast<uintptr_t>(destination.data()) % kVectorBytes;
    checksum = CopyInBlocks(source.first(offset), destination, checksum);
    const size_t size = (source.size() - offset) / kStrideBytes * kStrideBytes;
    checksum = StreamVectors(&source[offset], &destination[offset], size, checksum);
    offset += size;
  }
#endif
  return CopyInBlocks(source.subspan(offset), destination.subspan(offset), checksum);
}

}  // namespace rostrum
