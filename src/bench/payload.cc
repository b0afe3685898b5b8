#include "bench/payload.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/hash.h"

namespace rostrum {
namespace {

using Block = std::array<uint64_t, 512>;

constexpr Block kRandomWords = [] {
  Block words{};
  for (size_t index = 0; index < words.size(); ++index) words[index] = MixBits(index + 1);
  return words;
}();

// Addition and XOR vectorize on every x86-64 and ARM64 processor; a hash per word would not.
void GenerateBlock(uint64_t seed, uint64_t payload_size, uint64_t offset, Block& block) {
  const uint64_t addend = MixBits(MixBits(seed + MixBits(payload_size)) + offset);
  const uint64_t mask = MixBits(addend);
  for (size_t index = 0; index < block.size(); ++index) {
    block[index] = (kRandomWords[index] + addend) ^ mask;
  }
}

}  // namespace

uint64_t MakePayloadSeed(std::string_view name, int64_t step) {
  return MixBits(HashText(name) + static_cast<uint64_t>(step));
}

void FillPayload(uint64_t seed, MutableByteView payload) {
  Block block;
  for (size_t offset = 0; offset < payload.size(); offset += sizeof(Block)) {
    GenerateBlock(seed, payload.size(), offset, block);
    std::memcpy(&payload[offset], block.data(), std::min(sizeof(Block), payload.size() - offset));
  }
}

bool VerifyPayload(uint64_t seed, ByteView payload) {
  Block block;
  for (size_t offset = 0; offset < payload.size(); offset += sizeof(Block)) {
    GenerateBlock(seed, payload.size(), offset, block);
    const size_t length = std::min(sizeof(Block), payload.size() - offset);
    if (std::memcmp(&payload[offset], block.data(), length) != 0) return false;
  }
  return true;
}

}  // namespace rostrum
