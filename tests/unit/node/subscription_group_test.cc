#include <gmock/gmock.h>

#include <numeric>

#include "subscription_fixture.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Le;
using testing::SizeIs;

constexpr uint64_t kSnapshotBytes = 300'000'000;

ReceivedEvent MakeRepeat(const std::string& name, Version version) {
  return {.name = name, .version = version, .delivery_count = 2};
}

class SubscriptionGroupTest : public SubscriptionFixture {
 protected:
  std::vector<size_t> GetEventCounts() const {
    std::vector<size_t> counts;
    for (const TestConsumer& consumer : consumers_) counts.push_back(consumer.events.size());
    return counts;
  }

  size_t GetTotalEventCount() const {
    const std::vector<size_t> counts = GetEventCounts();
    return std::reduce(counts.begin(), counts.end());
  }

  // Returns the index of the node that received each name of one burst.
  std::map<std::string, size_t> RunPeriod(size_t name_count, bool asks_for_plans = false) {
    ClearEvents();
    if (asks_for_plans) {
      for (size_t index = 0; index < name_count; ++index) {
        StartPut(fmt::format("a/{}", index), kSnapshotBytes, index % consumers_.size());
      }
    } else {
      CommitBurst("a", name_count, kSnapshotBytes);
    }
    loop_.RunFor(5s);
    EXPECT_EQ(GetTotalEventCount(), name_count);
    std::map<std::string, size_t> receivers;
    for (const TestConsumer& consumer : consumers_) {
      for (const ReceivedEvent& event : consumer.events)
        receivers[event.name] = consumer.node_index;
    }
    return receivers;
  }
};

struct GroupShape {
  size_t name_count;
  size_t member_count;
  size_t shard_count;
  size_t domain_count;
};

class GroupBalanceTest : public SubscriptionGroupTest,
                         public testing::WithParamInterface<GroupShape> {};

TEST_P(GroupBalanceTest, HashedAssignmentIsEvenFromTheSecondBurstAndSticky) {
  const GroupShape shape = GetParam();
  StartCluster(shape.member_count, shape.shard_count, shape.domain_count);
  StartMembers(shape.member_count, "a/*");
  RunPeriod(shape.name_count);
  const auto receivers = RunPeriod(shape.name_count);
  EXPECT_THAT(GetEventCounts(), Each(shape.name_count / shape.member_count));
  for (size_t shard = 0; shard < shape.shard_count; ++shard) ChangeLeader(shard, shard + 1);
  EXPECT_EQ(RunPeriod(shape.name_count), receivers);
}

TEST_P(GroupBalanceTest, PlannedAssignmentIsEvenFromTheFirstBurstAndSticky) {
  const GroupShape shape = GetParam();
  const size_t even_count = shape.name_count / shape.member_count;
  StartCluster(shape.member_count, shape.shard_count, shape.domain_count);
  StartMembers(shape.member_count, "a/*");
  const auto first_receivers = RunPeriod(shape.name_count, /*asks_for_plans=*/true);
  EXPECT_THAT(GetEventCounts(), Each(even_count));
  const auto is_in_producer_domain = [&](const auto& entry) {
    return std::stoul(entry.first.substr(2)) % shape.domain_count ==
           entry.second % shape.domain_count;
  };
  const auto same_domain_count = std::ranges::count_if(first_receivers, is_in_producer_domain);
  RecordProperty("same_domain_count", std::to_string(same_domain_count));
  EXPECT_LE(same_domain_count, shape.name_count / shape.domain_count / 2);

  // Only such names move, each in exchange for one other.
  const auto receivers = RunPeriod(shape.name_count, /*asks_for_plans=*/true);
  EXPECT_THAT(GetEventCounts(), Each(even_count));
  const auto has_moved = [&](const auto& entry) {
    return first_receivers.at(entry.first) != entry.second;
  };
  EXPECT_LE(std::ranges::count_if(receivers, has_moved),
            2 * (same_domain_count - std::ranges::count_if(receivers, is_in_producer_domain)));
  EXPECT_EQ(RunPeriod(shape.name_count, /*asks_for_plans=*/true), receivers);

  for (size_t shard = 0; shard < shape.shard_count; ++shard) ChangeLeader(shard, shard + 1);
  EXPECT_EQ(RunPeriod(shape.name_count), receivers);
}

