#include "base/vector_checksum.h"

#include <algorithm>
#include <array>
#include <optional>

#include "base/checksum.h"
#include "base/crc_polynomial.h"
#include "base/tuning.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

namespace rostrum::crc {

#ifdef __x86_64__

namespace {

// The hardware prefetcher alone gives a quarter less throughput (journal/copy-path.md).
constexpr size_t kPrefetchDistance = 4096;
// A carry-less product of reflected operands has one extra factor of x.
constexpr auto kFirstWordFactor = static_cast<int64_t>(GetShiftFactor(8 * kStrideBytes + 63));
constexpr auto kSecondWordFactor = static_cast<int64_t>(GetShiftFactor(8 * kStrideBytes - 1));

// An accumulator has the size of a cache line. FoldLine multiplies it by x^(8 * kStrideBytes) and
// adds the line at `offset` of `source`, which it also stores in `destination` if kCopies is set.
struct Avx2Accumulator {
  template <bool kCopies>
  [[gnu::target("avx2,vpclmulqdq")]] void FoldLine(const std::byte* source, std::byte* destination,
                                                   size_t offset) {
    FoldHalf<kCopies>(words, source, destination, offset);
    FoldHalf<kCopies>(upper_words, source, destination, offset + sizeof(words));
  }

  template <bool kCopies>
  [[gnu::target("avx2,vpclmulqdq")]] static void FoldHalf(__m256i& half, const std::byte* source,
                                                          std::byte* destination, size_t offset) {
    const __m256i factors = {kFirstWordFactor, kSecondWordFactor, kFirstWordFactor,
                             kSecondWordFactor};
    const __m256i input = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(source + offset));
    if constexpr (kCopies) {
      _mm256_stream_si256(reinterpret_cast<__m256i*>(destination + offset), input);
    }
    half = _mm256_clmulepi64_epi128(half, factors, 0x00) ^
           _mm256_clmulepi64_epi128(half, factors, 0x11) ^ input;
  }

  __m256i words;
  __m256i upper_words;
};

struct Avx512Accumulator {
  template <bool kCopies>
  [[gnu::target("avx512f,vpclmulqdq")]] void FoldLine(const std::byte* source,
                                                      std::byte* destination, size_t offset) {
    const __m512i factors =
        _mm512_set4_epi64(kSecondWordFactor, kFirstWordFactor, kSecondWordFactor, kFirstWordFactor);
    const __m512i input = _mm512_loadu_si512(source + offset);
    if constexpr (kCopies) {
      _mm512_stream_si512(reinterpret_cast<__m512i*>(destination + offset), input);
    }
    words = _mm512_clmulepi64_epi128(words, factors, 0x00) ^
            _mm512_clmulepi64_epi128(words, factors, 0x11) ^ input;
  }

  __m512i words;
};

// The accumulators always hold kStrideBytes that are congruent, as a polynomial, to all the bytes
// so far.
template <typename Accumulator, bool kCopies>
uint64_t FoldStrides(ByteView data, std::byte* destination, uint64_t prefix_checksum) {
  std::array<Accumulator, kStrideBytes / sizeof(Accumulator)> accumulators{};
  const auto fold_stride = [&](size_t offset) {
    const size_t distance = std::min(kPrefetchDistance, data.size() - offset - kStrideBytes);
#pragma GCC unroll 4
    for (Accumulator& accumulator : accumulators) {
      __builtin_prefetch(&data[offset + distance]);
      accumulator.template FoldLine<kCopies>(data.data(), destination, offset);
      offset += sizeof(Accumulator);
    }
  };
  fold_stride(0);
  accumulators.front().words[0] ^= static_cast<int64_t>(~prefix_checksum);
  for (size_t offset = kStrideBytes; offset < data.size(); offset += kStrideBytes) {
    fold_stride(offset);
  }
  if constexpr (kCopies) _mm_sfence();  // Orders the stores before the caller publishes them.
  const auto remainder = accumulators;  // A copy, so that the accumulators stay in registers.
  return ComputeChecksum(std::as_bytes(std::span(remainder)), ~uint64_t{0});
}

// `flatten` compiles FoldStrides with the instructions of each `target`.
template <bool kCopies>
[[gnu::target("avx2,vpclmulqdq"), gnu::flatten]] uint64_t FoldWithAvx2(ByteView data,
                                                                       std::byte* destination,
                                                                       uint64_t prefix_checksum) {
  return FoldStrides<Avx2Accumulator, kCopies>(data, destination, prefix_checksum);
}

template <bool kCopies>
[[gnu::target("avx512f,vpclmulqdq"), gnu::flatten]] uint64_t FoldWithAvx512(
    ByteView data, std::byte* destination, uint64_t prefix_checksum) {
  return FoldStrides<Avx512Accumulator, kCopies>(data, destination, prefix_checksum);
}

}  // namespace

std::vector<VectorKernel> ListSupportedKernels() {
  std::vector<VectorKernel> kernels;
  if (!__builtin_cpu_supports("vpclmulqdq")) return kernels;
  if (__builtin_cpu_supports("avx512f") && GetTuningValue("ROSTRUM_AVX512", 1) != 0) {
    kernels.emplace_back(FoldWithAvx512<false>, FoldWithAvx512<true>);
  }
  if (__builtin_cpu_supports("avx2")) kernels.emplace_back(FoldWithAvx2<false>, FoldWithAvx2<true>);
  return kernels;
}

#else

std::vector<VectorKernel> ListSupportedKernels() { return {}; }

#endif

const VectorKernel* FindFastestKernel() {
  // Trivially destructible, because the client's threads may outlive the static objects.
  static const std::optional<VectorKernel> kKernel = [] {
    const std::vector<VectorKernel> kernels = ListSupportedKernels();
    return kernels.empty() ? std::nullopt : std::optional(kernels.front());
  }();
  return kKernel ? &*kKernel : nullptr;
}

}  // namespace rostrum::crc
