#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "subscription_fixture.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;
using testing::UnorderedElementsAre;

class SubscriptionTest : public SubscriptionFixture {
 protected:
  SubscriptionTest() { StartCluster(8); }
};

TEST_F(SubscriptionTest, DeliversExistingAndNewVersionsOfMatchingNamesOnce) {
  for (const char* name : {"a/1", "a/2", "model", "model2", "b/1"}) CommitVersion(name);
  TestConsumer& consumer = Subscribe(5, {"a/*", "a/1*", "model"});
  StartPolling(consumer);
  for (const char* name : {"a/1", "a/3", "model2", "a"}) CommitVersion(name);
  loop_.RunFor(20s);
  EXPECT_THAT(consumer.events,
              UnorderedElementsAre(ReceivedEvent{"a/1", 1}, ReceivedEvent{"a/1", 2},
                                   ReceivedEvent{"a/2", 1}, ReceivedEvent{"a/3", 1},
                                   ReceivedEvent{"model", 1}));
}

TEST_F(SubscriptionTest, StartsAtEachLatestVersion) {
  for (int count = 0; count < 3; ++count) CommitVersion("a/1");
  CommitVersion("a/2");
  TestConsumer& consumer = Subscribe(5, {"a/*"}, "", StartPosition::kLatest);
  StartPolling(consumer);
  loop_.RunFor(1s);
  EXPECT_THAT(consumer.events,
              UnorderedElementsAre(ReceivedEvent{"a/1", 3}, ReceivedEvent{"a/2", 1}));
}

TEST_F(SubscriptionTest, ReportsVersionsThatAreRetiredOrLostOnOpen) {
  open_errors_ = {{"a/0", ErrorCode::kRetired}, {"a/1", ErrorCode::kLost}};
  CommitBurst("a", 3, kMiB);
  GetVersion("a/2", 1).kind = EventKind::kRetired;
  TestConsumer& consumer = Subscribe(5, {"a/*"});
  StartPolling(consumer);
  loop_.RunFor(1s);
  EXPECT_THAT(consumer.events,
              UnorderedElementsAre(ReceivedEvent{"a/0", 1, 1, EventKind::kRetired},
                                   ReceivedEvent{"a/1", 1, 1, EventKind::kLost},
                                   ReceivedEvent{"a/2", 1, 1, EventKind::kRetired}));
}

TEST_F(SubscriptionTest, RetriesAnUnavailableObject) {
  open_errors_["a/0"] = ErrorCode::kUnavailable;
  CommitVersion("a/0");
  TestConsumer& consumer = Subscribe(5, {"a/*"});
  StartPolling(consumer);
  loop_.RunFor(5s);
  EXPECT_THAT(consumer.events, IsEmpty());
  open_errors_.clear();
  loop_.RunFor(1s);
  EXPECT_THAT(consumer.events, ElementsAre(ReceivedEvent{"a/0", 1}));
}

TEST_F(SubscriptionTest, StalledNamesWithABacklogDoNotBlockOtherNames) {
  for (int index = 0; index < 12; ++index) {
    const std::string name = fmt::format("a/stalled{}", index);
    stalled_names_.insert(name);
    for (int count = 0; count < 2000; ++count) CommitVersion(name, index < 3 ? 400 * kMiB : 100);
  }
  TestConsumer& consumer = Subscribe(5, {"a/*"});
  StartPolling(consumer);
  loop_.RunFor(10s);
  CommitBurst("a", 20, 100);
  CommitBurst("a", 20, kMiB);
  loop_.RunFor(100ms);
  EXPECT_THAT(consumer.events, SizeIs(40));
  stalled_names_.clear();
  loop_.RunFor(10s);
  EXPECT_EQ(consumer.events.size(), 40 + 12 * 2000);
}

TEST_F(SubscriptionTest, BatchesSmallObjects) {
  TestConsumer& consumer = Subscribe(5, {"a/*"});
  CommitBurst("a", 100);
  loop_.RunFor(1s);
  PollOnce(consumer);
  EXPECT_THAT(consumer.batch_sizes, ElementsAre(100));
}

TEST_F(SubscriptionTest, PrefetchesLargeObjectsWithinTheBudgetAndDeliversThemSingly) {
  TestConsumer& consumer = Subscribe(5, {"a/*"});
  CommitBurst("a", 100, 128 * kMiB);
  loop_.RunFor(1s);
  EXPECT_EQ(prefetched_bytes_, kGiB);
  StartPolling(consumer);
  loop_.RunFor(1s);
  EXPECT_THAT(consumer.batch_sizes, testing::AllOf(SizeIs(100), Each(1)));
}