INSTANTIATE_TEST_SUITE_P(Shapes, GroupBalanceTest,
                         testing::Values(GroupShape{8, 8, 4, 4}, GroupShape{600, 200, 4, 25},
                                         GroupShape{600, 200, 16, 25}),
                         [](const auto& info) {
                           return fmt::format("{}Names{}Shards", info.param.name_count,
                                              info.param.shard_count);
                         });

// Saturated links delay the load reports. Every move discards what the old member has prefetched.
TEST_F(SubscriptionGroupTest, NamesStopMovingAlthoughLoadReportsAreSlow) {
  constexpr size_t kNameCount = 150;
  constexpr size_t kBurstCount = 14;
  StartCluster(50, /*shard_count=*/8, /*domain_count=*/25);
  StartMembers(50, "a/*");
  for (TestConsumer& consumer : consumers_) consumer.processing_time = 5s;
  network_.SetConditions({.min_delay = 1ms, .max_delay = 600ms});
  for (size_t burst = 0; burst < kBurstCount; ++burst) {
    CommitBurst("a", kNameCount, kSnapshotBytes);
    loop_.RunFor(5s);
  }
  loop_.RunFor(200s);
  EXPECT_EQ(GetTotalEventCount(), kNameCount * kBurstCount);
  EXPECT_LE(prefetched_bytes_ / kSnapshotBytes, kNameCount * kBurstCount * 5 / 4);
}

TEST_F(SubscriptionGroupTest, BalancesBytesAndNotNames) {
  StartCluster(8);
  StartMembers(2, "a/*");
  for (int period = 0; period < 3; ++period) {
    ClearEvents();
    CommitBurst("a", 10, 10 * kMiB);
    CommitVersion("a/large", 100 * kMiB);
    loop_.RunFor(5s);
  }
  EXPECT_THAT(GetEventCounts(), testing::UnorderedElementsAre(1, 10));
}

TEST_F(SubscriptionGroupTest, SecondBurstOfPlannedPutsIsWithinAFifthOfAnEvenSplitOfBytes) {
  StartCluster(8);
  StartMembers(2, "a/*");
  for (const size_t index : {0, 1}) link_rates_[GetNodeId(index)] = 100 * kMiB;
  for (int period = 0; period < 2; ++period) {
    ClearEvents();
    for (size_t index = 0; index < 10; ++index)
      StartPut(fmt::format("a/{}", index), 10 * kMiB, index % 8);
    StartPut("a/large", 100 * kMiB, 0);
    loop_.RunFor(5s);
  }
  EXPECT_EQ(GetTotalEventCount(), 11);
  for (const TestConsumer& consumer : consumers_) {
    const size_t large_count = std::ranges::count(consumer.events, "a/large", &ReceivedEvent::name);
    EXPECT_LE(10 * (consumer.events.size() - large_count) + 100 * large_count, 120);
  }
}

TEST_F(SubscriptionGroupTest, GivesAFrequentNameItsOwnMember) {
  StartCluster(8);
  StartMembers(2, "a/*");
  for (int period = 0; period < 20; ++period) {
    ClearEvents();
    CommitBurst("a", 8, kMiB);
    for (int count = 0; count < 10; ++count) {
      CommitVersion("a/frequent", kMiB);
      loop_.RunFor(500ms);
    }
  }
  EXPECT_THAT(GetEventCounts(), testing::UnorderedElementsAre(8, 10));
}

TEST_F(SubscriptionGroupTest, AssignsANameOnlyToAMatchingMember) {
  StartCluster(8);
  StartPolling(Subscribe(4, {"a/0"}, "g"));
  CommitBurst("a", 2);
  loop_.RunFor(1s);
  StartPolling(Subscribe(5, {"a/1"}, "g"));
  loop_.RunFor(1s);
  EXPECT_THAT(consumers_[0].events, ElementsAre(ReceivedEvent{"a/0", 1}));
  EXPECT_THAT(consumers_[1].events, ElementsAre(ReceivedEvent{"a/1", 1}));
}

TEST_F(SubscriptionGroupTest, HintsTheReceiverBeforeTheFirstCommitEvenOnANewLeader) {
  StartCluster(8);
  for (size_t shard = 0; shard < 4; ++shard) ChangeLeader(shard, 7);
  StartMembers(2, "a/*");
  EXPECT_THAT(FindConsumers("a/0"), ElementsAre(GetNodeId(1)));
  EXPECT_THAT(FindConsumers("b/0"), IsEmpty());
  EXPECT_EQ(RunPeriod(1).at("a/0"), 1);
}

