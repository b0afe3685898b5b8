#include "net/bulk_frame.h"

#include <gtest/gtest.h>

#include "base/checksum.h"

namespace rostrum {
namespace {

TEST(BulkFrameTest, DamagedStatusIsNotTakenForAnother) {
  const Bytes payload = EncodeBulkStatus({ErrorCode::kNotFound, "no copy"});
  const uint64_t checksum = ComputeChecksum(payload);
  EXPECT_EQ(DecodeBulkStatus(payload, checksum).code(), ErrorCode::kNotFound);
  for (size_t bit_index = 0; bit_index < 8 * payload.size(); ++bit_index) {
    Bytes damaged_payload = payload;
    damaged_payload[bit_index / 8] ^= std::byte{1} << (bit_index % 8);
    EXPECT_EQ(DecodeBulkStatus(damaged_payload, checksum).code(), ErrorCode::kCorruption);
  }
}

TEST(BulkFrameTest, DamagedIndexOfAnUploadIsInvalid) {
  for (const BulkFrameType type : {BulkFrameType::kWriteChunk, BulkFrameType::kDamagedChunk}) {
    BulkHeader header{.type = type, .chunk_index = 3, .chunk_count = 3};
    EXPECT_TRUE(ValidateBulkHeader(header).ok());
    header.chunk_index = 2;
    EXPECT_EQ(ValidateBulkHeader(header).code(), ErrorCode::kCorruption);
  }
}

}  // namespace
}  // namespace rostrum