TEST_F(SubscriptionTest, CostOfAnEventDoesNotGrowWithTheNameCount) {
  CommitBurst("a", 50000);
  TestConsumer& consumer = Subscribe(5, {"a/*"});
  StartPolling(consumer);
  loop_.RunFor(2s);
  ASSERT_EQ(consumer.events.size(), 50000);
  const uint64_t lookup_count = GetLookupCount();
  CommitVersion("a/7");
  loop_.RunFor(20s);
  EXPECT_EQ(consumer.events.back(), (ReceivedEvent{"a/7", 2}));
  EXPECT_LE(GetLookupCount() - lookup_count, 2);
}

// ConsumeBatch fails on a repeated version.
TEST_F(SubscriptionTest, RegistrationInPagesSurvivesDuplicatesAndLeaderChanges) {
  constexpr size_t kNameCount = 10 * kMaxNamesPerRegistrationPage;  // Three pages per shard.
  CommitBurst("a", kNameCount);
  TestConsumer& consumer = Subscribe(5, {"a/*"});
  StartPolling(consumer);
  loop_.RunFor(2s);
  network_.SetConditions({.min_delay = 1ms, .max_delay = 1ms, .duplication_probability = 1});
  for (const size_t leader_index : {6, 7}) {
    for (size_t shard = 0; shard < 4; ++shard) ChangeLeader(shard, leader_index);
    loop_.RunFor(4ms);  // The leader has the first page only.
  }
  CommitBurst("a", kNameCount);
  loop_.RunFor(5s);
  CommitVersion("a/5000");  // It is in the second page.
  loop_.RunFor(1s);
  EXPECT_EQ(consumer.events.size(), 2 * kNameCount + 1);
}

TEST_F(SubscriptionTest, EndsOnceEveryStreamIsClosedAndDelivered) {
  TestConsumer& consumer = Subscribe(5, {"a/*", "b/*"});
  StartPolling(consumer);
  CommitBurst("a", 10);
  CloseStream("a");
  loop_.RunFor(10s);
  EXPECT_FALSE(consumer.has_ended);
  CommitBurst("b", 10000);
  CloseStream("b");
  loop_.RunFor(1s);
  EXPECT_TRUE(consumer.has_ended);
  EXPECT_EQ(consumer.events.size(), 10010);
}

TEST_F(SubscriptionTest, ClosedStreamEndsOnlyAfterEveryExistingNameIsDelivered) {
  constexpr size_t kNameCount = 12000;  // Several scan steps per shard.
  CommitBurst("a", kNameCount);
  CommitBurst("a", kNameCount);
  CloseStream("a");
  for (const char* group : {"", "g"}) {
    TestConsumer& consumer = Subscribe(5, {"a/*"}, group, StartPosition::kLatest);
    StartPolling(consumer);
    loop_.RunFor(5s);
    EXPECT_TRUE(consumer.has_ended);
    ASSERT_EQ(consumer.events.size(), kNameCount);
    EXPECT_EQ(std::ranges::count(consumer.events, 2, &ReceivedEvent::version), kNameCount);
  }
}

TEST_F(SubscriptionTest, DeletionEndsOnlyEarlierSubscriptionsToThatStream) {
  TestConsumer& earlier = Subscribe(5, {"a/*", "b/*"});
  CommitVersion("a/0");
  PollOnce(earlier);
  DeleteStream("a");
  TestConsumer& later = Subscribe(5, {"a/*"});
  StartPolling(later);
  for (const char* name : {"a/0", "a/0", "b/0"}) CommitVersion(name);
  PollOnce(earlier);
  ResumeOnNode(earlier, 6);
  StartPolling(earlier);
  CloseStream("b");
  loop_.RunFor(1s);
  EXPECT_THAT(earlier.events, ElementsAre(ReceivedEvent{"a/0", 1}, ReceivedEvent{"b/0", 1}));
  EXPECT_TRUE(earlier.has_ended);
  EXPECT_THAT(later.events, ElementsAre(ReceivedEvent{"a/0", 1}, ReceivedEvent{"a/0", 2}));
  EXPECT_FALSE(later.has_ended);
}