TEST_F(SubscriptionGroupTest, RedeliversTheUnacknowledgedVersionsOfAClosedMemberAtOnce) {
  StartCluster(8);
  StartMembers(2, "a/*");
  consumers_[1].acknowledges = false;
  for (int count = 0; count < 3; ++count) CommitVersion("a/0");
  loop_.RunFor(1s);
  ASSERT_THAT(consumers_[1].events, SizeIs(3));
  Acknowledge({"a/0", 2});
  Unsubscribe(consumers_[1]);
  loop_.RunFor(5ms);
  EXPECT_THAT(consumers_[0].events, ElementsAre(MakeRepeat("a/0", 1), MakeRepeat("a/0", 3)));
}

TEST_F(SubscriptionGroupTest, ExpiresAMemberWhoseUnregistrationIsLost) {
  StartCluster(8);
  TestConsumer& closed = Subscribe(5, {"a/*"}, "g");
  CommitVersion("a/0");
  PollOnce(closed);
  CommitVersion("a/0");
  network_.IsolateNode(GetNodeId(5));
  Unsubscribe(closed);
  StartMembers(1, "a/*");
  loop_.RunFor(7s);
  EXPECT_THAT(consumers_[1].events, ElementsAre(ReceivedEvent{"a/0", 2}));
}

TEST_F(SubscriptionGroupTest, SilentFailureOfALeaderRedeliversOnlyItsMembersVersions) {
  StartCluster(8);
  StartMembers(8, "a/*");
  RunPeriod(24);
  for (TestConsumer& consumer : consumers_) consumer.acknowledges = false;
  RunPeriod(24);
  const std::vector<ReceivedEvent> expected = consumers_[0].events;
  ClearEvents();

  network_.IsolateNode(GetNodeId(0));
  Unsubscribe(consumers_[0]);
  SetSuspect(0, true);
  ChangeLeader(0, 5);
  loop_.RunFor(100ms);
  std::vector<ReceivedEvent> redelivered;
  for (const TestConsumer& consumer : consumers_) {
    redelivered.insert(redelivered.end(), consumer.events.begin(), consumer.events.end());
  }
  EXPECT_THAT(expected, SizeIs(3));
  EXPECT_THAT(redelivered, testing::UnorderedElementsAreArray(expected));
}

TEST_F(SubscriptionGroupTest, NewLeaderWaitsForEveryPageOfClaims) {
  constexpr size_t kNameCount = 4 * kMaxNamesPerRegistrationPage;
  StartCluster(8, /*shard_count=*/1);
  StartMembers(1, "a/*");
  consumers_[0].acknowledges = false;
  RunPeriod(kNameCount);
  StartPolling(Subscribe(5, {"a/*"}, "g"));

  network_.SetConditions({.min_delay = 20ms, .max_delay = 20ms});  // The pages take 160 ms.
  ChangeLeader(0, 7);
  // Each step applies at most one page, and none assigns the names that are not claimed yet.
  for (int step = 0; step < 16; ++step) {
    const uint64_t lookup_count = GetLookupCount();
    loop_.RunFor(10ms);
    EXPECT_LE(GetLookupCount() - lookup_count, 2 * kMaxNamesPerRegistrationPage);
  }
  loop_.RunFor(5s);
  EXPECT_THAT(GetEventCounts(), ElementsAre(kNameCount, 0));
}

TEST_F(SubscriptionGroupTest, LateClaimKeepsANameThatItsMemberWasAssignedMeanwhile) {
  constexpr size_t kNameCount = kMaxNamesPerRegistrationPage + 1;
  StartCluster(8, /*shard_count=*/1);
  StartMembers(1, "a/*");
  consumers_[0].acknowledges = false;
  RunPeriod(kNameCount);
  network_.SetConditions({.min_delay = 50ms, .max_delay = 50ms});  // The claim period is 80 ms.
  ChangeLeader(0, 7);
  RunPeriod(kNameCount);
}

