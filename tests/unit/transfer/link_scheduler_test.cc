#include "transfer/link_scheduler.h"

#include <gtest/gtest.h>

#include <deque>

#include "support/simulated_loop.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

class LinkSchedulerTest : public testing::Test {
 protected:
  using GrantPointer = std::unique_ptr<LinkScheduler::Grant>;

  GrantPointer RequestRead(uint64_t holder, uint64_t remaining_bytes) {
    return scheduler_->RequestGrant({.remaining_bytes = remaining_bytes, .holder = NodeId{holder}},
                                    [] {});
  }
  GrantPointer RequestChunk(TrafficClass traffic_class, uint64_t remaining_bytes = kMiB) {
    return scheduler_->RequestGrant({traffic_class, kMiB, remaining_bytes}, [] {});
  }

  // Runs a foreground connection at one chunk per 10 ms, beside one of `traffic_class` that needs
  // `step_count` such steps per chunk. Returns its chunks per 1,000 of the foreground.
  int CountChunksBesideForeground(TrafficClass traffic_class, int step_count) {
    const GrantPointer foreground = scheduler_->RequestGrant({});
    GrantPointer background = RequestChunk(traffic_class);
    int chunk_count = 0;
    for (int step = 0, active_step_count = 0; step < 4000; ++step) {
      loop_.RunFor(2500us);
      if (step % 4 == 0) foreground->RecordProgress(kMiB);
      if (!background->IsActive() || ++active_step_count % step_count != 0) continue;
      background->RecordProgress(kMiB);
      background = RequestChunk(traffic_class);
      ++chunk_count;
    }
    return chunk_count;
  }

  // Returns the only foreground connection, beside which the background has just its share.
  GrantPointer FillLinkWithForeground() {
    GrantPointer foreground = scheduler_->RequestGrant({});
    const GrantPointer background = RequestChunk(TrafficClass::kBackground);
    loop_.RunFor(10ms);
    foreground->RecordProgress(kMiB);
    background->RecordProgress(kMiB);
    return foreground;
  }

  size_t CountFreeBackgroundGrants() {
    std::deque<GrantPointer> grants;
    do {
      grants.push_back(RequestChunk(TrafficClass::kBackground));
    } while (grants.back()->IsActive());
    return grants.size() - 1;
  }

  void SendBackgroundChunk(Duration duration) {
    const GrantPointer grant = RequestChunk(TrafficClass::kBackground);
    loop_.RunFor(duration);
    grant->RecordProgress(kMiB);
  }

  SimulatedLoop loop_;
  const TransferTunables tunables_;
  const std::shared_ptr<LinkScheduler> scheduler_ =
      std::make_shared<LinkScheduler>(loop_, tunables_);
  std::deque<GrantPointer> grants_;
};

TEST_F(LinkSchedulerTest, BackgroundGetsItsMinimumShareOfAFullLink) {
  EXPECT_NEAR(CountChunksBesideForeground(TrafficClass::kBackground, 4), 100, 5);
}

TEST_F(LinkSchedulerTest, OverdueRepairGetsAsMuchAsTheForeground) {
  EXPECT_NEAR(CountChunksBesideForeground(TrafficClass::kOverdue, 4), 1000, 50);
}

TEST_F(LinkSchedulerTest, BackgroundNeverWaitsForAForegroundThatIsLimitedElsewhere) {
  EXPECT_NEAR(CountChunksBesideForeground(TrafficClass::kBackground, 1), 4000, 200);
}

TEST_F(LinkSchedulerTest, StalledForegroundDoesNotBlockTheBackground) {
  CountChunksBesideForeground(TrafficClass::kBackground, 4);
  const GrantPointer foreground = scheduler_->RequestGrant({});
  const GrantPointer background = RequestChunk(TrafficClass::kBackground);
  EXPECT_FALSE(background->IsActive());
  loop_.RunFor(300ms);
  scheduler_->CheckForStall();
  EXPECT_TRUE(background->IsActive());
}

TEST_F(LinkSchedulerTest, BackgroundWaitsOnAFullLinkUntilTheForegroundEnds) {
  GrantPointer foreground = FillLinkWithForeground();
  const GrantPointer background = RequestChunk(TrafficClass::kBackground);
  EXPECT_FALSE(background->IsActive());
  foreground.reset();
  EXPECT_TRUE(background->IsActive());
}

TEST_F(LinkSchedulerTest, ChunkInFlightCountsTowardsTheShareOfTheNextForeground) {
  FillLinkWithForeground();
  const GrantPointer in_flight = RequestChunk(TrafficClass::kBackground);
  ASSERT_TRUE(in_flight->IsActive());
  const GrantPointer foreground = scheduler_->RequestGrant({});
  const GrantPointer background = RequestChunk(TrafficClass::kBackground);
  for (const bool is_expected : {false, true}) {
    foreground->RecordProgress(static_cast<uint64_t>(kMiB / tunables_.min_background_share));
    EXPECT_EQ(background->IsActive(), is_expected);
  }
}

