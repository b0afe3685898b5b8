#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

namespace rostrum {

using Bytes = std::vector<std::byte>;
using ByteView = std::span<const std::byte>;
using MutableByteView = std::span<std::byte>;

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;

inline ByteView AsBytes(std::string_view text) { return std::as_bytes(std::span(text)); }

inline std::string_view AsText(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

inline Bytes CopyBytes(ByteView bytes) { return {bytes.begin(), bytes.end()}; }

constexpr uint64_t DivideRoundingUp(uint64_t value, uint64_t divisor) {
  return value / divisor + (value % divisor == 0 ? 0 : 1);
}

constexpr uint64_t AlignUp(uint64_t value, uint64_t alignment) {
  return DivideRoundingUp(value, alignment) * alignment;
}

constexpr uint64_t AlignDown(uint64_t value, uint64_t alignment) {
  return value / alignment * alignment;
}

constexpr uint64_t SubtractSaturating(uint64_t minuend, uint64_t subtrahend) {
  return minuend > subtrahend ? minuend - subtrahend : 0;
}

}  // namespace rostrum
