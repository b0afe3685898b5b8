// Whatever decodes as a message, a reply or a shard's log entry has a stable encoding.

#include <array>

#include "directory/state/shard_commands.h"
#include "fuzz/fuzz_target.h"
#include "message_types.h"
#include "protocol/codec.h"

namespace rostrum {
namespace {

template <typename T>
void CheckRoundTrip(const Result<T>& value) {
  if (!value.ok()) return;
  const Bytes encoded = Encode(*value);
  const Result<T> decoded = Decode<T>(encoded);
  ROSTRUM_CHECK(decoded.ok() && Encode(*decoded) == encoded);
}

template <typename Message>
void DecodeMessage(ByteView input) {
  CheckRoundTrip(Decode<Message>(input));
  if constexpr (RequestMessage<Message>)
    CheckRoundTrip(DecodeResult<typename Message::Reply>(input));
}

template <typename... Messages>
void DecodeSelectedMessage(ByteView input) {
  static constexpr std::array kDecoders = {&DecodeMessage<Messages>...};
  const size_t index = ConsumeValue<uint16_t>(input) % kDecoders.size();
  kDecoders[index](input);
}

}  // namespace

void FuzzParser(ByteView input) {
  DecodeSelectedMessage<ShardLogEntry, ROSTRUM_MESSAGE_TYPES>(input);
}

}  // namespace rostrum