TEST_F(SubscriptionGroupTest, VoluntaryHandoverWaitsForAcknowledgementsWithoutPausingTheName) {
  StartCluster(8);
  StartMembers(1, "a/*");
  consumers_[0].acknowledges = false;
  RunPeriod(4);
  StartPolling(Subscribe(5, {"a/*"}, "g"));
  loop_.RunFor(5s);
  RunPeriod(4);
  EXPECT_THAT(GetEventCounts(), ElementsAre(4, 0));

  for (const ReceivedEvent& event : consumers_[0].events) Acknowledge({event.name, 1, 2});
  RunPeriod(4);
  EXPECT_THAT(GetEventCounts(), ElementsAre(2, 2));
}

TEST_F(SubscriptionGroupTest, MemberThatAcknowledgesAfterTheNextVersionKeepsItsNamesAndIsNamed) {
  StartCluster(8);
  StartMembers(1, "a/*");
  consumers_[0].acknowledges = false;
  RunPeriod(4);
  StartPolling(Subscribe(5, {"a/*"}, "g"));
  size_t event_count = 0;
  for (int period = 0; period < 20; ++period) {
    ClearEvents();
    CommitBurst("a", 4, kSnapshotBytes);
    loop_.RunFor(5s);
    for (const ReceivedEvent& event : consumers_[0].events)
      Acknowledge({event.name, event.version - 1});
    event_count += GetTotalEventCount();
  }
  EXPECT_THAT(GetEventCounts(), ElementsAre(4, 0));
  EXPECT_EQ(event_count, 20 * 4);
  EXPECT_THAT(ListProblems(), ElementsAre(testing::HasSubstr("polls without acknowledging")));
}

TEST_F(SubscriptionGroupTest, HandoverFromAMemberThatProcessesConcurrentlyRepeatsNothing) {
  StartCluster(8);
  StartMembers(1, "a/*");
  consumers_[0].acknowledges = false;
  std::deque<std::vector<ReceivedEvent>> events_in_progress(6);  // Each takes 30 s.
  size_t event_count = 0;
  for (int period = 0; period < 60; ++period) {
    if (period == 10) StartPolling(Subscribe(5, {"a/*"}, "g"));
    ClearEvents();
    CommitBurst("a", 4, kSnapshotBytes);
    loop_.RunFor(5s);
    events_in_progress.push_back(consumers_[0].events);
    for (const ReceivedEvent& event : events_in_progress.front()) Acknowledge(event);
    events_in_progress.pop_front();
    loop_.RunFor(100ms);
    event_count += GetTotalEventCount();
  }
  EXPECT_THAT(GetEventCounts(), ElementsAre(2, 2));
  EXPECT_EQ(event_count, 60 * 4);
}

TEST_F(SubscriptionGroupTest, HandoverBetweenTwoThreadPoolsRepeatsNothing) {
  StartCluster(8);
  StartMembers(1, "a/*");
  const auto use_thread_pool = [](TestConsumer& consumer) {
    consumer.processing_time = 30s;
    consumer.thread_count = 100;
  };
  use_thread_pool(consumers_[0]);
  size_t event_count = 0;
  for (int period = 0; period < 60; ++period) {
    if (period == 10) {
      use_thread_pool(Subscribe(5, {"a/*"}, "g"));
      StartPolling(consumers_[1]);
    }
    ClearEvents();
    CommitBurst("a", 4, kSnapshotBytes);
    loop_.RunFor(5s);
    loop_.RunFor(100ms);
    event_count += GetTotalEventCount();
  }
  EXPECT_THAT(GetEventCounts(), ElementsAre(2, 2));
  EXPECT_EQ(event_count, 60 * 4);
}

class PausedNameTest : public SubscriptionGroupTest {
 protected:
  // The first member acknowledges each version after the next, until one of its names pauses.
  void PauseNames() {
    StartCluster(8, 1);
    StartMembers(1, "a/*");
    consumers_[0].acknowledges = false;
    RunPeriod(4);
    StartPolling(Subscribe(5, {"a/*"}, "g"));
    for (int period = 0; period < 20; ++period) {
      ClearEvents();
      CommitBurst("a", 4, kSnapshotBytes);
      loop_.RunFor(500ms);
      if (GetTotalEventCount() < 4) return;
      for (const ReceivedEvent& event : consumers_[0].events)
        Acknowledge({event.name, event.version - 1});
      loop_.RunFor(100ms);
    }
    FAIL() << "no name has paused";
  }
};

TEST_F(PausedNameTest, OwnerThatStopsPollingKeepsTheName) {
  PauseNames();
  consumers_[0].tasks.CancelAll();
  loop_.RunFor(30s);
  EXPECT_EQ(consumers_[1].events.size(), 0);
}

