#include "transfer/chunk_queue.h"

#include <gtest/gtest.h>

#include <numeric>

namespace rostrum {
namespace {

TEST(ChunkQueueTest, ReturnsEachChunkOnceInBatchesThatShrink) {
  std::vector<uint32_t> expected(100);
  std::iota(expected.begin(), expected.end(), 7);
  ChunkQueue queue(expected);
  std::vector<uint32_t> indexes;
  std::vector<size_t> batch_sizes;
  for (auto batch = queue.TakeChunks(4); !batch.empty(); batch = queue.TakeChunks(4)) {
    indexes.insert(indexes.end(), batch.begin(), batch.end());
    batch_sizes.push_back(batch.size());
  }
  EXPECT_EQ(indexes, expected);
  EXPECT_TRUE(std::ranges::is_sorted(batch_sizes, std::greater()));
  EXPECT_EQ(batch_sizes.front(), 4);
  EXPECT_EQ(batch_sizes.back(), 1);
}

}  // namespace
}  // namespace rostrum
