#include "bench/payload.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

namespace rostrum {
namespace {

Bytes MakePayload(uint64_t seed, size_t size) {
  Bytes payload(size);
  FillPayload(seed, payload);
  return payload;
}

TEST(PayloadTest, RejectsAFlippedBitAtEveryOffset) {
  Bytes payload = MakePayload(7, 8 * kKiB + 3);
  ASSERT_TRUE(VerifyPayload(7, payload));
  for (std::byte& byte : payload) {
    byte ^= std::byte{1};
    ASSERT_FALSE(VerifyPayload(7, payload));
    byte ^= std::byte{1};
  }
}

TEST(PayloadTest, RejectsAnotherVersionATruncationAndExchangedBlocks) {
  const uint64_t seed = MakePayloadSeed("a/1", 1);
  Bytes payload = MakePayload(seed, 8 * kKiB);
  EXPECT_FALSE(VerifyPayload(MakePayloadSeed("a/1", 2), payload));
  EXPECT_FALSE(VerifyPayload(MakePayloadSeed("a/2", 1), payload));
  EXPECT_FALSE(VerifyPayload(seed, ByteView(payload).first(4 * kKiB)));
  std::ranges::rotate(payload, payload.begin() + 4 * kKiB);
  EXPECT_FALSE(VerifyPayload(seed, payload));
}

TEST(PayloadTest, RepeatsNoWordWithinOrAcrossVersions) {
  std::vector<uint64_t> words(32 * kKiB);
  std::set<uint64_t> distinct_words;
  for (const int64_t step : {1, 2}) {
    FillPayload(MakePayloadSeed("a/1", step), std::as_writable_bytes(std::span(words)));
    distinct_words.insert(words.begin(), words.end());
  }
  EXPECT_EQ(distinct_words.size(), 2 * words.size());
}

}  // namespace
}  // namespace rostrum