TEST_F(SubscriptionTest, DeletionReportsTheBacklogAndNoVersionOfTheSuccessor) {
  constexpr Version kVersionCount = 5000;
  TestConsumer& consumer = Subscribe(5, {"a/*", "a/*", "a/0", "b/*"});
  for (Version version = 0; version < kVersionCount; ++version) CommitBurst("a", 2);
  loop_.RunFor(1s);
  DeleteStream("a");
  for (Version version = 0; version <= kVersionCount; ++version) CommitBurst("a", 3);
  CommitVersion("b/0");
  DeleteStream("b");
  StartPolling(consumer);
  loop_.RunFor(5s);
  EXPECT_TRUE(consumer.has_ended);
  EXPECT_EQ(
      consumer.table->positions().ReadPage("", 100),
      (session::SubscriptionPositions{{"a/0", kVersionCount}, {"a/1", kVersionCount}, {"b/0", 1}}));
}

// Known issue: a deletion frees the names that the subscription's scan has not reached.
TEST_F(SubscriptionTest, DeletionReportsTheNamesThatWereNotScannedYet) {
  constexpr size_t kNameCount = 20'000;
  CommitBurst("a", kNameCount);
  TestConsumer& consumer = Subscribe(5, {"a/*"});
  DeleteStream("a");
  StartPolling(consumer);
  loop_.RunFor(5s);
  ASSERT_TRUE(consumer.has_ended);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(consumer.events.size(), kNameCount), "kNameCount");
}

// ConsumeBatch checks each event for repetition, reordering and gaps.
TEST_F(SubscriptionTest, KeepsOrderThroughMessageFaultsLeaderChangesAndFailover) {
  constexpr size_t kNameCount = 12;
  constexpr size_t kBurstCount = 1000;
  network_.SetConditions(
      {.loss_probability = 0.02, .duplication_probability = 0.05, .reordering_probability = 0.05});
  StartMembers(4, "a/*");
  TestConsumer& ungrouped = Subscribe(5, {"a/*"});
  StartPolling(ungrouped);
  const auto draw = [&](uint64_t limit) { return loop_.GenerateRandom() % limit; };
  for (size_t burst = 0; burst < kBurstCount; ++burst) {
    CommitBurst("a", kNameCount, draw(2) == 0 ? 100 : kMiB);
    TestConsumer& consumer = consumers_[draw(consumers_.size())];
    const uint64_t fault = draw(20);
    if (fault == 0) ChangeLeader(draw(4), draw(8));
    if (fault == 1) ResumeOnNode(consumer, draw(8));
    if (fault == 2) SetSuspect(draw(8), true);
    if (fault == 3) consumer.tasks.CancelAll();
    if (fault >= 12) SetSuspect(fault - 12, false);
    if (fault > 3 && consumer.tasks.GetTaskCount() == 0) StartPolling(consumer);
    loop_.RunFor(draw(100) * 1ms);
  }
  for (size_t index = 0; index < 8; ++index) SetSuspect(index, false);
  for (TestConsumer& consumer : consumers_) {
    if (consumer.tasks.GetTaskCount() == 0) StartPolling(consumer);
  }
  CloseStream("a");
  loop_.RunFor(60s);

  EXPECT_EQ(ungrouped.events.size(), kNameCount * kBurstCount);
  for (const ReceivedEvent& event : ungrouped.events) {
    ASSERT_TRUE(GetVersion(event.name, event.version).is_acknowledged);
  }
  for (const TestConsumer& consumer : consumers_) EXPECT_TRUE(consumer.has_ended);
}

TEST_F(SubscriptionTest, LeaderSendsNothingBeforeItHasAppliedTheStartEpoch) {
  TestConsumer& consumer = Subscribe(0, {"a/*"});
  consumer.request.start_epoch = GetSuccessor(consumer.request.start_epoch);
  ResumeOnNode(consumer, 1);
  StartPolling(consumer);
  CommitVersion("a/0");
  loop_.RunFor(1s);
  EXPECT_TRUE(consumer.events.empty());
  CloseStream("other");
  loop_.RunFor(5s);
  EXPECT_EQ(consumer.events.size(), 1);
}

TEST_F(SubscriptionTest, PreviousNodeDoesNotRegisterAClosedMemberAgain) {
  TestConsumer& moved = Subscribe(0, {"a/*"}, "g");
  TestConsumer& remaining = Subscribe(2, {"a/*"}, "g");
  const std::unique_ptr<SubscriptionFeed> previous_feed = std::move(moved.feed);
  ResumeOnNode(moved, 1);
  loop_.RunFor(1s);
  Unsubscribe(moved);
  loop_.RunFor(1s);
  StartPolling(remaining);
  CommitBurst("a", 20);
  loop_.RunFor(5s);
  EXPECT_EQ(remaining.events.size(), 20);
}

}  // namespace
}  // namespace rostrum
