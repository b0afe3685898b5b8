#include "base/vector_checksum.h"

#include <algorithm>
#include <cstdlib>

#include "base/checksum.h"
#include "base/crc_polynomial.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

namespace rostrum::crc {

#ifdef __x86_64__

namespace {

constexpr size_t kVectorBytes = sizeof(__m256i);
// The hardware prefetcher alone gives a quarter less throughput (journal/copy-path.md).
constexpr size_t kPrefetchDistance = 2048;

// The accumulators always hold kStrideBytes that are congruent, as a polynomial, to all the bytes
// so far. Each step multiplies them by x^(8 * kStrideBytes) and adds the next bytes.
template <bool kCopies>
__attribute__((target("avx2,vpclmulqdq"))) uint64_t FoldVectors(ByteView data,
                                                                std::byte* destination,
                                                                uint64_t prefix_checksum) {
  // A carry-less product of reflected operands has one extra factor of x.
  constexpr auto kFirstWordFactor = static_cast<int64_t>(GetShiftFactor(8 * kStrideBytes + 63));
  constexpr auto kSecondWordFactor = static_cast<int64_t>(GetShiftFactor(8 * kStrideBytes - 1));
  const __m256i factors = {kFirstWordFactor, kSecondWordFactor, kFirstWordFactor,
                           kSecondWordFactor};

  // NOLINTNEXTLINE(modernize-avoid-c-arrays): std::array would drop the vector type's attributes.
  __m256i accumulators[kStrideBytes / kVectorBytes] = {};
  __m256i initial_state = {static_cast<int64_t>(~prefix_checksum)};
  for (size_t offset = 0; offset < data.size();) {
    const size_t prefetch_distance =
        std::min(kPrefetchDistance, data.size() - offset - kStrideBytes);
#pragma GCC unroll 8
    for (__m256i& accumulator : accumulators) {
      __builtin_prefetch(&data[offset + prefetch_distance]);
      const __m256i vector = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(&data[offset]));
      if constexpr (kCopies) {
        _mm256_stream_si256(reinterpret_cast<__m256i*>(destination + offset), vector);
      }
      accumulator = _mm256_clmulepi64_epi128(accumulator, factors, 0x00) ^
                    _mm256_clmulepi64_epi128(accumulator, factors, 0x11) ^ vector ^ initial_state;
      initial_state = _mm256_setzero_si256();
      offset += kVectorBytes;
    }
  }
  if constexpr (kCopies) _mm_sfence();  // Orders the stores before the caller publishes them.
  return ComputeChecksum({reinterpret_cast<const std::byte*>(accumulators), kStrideBytes},
                         ~uint64_t{0});
}

}  // namespace

size_t GetVectorizableSize(size_t size) {
  const bool is_supported = __builtin_cpu_supports("avx2") && __builtin_cpu_supports("vpclmulqdq");
  return is_supported && size >= 2 * kStrideBytes ? size - size % kStrideBytes : 0;
}

bool IsFasterThanLibrary() { return !__builtin_cpu_supports("avx512f"); }

uint64_t ChecksumVectors(ByteView data, uint64_t prefix_checksum) {
  return FoldVectors<false>(data, nullptr, prefix_checksum);
}

uint64_t CopyAndChecksumVectors(ByteView data, std::byte* destination, uint64_t prefix_checksum) {
  return FoldVectors<true>(data, destination, prefix_checksum);
}

#else

size_t GetVectorizableSize(size_t) { return 0; }
bool IsFasterThanLibrary() { return false; }
uint64_t ChecksumVectors(ByteView, uint64_t) { std::abort(); }
uint64_t CopyAndChecksumVectors(ByteView, std::byte*, uint64_t) { std::abort(); }

#endif

}  // namespace rostrum::crc