TEST_F(PausedNameTest, OwnerKeepsTheNameWhenItRegistersAgain) {
  PauseNames();
  ChangeLeader(0, 7);
  loop_.RunFor(30s);
  EXPECT_THAT(GetEventCounts(), ElementsAre(4, 0));
}

enum class MoveCause { kSuspicion, kLeaderChange, kNodeChange };

// `holder_` is at its max_in_flight with an event whose name has gone to another member.
class MovedEventTest : public SubscriptionGroupTest, public testing::WithParamInterface<MoveCause> {
 protected:
  void MoveHeldEvent() {
    StartCluster(4, 1);
    request_defaults_.max_in_flight = 1;
    holder_ = &Subscribe(1, {"a/*", "b/*"}, "g");
    holder_->acknowledges = false;
    CommitVersion("a/0");
    PollOnce(*holder_);
    ASSERT_THAT(holder_->events, SizeIs(1));
    request_defaults_ = {};
    TestConsumer& successor = Subscribe(2, {"a/*"}, "g");
    successor.acknowledges = false;
    StartPolling(successor);

    if (GetParam() == MoveCause::kNodeChange) Unsubscribe(*holder_);
    if (GetParam() == MoveCause::kSuspicion) SetSuspect(1, true);
    if (GetParam() == MoveCause::kLeaderChange) {
      network_.PauseNode(GetNodeId(1));
      ChangeLeader(0, 3);
    }
    loop_.RunFor(1s);
    ASSERT_THAT(successor.events, SizeIs(1));
    if (GetParam() == MoveCause::kNodeChange) ResumeOnNode(*holder_, 3);
    if (GetParam() == MoveCause::kSuspicion) SetSuspect(1, false);
    if (GetParam() == MoveCause::kLeaderChange) network_.ResumeNode(GetNodeId(1));

    CommitBurst("b", 2);
    StartPolling(*holder_);
    loop_.RunFor(10s);
    ASSERT_THAT(holder_->events, SizeIs(1));
  }

  void ExpectOneFurtherEvent(Duration duration) {
    loop_.RunFor(duration);
    EXPECT_THAT(holder_->events, SizeIs(2));
  }

  TestConsumer* holder_ = nullptr;
};

TEST_P(MovedEventTest, CountsUntilItIsAcknowledged) {
  ASSERT_NO_FATAL_FAILURE(MoveHeldEvent());
  Acknowledge({"a/0", 1});
  ExpectOneFurtherEvent(200ms);
}

TEST_P(MovedEventTest, CountsUntilItsNack) {
  ASSERT_NO_FATAL_FAILURE(MoveHeldEvent());
  ASSERT_TRUE(Nack(*holder_, {"a/0", 1}));
  ExpectOneFurtherEvent(200ms);
}

TEST_P(MovedEventTest, CountsUntilItsAckTimeout) {
  request_defaults_.ack_timeout = 20s;
  ASSERT_NO_FATAL_FAILURE(MoveHeldEvent());
  ExpectOneFurtherEvent(11s);
}

TEST_P(MovedEventTest, CountsUntilItsStreamIsDeleted) {
  ASSERT_NO_FATAL_FAILURE(MoveHeldEvent());
  DeleteStream("a");
  CommitVersion("a/0");
  ExpectOneFurtherEvent(2s);
}

INSTANTIATE_TEST_SUITE_P(Causes, MovedEventTest,
                         testing::Values(MoveCause::kSuspicion, MoveCause::kLeaderChange,
                                         MoveCause::kNodeChange));

class UntrackedEventTest : public SubscriptionGroupTest {
 protected:
  UntrackedEventTest() { StartCluster(4, 1); }

  // Returns a member whose node tracks no event of "a/first", and not all of "a/other".
  TestConsumer& HoldUntrackedEvents() {
    constexpr size_t kVersionCount = 66'000;
    TestConsumer& member = Subscribe(1, {"a/*"}, "g");
    member.acknowledges = false;
    CommitVersion("a/first");
    PollOnce(member);
    for (size_t count = 0; count < kVersionCount; ++count) CommitVersion("a/other");
    while (member.table->positions().GetPosition("a/other") < kVersionCount) PollOnce(member);
    EXPECT_LT(member.table->held_count(), kVersionCount);
    member.may_repeat_versions = true;
    ClearEvents();
    return member;
  }