TEST_F(LinkSchedulerTest, ForegroundIsRecentOnlyAfterEnoughChunksAndUntilAPause) {
  for (int round = 0; round < 2; ++round) {
    const GrantPointer foreground = scheduler_->RequestGrant({});
    for (int count = 0; count < 4; ++count) {
      EXPECT_FALSE(scheduler_->HasRecentForeground());
      foreground->RecordProgress(kMiB);
    }
    EXPECT_TRUE(scheduler_->HasRecentForeground());
    loop_.RunFor(10s);
    EXPECT_FALSE(scheduler_->HasRecentForeground());
  }
}

TEST_F(LinkSchedulerTest, BackgroundLimitGrowsOnAFastLinkAndShrinksOnASlowOne) {
  const size_t min_count = CountFreeBackgroundGrants();
  for (int count = 0; count < 6; ++count) SendBackgroundChunk(25ms);
  EXPECT_EQ(CountFreeBackgroundGrants(), min_count + 6);
  for (int count = 0; count < 4; ++count) SendBackgroundChunk(100ms);
  EXPECT_EQ(CountFreeBackgroundGrants(), min_count);
}

TEST_F(LinkSchedulerTest, StalledBackgroundReadersLetOneMoreStartAndTheOldestGoesFirst) {
  do {
    grants_.push_back(RequestChunk(TrafficClass::kBackground));
  } while (grants_.back()->IsActive());
  loop_.RunFor(250ms);
  const GrantPointer newer = RequestChunk(TrafficClass::kBackground);
  loop_.RunFor(tunables_.check_interval);
  scheduler_->CheckForStall();
  EXPECT_TRUE(grants_.back()->IsActive());
  EXPECT_FALSE(newer->IsActive());
}

TEST_F(LinkSchedulerTest, OverdueRepairsAreLimitedAndTheOldestGoesFirst) {
  do {
    grants_.push_back(RequestChunk(TrafficClass::kOverdue));
  } while (grants_.back()->IsActive() && grants_.size() < 100);
  const GrantPointer newer = RequestChunk(TrafficClass::kOverdue);
  ASSERT_FALSE(grants_.back()->IsActive());
  grants_.pop_front();
  EXPECT_TRUE(grants_.back()->IsActive());
  EXPECT_FALSE(newer->IsActive());
}

TEST_F(LinkSchedulerTest, OverdueRepairGoesFirstAndThenLessRemainingWork) {
  do {
    grants_.push_back(RequestChunk(TrafficClass::kBackground, 9 * kMiB));
  } while (grants_.back()->IsActive());
  const GrantPointer small = RequestChunk(TrafficClass::kBackground, 2 * kMiB);
  const GrantPointer overdue = RequestChunk(TrafficClass::kOverdue, 99 * kMiB);
  grants_.pop_front();
  EXPECT_TRUE(overdue->IsActive());
  EXPECT_FALSE(small->IsActive());
  grants_.pop_front();
  EXPECT_TRUE(small->IsActive());
  EXPECT_FALSE(grants_.back()->IsActive());
}

TEST_F(LinkSchedulerTest, AReadWaitsOnlyForSimilarReadsFromItsHolder) {
  while (grants_.size() < tunables_.max_read_count_per_peer) grants_.push_back(RequestRead(1, 100));
  const GrantPointer older = RequestRead(1, 100);
  const GrantPointer newer = RequestRead(1, 100);
  EXPECT_TRUE(RequestRead(2, 100)->IsActive());
  EXPECT_TRUE(RequestRead(1, 10)->IsActive());
  EXPECT_FALSE(older->IsActive());
  grants_.pop_front();
  EXPECT_TRUE(older->IsActive());
  EXPECT_FALSE(newer->IsActive());
}

TEST_F(LinkSchedulerTest, TheFirstReadsFromOtherHoldersHaveAHigherLimit) {
  for (uint32_t index = 0; index < tunables_.max_read_count; ++index)
    grants_.push_back(RequestRead(index / tunables_.max_read_count_per_peer, 100));
  for (uint32_t index = 0; index <= tunables_.max_read_count; ++index) {
    grants_.push_back(RequestRead(1000 + index, 100));
    EXPECT_EQ(grants_.back()->IsActive(), index < tunables_.max_read_count);
  }
}

TEST(TransferTunablesTest, ErrorNamesTheInvalidParameter) {
  EXPECT_TRUE(TransferTunables().Validate().ok());
  const Status status = TransferTunables{.max_connection_count = 0}.Validate();
  EXPECT_NE(status.message().find("ROSTRUM_CONNECTIONS) 0"), std::string::npos);
  EXPECT_FALSE(TransferTunables{.check_interval = {}}.Validate().ok());
  EXPECT_FALSE(TransferTunables{.min_detour_speedup = 1}.Validate().ok());
}

}  // namespace
}  // namespace rostrum
