#include "net/frame_parser.h"

#include <gtest/gtest.h>

#include "net/socket.h"

namespace rostrum {
namespace {

TEST(FrameParserTest, ResultDoesNotDependOnReadBoundaries) {
  const std::vector<std::string> expected = {"", "a", std::string(100, 'b'), "", "last"};
  std::string stream;
  for (const std::string& payload : expected) {
    stream += AsText(ViewBytes(FrameHeader{.payload_size = static_cast<uint32_t>(payload.size())}));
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
  const FrameHeader header{.payload_size = kMaxFramePayloadBytes + 1};
  FrameParser parser;
  EXPECT_TRUE(parser.Parse(ViewBytes(header).first(5), nullptr).ok());
  EXPECT_EQ(parser.Parse(ViewBytes(header).subspan(5), nullptr).code(), ErrorCode::kCorruption);
}

}  // namespace
}  // namespace rostrum
