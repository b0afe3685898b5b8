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

TEST(BulkFrameTest, EveryDamagedBitOfAHeaderIsDetected) {
  const BulkHeader header = AddHeaderChecksum(
      {.type = BulkFrameType::kWriteChunk, .payload_size = 5, .object = {1, 2}, .chunk_index = 3});
  EXPECT_TRUE(ValidateBulkHeader(header).ok());
  for (size_t bit_index = 0; bit_index < 8 * sizeof(header); ++bit_index) {
    BulkHeader damaged_header = header;
    std::as_writable_bytes(std::span(&damaged_header, 1))[bit_index / 8] ^= std::byte{1}
                                                                            << (bit_index % 8);
    EXPECT_EQ(ValidateBulkHeader(damaged_header).code(), ErrorCode::kCorruption) << bit_index;
  }
}

}  // namespace
}  // namespace rostrum
