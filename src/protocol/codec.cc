#include "protocol/codec.h"

namespace rostrum {
namespace {

constexpr uint64_t kContinuationBit = 0x80;
constexpr int kBitsPerVarintByte = 7;

}  // namespace

void Encoder::WriteVarint(uint64_t value) {
  for (; value >= kContinuationBit; value >>= kBitsPerVarintByte) {
    output_.push_back(static_cast<std::byte>(value | kContinuationBit));
  }
  output_.push_back(static_cast<std::byte>(value));
}

uint64_t Decoder::ReadVarint(uint64_t max_value) {
  uint64_t value = 0;
  for (int shift = 0; shift < 64 && !input_.empty(); shift += kBitsPerVarintByte) {
    const auto byte = static_cast<uint64_t>(input_.front());
    input_ = input_.subspan(1);
    value |= (byte & ~kContinuationBit) << shift;
    if (value > max_value) break;
    if (byte < kContinuationBit) return value;
  }
  MarkMalformed();
  return 0;
}

ByteView Decoder::ReadByteString() {
  const auto size = ReadValue<uint64_t>();
  if (size > input_.size()) {
    MarkMalformed();
    return {};
  }
  return std::exchange(input_, input_.subspan(size)).first(size);
}

void Decoder::MarkMalformed() {
  is_malformed_ = true;
  input_ = {};
}

Status Decoder::Finish() const {
  if (is_malformed_) return {ErrorCode::kCorruption, "encoded value is truncated or out of range"};
  if (!input_.empty()) return {ErrorCode::kCorruption, "encoded value has trailing bytes"};
  return {};
}

}  // namespace rostrum
