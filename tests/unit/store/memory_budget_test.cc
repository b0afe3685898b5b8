#include "store/memory_budget.h"

#include <gmock/gmock.h>

#include "base/bytes.h"

namespace rostrum {
namespace {

TEST(MemoryBudgetTest, NodesThatShareALimitUseAtMostHalfOfWhatTheirArenasLeave) {
  for (const uint32_t node_count : {1, 3, 12}) {
    const MemoryBudget budget = *ComputeMemoryBudget({kGiB}, kGiB / 4 / node_count, 0, node_count);
    const uint64_t total_bytes =
        node_count * (700 * budget.max_copy_count + 2 * budget.directory_bytes);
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
