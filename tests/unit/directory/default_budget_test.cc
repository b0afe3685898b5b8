#include <gtest/gtest.h>

#include "protocol/space_settings.h"
#include "support/shard_state_driver.h"

namespace rostrum {
namespace {

TEST(DefaultBudgetTest, TheFewestDefaultShardsHoldTenMillionNamesOutsideTheirReserve) {
  constexpr uint64_t kSampleCount = 1000;
  constexpr uint64_t kNamesPerShard = 10'000'000 / 4;
  ShardStateDriver driver;
  for (uint64_t index = 0; index < kSampleCount; ++index)
    driver.PutVersion(fmt::format("sample/rank{:04}/{:08}", index % 100, index));
  EXPECT_LT(driver.state.GetMemoryBytes() / kSampleCount * kNamesPerShard,
            SpaceSettings().shard_memory_bytes / 16 * 15);
}

}  // namespace
}  // namespace rostrum
