#include "base/checksum.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/hash.h"

namespace rostrum {
namespace {

TEST(ChecksumTest, MatchesTheCrc64XzCheckValue) {
  EXPECT_EQ(ComputeChecksum(AsBytes("123456789")), 0x995dc9bbdf1939fa);
  EXPECT_EQ(ComputeChecksum({}), 0U);
}

TEST(ChecksumTest, CombinedChunksEqualTheWhole) {
  constexpr size_t kChunkSize = 1024;
  for (const size_t size : {0, 1, 1023, 1024, 1025, 4096, 10'001}) {
    Bytes data(size);
    for (size_t i = 0; i < size; ++i) data[i] = static_cast<std::byte>(MixBits(i));
    std::vector<uint64_t> checksums;
    for (size_t offset = 0; offset < size; offset += kChunkSize) {
      checksums.push_back(
          ComputeChecksum(ByteView(data).subspan(offset, std::min(kChunkSize, size - offset))));
    }
    EXPECT_EQ(CombineChecksums(checksums, kChunkSize, size), ComputeChecksum(data)) << size;
  }
}

}  // namespace
}  // namespace rostrum