  static void NackUntrackedEvent(TestConsumer& member) {
    EXPECT_FALSE(Nack(member, {"a/first", 1}));
    member.table->RecordUntrackedNack(
        {.name = "a/first", .version = 1, .last_version = 1, .epoch = 1});
  }
};

TEST_F(UntrackedEventTest, NackRepeatsTheEventWithoutAResumption) {
  TestConsumer& member = HoldUntrackedEvents();
  NackUntrackedEvent(member);
  PollOnce(member);
  EXPECT_THAT(member.events, ElementsAre(MakeRepeat("a/first", 1)));
}

TEST_F(UntrackedEventTest, NackSurvivesAResumption) {
  TestConsumer& member = HoldUntrackedEvents();
  NackUntrackedEvent(member);
  ResumeOnNode(member, 2);
  PollOnce(member);
  EXPECT_THAT(member.events, ElementsAre(MakeRepeat("a/first", 1)));
}

TEST_F(UntrackedEventTest, NackOfAnAcknowledgedEventRepeatsNothing) {
  TestConsumer& member = HoldUntrackedEvents();
  Acknowledge({"a/first", 1});
  NackUntrackedEvent(member);
  PollOnce(member);
  EXPECT_TRUE(member.events.empty());
}

TEST_F(UntrackedEventTest, OnlyALaterRecoveryRepeatsThem) {
  CommitVersion("a/first");
  LoseAcknowledgement("a/first", 1, 2);
  TestConsumer& member = HoldUntrackedEvents();
  ChangeLeader(0, 3);
  PollOnce(member);
  ResumeOnNode(member, 2);
  PollOnce(member);
  EXPECT_TRUE(member.events.empty());

  LoseAcknowledgement("a/first", 1, 0);
  const auto result = loop_.RunTask(SendPoll(member, 10s));
  ASSERT_TRUE(result.ok());
  ASSERT_FALSE(result->reply.events.empty());
  EXPECT_EQ(result->reply.events.front().version, 1U);
}

TEST_F(SubscriptionGroupTest, AckTimeoutDoesNotDelayTheEndForARetiredEvent) {
  request_defaults_.ack_timeout = 600s;
  StartCluster(4, 1);
  CommitVersion("a/0");
  GetVersion("a/0", 1).kind = EventKind::kRetired;
  CloseStream("a");
  TestConsumer& member = Subscribe(1, {"a/*"}, "g");
  member.acknowledges = false;
  for (int count = 0; count < 5 && !member.has_ended; ++count) PollOnce(member);
  EXPECT_EQ(member.events.size(), 1U);
  EXPECT_TRUE(member.has_ended);
}

TEST_F(SubscriptionGroupTest, NewMemberTakesASkippedBacklogBelowAReturnedVersion) {
  StartCluster(4, 1);
  for (int count = 0; count < 2; ++count) CommitVersion("a/0");
  GetVersion("a/0", 2).kind = EventKind::kLost;
  StartPolling(Subscribe(1, {"a/*"}, "g", StartPosition::kLatest));
  loop_.RunFor(1s);
  ReturnVersion("a/0", 2);
  StartPolling(Subscribe(2, {"a/*"}, "g"));
  loop_.RunFor(1s);
  EXPECT_THAT(consumers_[1].events, ElementsAre(ReceivedEvent{"a/0", 1}, ReceivedEvent{"a/0", 2}));
}

TEST_F(SubscriptionGroupTest, NewMemberTakesTheBacklogThatTheOwnerHasSkipped) {
  StartCluster(8);
  for (int count = 0; count < 5; ++count) CommitBurst("a", 8);
  StartPolling(Subscribe(4, {"a/*"}, "g", StartPosition::kLatest));
  loop_.RunFor(1s);
  ResumeOnNode(consumers_[0], 6);
  StartPolling(consumers_[0]);
  ChangeLeader(0, 7);
  loop_.RunFor(1s);
  StartPolling(Subscribe(5, {"a/*"}, "g"));
  loop_.RunFor(5s);
  EXPECT_THAT(GetEventCounts(), ElementsAre(8, 32));
  RunPeriod(8);
  RunPeriod(8);
  EXPECT_THAT(GetEventCounts(), ElementsAre(4, 4));
}

