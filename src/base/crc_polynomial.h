// Arithmetic modulo the CRC-64/XZ generator. Polynomials over GF(2) are bit-reflected: the most
// significant bit is the coefficient of x^0.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace rostrum::crc {

inline constexpr uint64_t kGeneratorPolynomial = 0xc96c5795d7870f42;
inline constexpr uint64_t kUnitPolynomial = uint64_t{1} << 63;

constexpr uint64_t MultiplyPolynomials(uint64_t left, uint64_t right) {
  uint64_t product = 0;
  for (; left != 0; left <<= 1) {
    product ^= right & -(left >> 63);
    right = (right >> 1) ^ (kGeneratorPolynomial & -(right & 1));
  }
  return product;
}

// Element i is x^(2^i).
inline constexpr std::array<uint64_t, 64> kSquaredPowers = [] {
  std::array<uint64_t, 64> powers{kUnitPolynomial >> 1};
  for (size_t i = 1; i < powers.size(); ++i) {
    powers[i] = MultiplyPolynomials(powers[i - 1], powers[i - 1]);
  }
  return powers;
}();

// Returns x^bit_count, the factor that appends `bit_count` zero bits.
constexpr uint64_t GetShiftFactor(uint64_t bit_count) {
  uint64_t factor = kUnitPolynomial;
  for (size_t bit = 0; bit_count != 0; ++bit, bit_count >>= 1) {
    if ((bit_count & 1) != 0) factor = MultiplyPolynomials(factor, kSquaredPowers[bit]);
  }
  return factor;
}

}  // namespace rostrum::crc
