// The frames of a byte stream do not depend on how it is split, and bulk headers bound their sizes.

#include "base/checksum.h"
#include "fuzz/fuzz_target.h"
#include "net/bulk_frame.h"
#include "net/frame_parser.h"

namespace rostrum {
namespace {

// Returns the concatenated frames, and whether the stream is still valid.
std::pair<Bytes, bool> ParseStream(ByteView stream, size_t read_size) {
  FrameParser parser;
  Bytes frames;
  const auto append_frame = [&](const FrameHeader& header, ByteView payload) {
    ROSTRUM_CHECK(header.payload_size == payload.size());
    for (const ByteView part : {ByteView(std::as_bytes(std::span(&header, 1))), payload}) {
      frames.insert(frames.end(), part.begin(), part.end());
    }
  };
  for (size_t offset = 0; offset < stream.size(); offset += read_size) {
    // A copy, so that the sanitizer detects a read past its end.
    const Bytes part =
        CopyBytes(stream.subspan(offset, std::min(read_size, stream.size() - offset)));
    if (!parser.Parse(part, append_frame).ok()) return {frames, false};
  }
  return {frames, true};
}

void ParseBulkFrame(ByteView input) {
  const BulkHeader header = AddHeaderChecksum(ConsumeValue<BulkHeader>(input));
  if (!ValidateBulkHeader(header).ok()) return;
  ROSTRUM_CHECK(header.payload_size <= kMaxChunkBytes);
  std::ignore = DecodeBulkStatus(input, ComputeChecksum(input));

  const ObjectDescriptor object{.id = header.object,
                                .name = "name",
                                .size = ConsumeValue<uint64_t>(input),
                                .chunk_size = ConsumeValue<uint32_t>(input)};
  if (ValidateDescriptor(object).ok() &&
      ValidateChunkHeader(header, object, header.chunk_index).ok()) {
    ROSTRUM_CHECK(object.GetChunkOffset(header.chunk_index) + header.payload_size <= object.size);
  }
}

}  // namespace

void FuzzParser(ByteView input) {
  const size_t read_size = ConsumeValue<uint8_t>(input) + 1;
  const std::pair<Bytes, bool> expected = ParseStream(input, input.size());
  ROSTRUM_CHECK(AsText(input).starts_with(AsText(expected.first)));
  ROSTRUM_CHECK(ParseStream(input, read_size) == expected);
  ParseBulkFrame(input);
}

}  // namespace rostrum
