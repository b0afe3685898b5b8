// Non-cryptographic hashes. Their values are part of the wire and stored formats.
#pragma once

#include <cstdint>
#include <string_view>

namespace rostrum {

// The SplitMix64 finalizer: every input bit affects every output bit.
constexpr uint64_t MixBits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

// FNV-1a, finalized so that the low bits are uniform for names that differ in one digit.
constexpr uint64_t HashText(std::string_view text) {
  uint64_t hash = 0xcbf29ce484222325;
  for (const char character : text) hash = (hash ^ static_cast<uint8_t>(character)) * 0x100000001b3;
  return MixBits(hash);
}

}  // namespace rostrum
