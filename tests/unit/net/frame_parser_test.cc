#include "net/frame_parser.h"

#include <gtest/gtest.h>

#include "net/socket.h"

namespace rostrum {
namespace {

TEST(FrameParserTest, ResultDoesNotDependOnReadBoundaries) {
  const std::vector<std::string> expected = {"", "a", std::string(100, 'b'), "", "last"};
  std::string stream;
  for (const std::string& payload : expected) {
    stream += AsText(ViewBytes(MakeFrameHeader(1, 1, AsBytes(payload))));
    stream += payload;
  }
  for (size_t read_size = 1; read_size <= stream.size(); ++read_size) {
    FrameParser parser;
    std::vector<std::string> payloads;
    const auto record_frame = [&](const FrameHeader& /*header*/, ByteView payload) {
      payloads.emplace_back(AsText(payload));
    };
    for (size_t offset = 0; offset < stream.size(); offset += read_size) {
      ASSERT_TRUE(parser.Parse(AsBytes(stream.substr(offset, read_size)), record_frame).ok());
    }
    EXPECT_EQ(payloads, expected) << "read_size " << read_size;
  }
}

TEST(FrameParserTest, RejectsAnOversizedLengthBeforeItsPayload) {
  const FrameHeader header = MakeFrameHeader(1, 1, Bytes(kMaxFramePayloadBytes + 1));
  FrameParser parser;
  EXPECT_TRUE(parser.Parse(ViewBytes(header).first(5), nullptr).ok());
  EXPECT_EQ(parser.Parse(ViewBytes(header).subspan(5), nullptr).code(), ErrorCode::kCorruption);
}

TEST(FrameParserTest, RejectsEveryFlippedBitWithoutFurtherInput) {
  const std::string payload = "payload";
  const std::string frame =
      std::string(AsText(ViewBytes(MakeFrameHeader(1, 1, AsBytes(payload))))) + payload;
  for (size_t bit_index = 0; bit_index < 8 * frame.size(); ++bit_index) {
    Bytes damaged_frame = CopyBytes(AsBytes(frame));
    damaged_frame[bit_index / 8] ^= std::byte{1} << (bit_index % 8);
    const auto fail_test = [](const FrameHeader&, ByteView) { ADD_FAILURE(); };
    EXPECT_EQ(FrameParser().Parse(damaged_frame, fail_test).code(), ErrorCode::kCorruption)
        << "bit_index " << bit_index;
  }
}

}  // namespace
}  // namespace rostrum