TEST_F(SubscriptionGroupTest, LateMembersShareABacklogWithoutDuplicates) {
  StartCluster(8);
  for (int count = 0; count < 25; ++count) CommitBurst("a", 16);
  for (size_t index = 0; index < 4; ++index) {
    TestConsumer& consumer = Subscribe(index, {"a/*"}, "g");
    consumer.processing_time = 100ms;
    StartPolling(consumer);
    loop_.RunFor(200ms);
  }
  loop_.RunFor(60s);
  EXPECT_EQ(GetTotalEventCount(), 400);
  EXPECT_THAT(GetEventCounts(), Each(Le(110)));
}

TEST_F(SubscriptionGroupTest, BacklogOfMembersThatLeaveInTurnReachesTheLastOne) {
  constexpr size_t kNameCount = 20000;
  StartCluster(8, /*shard_count=*/1);
  for (size_t index = 0; index < 8; ++index) Subscribe(index, {"s/*"}, "g");
  CommitBurst("s", kNameCount);
  CloseStream("s");
  loop_.RunFor(1s);
  StartPolling(consumers_[0]);
  SetSuspect(1, true);
  for (size_t index = 2; index < 8; ++index) {
    Unsubscribe(consumers_[index]);
    loop_.RunFor(20us);
  }
  loop_.RunFor(30s);
  EXPECT_EQ(consumers_[0].events.size(), kNameCount);
  EXPECT_TRUE(consumers_[0].has_ended);
  SetSuspect(1, false);
  PollOnce(consumers_[1]);
  EXPECT_TRUE(consumers_[1].events.empty());
}

TEST_F(SubscriptionGroupTest, MemberForgetsThePositionsOfFinishedNames) {
  StartCluster(4);
  StartMembers(1, "s/*");
  for (int round = 0; round < 40; ++round) {
    CommitBurst(fmt::format("s/{}", round), 50);
    loop_.RunFor(60s);
  }
  EXPECT_LT(consumers_[0].table->positions().ReadPage("", 500).size(), 500);
  ClearEvents();
  ResumeOnNode(consumers_[0], 1);
  StartPolling(consumers_[0]);
  CommitVersion("s/0/0");
  loop_.RunFor(5s);
  EXPECT_EQ(consumers_[0].events, (std::vector<ReceivedEvent>{{"s/0/0", 2}}));
}

TEST_F(SubscriptionGroupTest, IdleNamesStopCountingAsLoad) {
  StartCluster(8);
  StartMembers(2, "a/*");
  CommitVersion("a/finished", 100 * kGiB);
  loop_.RunFor(130s);
  RunPeriod(4);
  RunPeriod(4);
  EXPECT_THAT(GetEventCounts(), ElementsAre(2, 2));
}

TEST_F(SubscriptionGroupTest, MemberDoesNotEndWhileItCouldInheritVersions) {
  StartCluster(8);
  StartMembers(2, "a/*");
  consumers_[1].acknowledges = false;
  RunPeriod(1);
  CloseStream("a");
  loop_.RunFor(20s);
  EXPECT_TRUE(consumers_[1].has_ended);
  EXPECT_FALSE(consumers_[0].has_ended);

  Unsubscribe(consumers_[1]);
  loop_.RunFor(10ms);
  EXPECT_THAT(consumers_[0].events, ElementsAre(MakeRepeat("a/0", 1)));
  EXPECT_TRUE(consumers_[0].has_ended);
}

TEST_F(SubscriptionGroupTest, MemberEndsWhenTheOtherAcknowledges) {
  StartCluster(8);
  StartMembers(2, "a/*");
  consumers_[1].acknowledges = false;
  RunPeriod(1);
  CloseStream("a");
  loop_.RunFor(1s);
  Acknowledge({"a/0", 1});
  loop_.RunFor(10ms);
  EXPECT_TRUE(consumers_[0].has_ended);
  EXPECT_THAT(consumers_[0].events, IsEmpty());
}

TEST_F(SubscriptionGroupTest, MembersThatAllHoldUnacknowledgedVersionsDoNotDeadlock) {
  StartCluster(8);
  StartMembers(3, "a/*");
  RunPeriod(3);
  for (TestConsumer& consumer : consumers_) consumer.acknowledges = false;
  RunPeriod(3);
  CloseStream("a");
  loop_.RunFor(100ms);
  for (const TestConsumer& consumer : consumers_) EXPECT_TRUE(consumer.has_ended);
}

}  // namespace
}  // namespace rostrum
