#include "store/memory_budget.h"

#include <gmock/gmock.h>

#include "base/bytes.h"

namespace rostrum {
namespace {

// Four shards have 20 votes, and the budget of each is that of its most loaded voter.
uint64_t CountVoteBytes(const MemoryBudget& budget, uint32_t node_count) {
  return budget.directory_bytes / DivideRoundingUp(20U, node_count);
}

TEST(MemoryBudgetTest, ALocalSpaceOnALargeHostHoldsTenMillionNames) {
  constexpr uint64_t kNameCount = 10'000'000;
  for (uint32_t node_count = 3; node_count <= 20; ++node_count) {
    const MemoryBudget budget = *ComputeMemoryBudget({125 * kGiB}, kGiB, 0, node_count);
    EXPECT_GT(4 * CountVoteBytes(budget, node_count) / 16 * 15, 670 * kNameCount) << node_count;
    EXPECT_GT((node_count - 1) * budget.max_copy_count, 2 * kNameCount) << node_count;
  }
}

TEST(MemoryBudgetTest, NodesThatShareALimitUseAtMostHalfOfWhatTheirArenasLeave) {
  for (const uint32_t node_count : {1, 3, 12}) {
    const MemoryBudget budget = *ComputeMemoryBudget({kGiB}, kGiB / 4 / node_count, 0, node_count);
    const uint64_t total_bytes =
        700 * budget.max_copy_count * node_count + 2 * CountVoteBytes(budget, node_count) * 20;
    EXPECT_LE(total_bytes, 3 * kGiB / 8);
    EXPECT_GE(total_bytes, kGiB / 3);
  }
}

TEST(MemoryBudgetTest, KeepsAnExplicitCopyCountUnlessItExceedsTheLimit) {
  const MemoryLimit limit{kGiB, "memory.max"};
  EXPECT_EQ(ComputeMemoryBudget(limit, kGiB / 4, 1'000'000)->max_copy_count, 1'000'000);
  EXPECT_THAT(ComputeMemoryBudget(limit, kGiB / 4, 2'000'000).status().message(),
              testing::ContainsRegex("--max-copies 2000000.*memory.max"));
}

}  // namespace
}  // namespace rostrum
