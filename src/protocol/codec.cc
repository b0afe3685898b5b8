#include "protocol/codec.h"

#include <array>
#include <bit>
#include <cstring>

namespace rostrum {
namespace {

constexpr uint64_t kContinuationBit = 0x80;
constexpr int kBitsPerVarintByte = 7;
constexpr size_t kMaxVarintBytes = 10;

// Concatenates the low 7 bits of each byte of `word`.
uint64_t PackVarintBytes(uint64_t word) {
  word = (word & 0x007f007f007f007f) | (word & 0x7f007f007f007f00) >> 1;
  word = (word & 0x00003fff00003fff) | (word & 0x3fff00003fff0000) >> 2;
  return (word & 0x000000000fffffff) | (word & 0x0fffffff00000000) >> 4;
}

// Returns the end of the written bytes.
std::byte* EncodeVarint(uint64_t value, std::array<std::byte, kMaxVarintBytes>& bytes) {
  std::byte* end = bytes.data();
  for (; value >= kContinuationBit; value >>= kBitsPerVarintByte) {
    *end++ = static_cast<std::byte>(value | kContinuationBit);
  }
  *end++ = static_cast<std::byte>(value);
  return end;
}

}  // namespace

void Encoder::WriteVarint(uint64_t value) {
  if (value < kContinuationBit) return output_.push_back(static_cast<std::byte>(value));
  std::array<std::byte, kMaxVarintBytes> bytes{};
  output_.insert(output_.end(), bytes.data(), EncodeVarint(value, bytes));
}

void Encoder::WriteAggregatePrefix(size_t prefix_offset) {
  const size_t fields_size = output_.size() - prefix_offset - 1;
  std::array<std::byte, kMaxVarintBytes> bytes{};
  std::byte* end = EncodeVarint(codec_internal::kAggregateSizeBias + fields_size, bytes);
  output_[prefix_offset] = bytes.front();
  output_.insert(output_.end() - static_cast<ptrdiff_t>(fields_size), bytes.data() + 1, end);
}

void Encoder::WriteByteString(ByteView bytes) {
  // Without spare capacity, the field after a long string would copy that string again.
  constexpr size_t kSpareCapacity = 64;
  WriteVarint(bytes.size());
  if (bytes.size() > output_.capacity())
    output_.reserve(output_.size() + bytes.size() + kSpareCapacity);
  output_.insert(output_.end(), bytes.begin(), bytes.end());
}

uint64_t Decoder::ReadVarint(uint64_t max_value) {
  constexpr uint64_t kContinuationBits = 0x8080808080808080;
  const ByteView input = input_.first(std::min(input_.size(), kMaxVarintBytes));
  uint64_t value = 0;
  size_t size = 0;
  bool is_complete = false;
  // Ids and checksums take 9 or 10 bytes, so the first 8 are decoded at once.
  if (uint64_t word = 0; input.size() >= sizeof(word) && input[0] >= std::byte{kContinuationBit}) {
    static_assert(std::endian::native == std::endian::little);
    std::memcpy(&word, input.data(), sizeof(word));
    const uint64_t stop_bits = ~word & kContinuationBits;
    is_complete = stop_bits != 0;
    size = is_complete ? std::countr_zero(stop_bits) / 8 + 1 : sizeof(word);
    value = PackVarintBytes(word & (stop_bits ^ (stop_bits - 1)));
  }
  for (; !is_complete && size < input.size(); ++size) {
    const auto byte = static_cast<uint64_t>(input[size]);
    value |= (byte & ~kContinuationBit) << (size * kBitsPerVarintByte);
    is_complete = byte < kContinuationBit;
  }
  input_ = input_.subspan(size);
  if (is_complete && value <= max_value) return value;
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

Decoder::AggregateFrame Decoder::BeginAggregate(uint64_t schema_field_count) {
  using codec_internal::kAggregateSizeBias;
  const auto prefix = ReadValue<uint64_t>();
  if (prefix < kAggregateSizeBias) {
    if (prefix <= schema_field_count) return {.field_count = prefix};
  } else if (const uint64_t size = prefix - kAggregateSizeBias; size <= input_.size()) {
    return {.remaining_input = std::exchange(input_, input_.first(size)).subspan(size)};
  }
  MarkMalformed();
  return {};
}

void Decoder::EndAggregate(const AggregateFrame& frame) {
  if (!frame.field_count && !is_malformed_) input_ = frame.remaining_input;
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
