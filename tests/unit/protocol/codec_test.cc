#include "protocol/codec.h"

#include <gtest/gtest.h>

#include "protocol/admin_messages.h"
#include "protocol/session_messages.h"

namespace rostrum {
namespace {

struct OldSchema {
  int32_t number = 0;
};

struct NewSchema {
  int32_t number = 0;
  std::string text = "default";
};

TEST(CodecTest, RoundTripsVariantsAndNestedOptionals) {
  StreamUpdate update{.until_consumed = {{"analysis"}}, .min_age = std::chrono::seconds(-3)};
  update.keep_last.emplace();
  const session::ChangeStreamRequest request{.stream = "snapshot", .change = update};
  const auto decoded = Decode<session::ChangeStreamRequest>(Encode(request));
  ASSERT_TRUE(decoded.ok());
  const auto& decoded_update = std::get<StreamUpdate>(decoded->change);
  EXPECT_EQ(decoded_update.until_consumed, update.until_consumed);
  EXPECT_EQ(decoded_update.keep_last, update.keep_last);
  EXPECT_EQ(decoded_update.min_age, update.min_age);
  EXPECT_FALSE(decoded_update.tolerated_failures.has_value());
}

TEST(CodecTest, RejectsEveryTruncation) {
  ClusterMap map;
  map.nodes[MakeNodeId("n0")].contact.name = "n0";
  map.streams["model"].options.keep_last = 1;
  const Bytes encoded = Encode(map);
  EXPECT_EQ(Encode(*Decode<ClusterMap>(encoded)), encoded);
  for (size_t size = 0; size < encoded.size(); ++size) {
    EXPECT_EQ(Decode<ClusterMap>(ByteView(encoded).first(size)).code(), ErrorCode::kCorruption);
  }
}

TEST(CodecTest, AppendedFieldsKeepTheirDefaults) {
  const auto decoded = Decode<NewSchema>(Encode(OldSchema{-5}));
  ASSERT_TRUE(decoded.ok());
  EXPECT_EQ(decoded->number, -5);
  EXPECT_EQ(decoded->text, "default");
}

TEST(CodecTest, SkipsUnknownFieldsOfEverySize) {
  for (const size_t size : {0, 92, 93, 94, 95, 16345, 16350, 3000000}) {
    const std::vector<NewSchema> values{{1, std::string(size, 'x')}, {2}};
    const Bytes encoded = Encode(values);
    EXPECT_EQ(Decode<std::vector<NewSchema>>(encoded)->at(0).text, values[0].text);
    const auto decoded = Decode<std::vector<OldSchema>>(encoded);
    ASSERT_TRUE(decoded.ok());
    EXPECT_EQ(decoded->at(0).number, 1);
    EXPECT_EQ(decoded->at(1).number, 2);
  }
}

TEST(CodecTest, ReadsVersion1Aggregates) {
  const Bytes encoded = Encode(std::pair(ToVersion1Aggregate(OldSchema{-5}), 7U));
  EXPECT_EQ(encoded, (Bytes{std::byte{1}, std::byte{9}, std::byte{7}}));
  const auto decoded = Decode<std::pair<NewSchema, uint32_t>>(encoded);
  ASSERT_TRUE(decoded.ok());
  EXPECT_EQ(decoded->first.number, -5);
  EXPECT_EQ(decoded->first.text, "default");
  EXPECT_EQ(decoded->second, 7U);
  EXPECT_FALSE(Decode<OldSchema>(Encode(ToVersion1Aggregate(NewSchema{}))).ok());
}

TEST(CodecTest, RejectsValuesOutOfRange) {
  const Bytes huge_number = Encode(uint64_t{1} << 60);
  EXPECT_FALSE(Decode<uint32_t>(huge_number).ok());
  EXPECT_FALSE(Decode<std::string>(huge_number).ok());
  EXPECT_FALSE(Decode<std::vector<std::string>>(huge_number).ok());
}

TEST(CodecTest, RoundTripsResults) {
  const Result<session::PollReply> error = Status(ErrorCode::kRetired, "version 3");
  EXPECT_EQ(DecodeResult<session::PollReply>(Encode(error)).status().message(), "version 3");
  const Result<session::PutReply> reply = session::PutReply{.min_timestamp = 9};
  EXPECT_EQ(DecodeResult<session::PutReply>(Encode(reply))->min_timestamp, 9U);
}

}  // namespace
}  // namespace rostrum
