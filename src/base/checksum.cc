#include "base/checksum.h"

#include <isa-l/crc64.h>

#include <array>

namespace rostrum {
namespace {

// Polynomials over GF(2) are bit-reflected: the most significant bit is the coefficient of x^0.
constexpr uint64_t kGeneratorPolynomial = 0xc96c5795d7870f42;
constexpr uint64_t kUnitPolynomial = uint64_t{1} << 63;

constexpr uint64_t MultiplyPolynomials(uint64_t left, uint64_t right) {
  uint64_t product = 0;
  for (; left != 0; left <<= 1) {
    product ^= right & -(left >> 63);
    right = (right >> 1) ^ (kGeneratorPolynomial & -(right & 1));
  }
  return product;
}

// Element i is x^(8 * 2^i), the factor that appends 2^i bytes.
constexpr std::array<uint64_t, 64> kShiftFactors = [] {
  std::array<uint64_t, 64> factors{kUnitPolynomial >> 8};
  for (size_t i = 1; i < factors.size(); ++i) {
    factors[i] = MultiplyPolynomials(factors[i - 1], factors[i - 1]);
  }
  return factors;
}();

uint64_t GetShiftFactor(uint64_t byte_count) {
  uint64_t factor = kUnitPolynomial;
  for (size_t bit = 0; byte_count != 0; ++bit, byte_count >>= 1) {
    if ((byte_count & 1) != 0) factor = MultiplyPolynomials(factor, kShiftFactors[bit]);
  }
  return factor;
}

}  // namespace

uint64_t ComputeChecksum(ByteView data, uint64_t prefix_checksum) {
  return crc64_ecma_refl(prefix_checksum, reinterpret_cast<const unsigned char*>(data.data()),
                         data.size());
}

uint64_t CombineChecksums(std::span<const uint64_t> chunk_checksums, uint64_t chunk_size,
                          uint64_t total_size) {
  const uint64_t full_chunk_factor = GetShiftFactor(chunk_size);
  uint64_t checksum = 0;
  uint64_t remaining_size = total_size;
  for (const uint64_t chunk_checksum : chunk_checksums) {
    const uint64_t factor =
        remaining_size >= chunk_size ? full_chunk_factor : GetShiftFactor(remaining_size);
    checksum = MultiplyPolynomials(checksum, factor) ^ chunk_checksum;
    remaining_size -= chunk_size;
  }
  return checksum;
}

}  // namespace rostrum
