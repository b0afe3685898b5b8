// Commits, lookups, acknowledgements and retention in the shard state machine.
#include <gmock/gmock.h>

#include <tuple>

#include "directory/state/acknowledgements.h"
#include "directory/state/name_origin.h"
#include "support/shard_state_driver.h"

namespace rostrum {
namespace {

using std::chrono::seconds;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

class ShardVersionsTest : public testing::Test, public ShardStateDriver {
 protected:
  using EventSummary = std::tuple<EventKind, Version, Version>;

  ErrorCode PutSequence(uint64_t sequence) {
    CommitRequest request = MakeCommit("s/a");
    request.sequence = sequence;
    return Apply(request).code();
  }

  void PutVersions(const std::string& name, size_t count) {
    for (size_t index = 0; index < count; ++index) PutVersion(name);
  }

  std::vector<EventSummary> ListEvents(std::string_view group) const {
    std::vector<EventSummary> events;
    Version position = 0;
    while (const auto event = reader.FindNextEvent("s/a", group, position)) {
      events.emplace_back(event->kind, event->version, event->last_version);
      position = event->last_version;
    }
    return events;
  }

  void EvictPutHistory() {
    PutVersions("other", PutHistory::kMinPutCount);
    AdvanceTime(PutHistory::kMinAge);
  }
};

TEST_F(ShardVersionsTest, LookupReturnsTheCommittedRecord) {
  CommitRequest request = MakeCommit("s/a");
  request.object.chunk_size = kMaxChunkBytes;
  request.metadata = {PayloadKind::kArray, -7, R"({"unit":"eV"})"};
  ASSERT_EQ(Apply(request)->version, 1);
  VersionRecord expected{request.object,
                         1,
                         request.checksum,
                         request.metadata,
                         {request.claims[0].id, request.claims[1].id}};
  expected.origin = MakeOrigin(RaftGroupId{}, 1);
  EXPECT_EQ(Encode(*LookUp("s/a")), Encode(expected));
}

TEST_F(ShardVersionsTest, SelectorsDistinguishUnpublishedFromRetired) {
  EXPECT_EQ(LookUp("s/a").code(), ErrorCode::kNotFound);
  PutVersions("s/a", 3);
  EXPECT_EQ(LookUp("s/a", {.newer_than = 1})->version, 3);
  EXPECT_EQ(LookUp("s/a", {.newer_than = 3}).code(), ErrorCode::kNotFound);
  EXPECT_EQ(LookUp("s/a", {.version = kMaxVersion}).code(), ErrorCode::kNotFound);
  EXPECT_EQ(RetireVersion("s/a", 4), ErrorCode::kNotFound);
  EXPECT_EQ(RetireVersion("s/a", 3), ErrorCode::kOk);
  EXPECT_EQ(RetireVersion("s/a", 3), ErrorCode::kOk);
  EXPECT_EQ(LookUp("s/a").code(), ErrorCode::kRetired);
  EXPECT_EQ(Apply(MakeCommit("s/a"))->version, 4);
}

TEST_F(ShardVersionsTest, StepSelectsItsHighestVersionWithoutFallback) {
  for (const int64_t step : {10, 30, 20, 30}) PutVersion("s/a", step);
  EXPECT_EQ(LookUp("s/a", {.step = 20})->version, 3);
  EXPECT_EQ(LookUp("s/a", {.step = 30})->version, 4);
  EXPECT_EQ(LookUp("s/a", {.step = 25}).code(), ErrorCode::kNotFound);
  RetireVersion("s/a", 4);
  EXPECT_EQ(LookUp("s/a", {.step = 30}).code(), ErrorCode::kRetired);
}

TEST_F(ShardVersionsTest, CountsStepsAndRollsBack) {
  for (const int64_t step : {1, 2, 3, 3}) PutVersion("s/a", step);
  for (const int64_t step : {1, 2, 4}) PutVersion("s/b", step);
  PutVersion("s/b");
  PutVersion("t/a", 9);
  EXPECT_THAT(CountSteps({{}, {"s/*"}, 3, 2, 2}),
              ElementsAre(Pair(3, StepCount{1}), Pair(2, StepCount{2})));
  const RetireAfterStepRequest rollback{{}, "s/*", 1, reader.Read(ReadClockRequest{}).log_time};
  ASSERT_TRUE(Apply(rollback).ok());
  PutVersion("s/a", 2);
  ASSERT_TRUE(Apply(rollback).ok());  // A delayed copy must not retire the next run's version.
  EXPECT_THAT(ListLiveVersions("s/a"), ElementsAre(1, 5));
  EXPECT_THAT(ListLiveVersions("s/b"), ElementsAre(1, 4));
  EXPECT_THAT(ListLiveVersions("t/a"), ElementsAre(1));
}

TEST_F(ShardVersionsTest, ListPagesInNameOrderAndSkipsRetiredNames) {
  for (const char* name : {"s/c", "s/a", "s/b", "s/d", "s0", "s"}) PutVersion(name);
  RetireVersion("s/b", 1);
  const auto list_names = [&](const char* pattern, const char* start_after) {
    std::vector<std::string> names;
    for (const VersionRecord& record : reader.Read(ListRequest{{}, pattern, start_after, 2})) {
      names.push_back(record.object.name);
    }
    return names;
  };
  EXPECT_THAT(list_names("s/*", ""), ElementsAre("s/a", "s/c"));
  EXPECT_THAT(list_names("s/*", "s/c"), ElementsAre("s/d"));
  EXPECT_THAT(list_names("s", ""), ElementsAre("s"));
  EXPECT_THAT(list_names("s", "s"), IsEmpty());
  EXPECT_THAT(list_names("*", "s/c"), ElementsAre("s/d", "s0"));
}

TEST_F(ShardVersionsTest, SecondAttemptOfAPutGetsTheFirstAttemptsVersionAndReplicas) {
  CommitRequest first = MakeCommit("s/a");
  first.sequence = 5;
  CommitRequest second = MakeCommit("s/a", {2, 3});
  second.put = first.put;
  second.sequence = 5;
  ASSERT_EQ(Apply(first)->version, 1);
  const CommitReply reply = *Apply(second);
  EXPECT_EQ(reply.version, 1);
  EXPECT_THAT(reply.replicas, ElementsAre(first.claims[0].id, first.claims[1].id));
  EXPECT_EQ(OfferReplica(second, second.claims[0]), std::nullopt);
  RetireVersion("s/a", 1);
  EXPECT_EQ(Apply(first)->version, 1);
  EXPECT_EQ(reader.GetLatestVersion("s/a"), 1);
}

TEST_F(ShardVersionsTest, PutsOfOneClientCommitInCallOrder) {
  CommitRequest earlier = MakeCommit("s/a");
  const CommitRequest other_name = MakeCommit("s/b");
  PutVersion("s/a");
  EXPECT_EQ(Apply(earlier)->outcome, CommitOutcome::kExpired);
  EXPECT_EQ(Apply(other_name)->outcome, CommitOutcome::kCommitted);
  earlier.put.client = ClientId{2};
  EXPECT_EQ(Apply(earlier)->outcome, CommitOutcome::kCommitted);
}

TEST_F(ShardVersionsTest, EvictedPutExpiresOnlyOnItsOwnName) {
  const CommitRequest slow_put = MakeCommit("s/b");
  const CommitRequest evicted_put = PutVersion("s/a");
  EvictPutHistory();
  const CommitReply reply = *Apply(evicted_put);
  EXPECT_EQ(reply.outcome, CommitOutcome::kExpired);
  EXPECT_EQ(reply.min_timestamp, evicted_put.put.timestamp + 1);
  EXPECT_EQ(Apply(slow_put)->outcome, CommitOutcome::kCommitted);
}

TEST_F(ShardVersionsTest, PutKeepsItsMinAgeWhileThe32BitMillisecondsWrapAround) {
  AdvanceTime(std::chrono::milliseconds(UINT32_MAX) - seconds(1));
  const CommitRequest put = PutVersion("s/a");
  AdvanceTime(seconds(2));
  PutVersions("other", PutHistory::kMinPutCount);
  AdvanceTime(PutHistory::kMinAge - seconds(3));
  EXPECT_EQ(Apply(put)->outcome, CommitOutcome::kCommitted);
  AdvanceTime(seconds(1));
  EXPECT_EQ(Apply(put)->outcome, CommitOutcome::kExpired);
}

TEST_F(ShardVersionsTest, PutDoesNotCommitAgainAfterItsStreamIsDeleted) {
  const CommitRequest put = PutVersion("s/a");
  DeleteStream("s");
  EXPECT_EQ(Apply(put)->version, 1);
  EvictPutHistory();
  EXPECT_EQ(Apply(put)->outcome, CommitOutcome::kExpired);
  EXPECT_EQ(LookUp("s/a").code(), ErrorCode::kNotFound);
}

TEST_F(ShardVersionsTest, RefusedPutDoesNotCommitAfterItsStreamIsDeleted) {
  ASSERT_EQ(PutSequence(5), ErrorCode::kOk);
  map.streams["s"].state = StreamState::kClosed;
  PublishMap();
  std::vector<std::pair<CommitRequest, ErrorCode>> refusals = {
      {MakeCommit("s/a"), ErrorCode::kAlreadyExists},
      {MakeCommit("s/a"), ErrorCode::kStaleSequence},
      {MakeCommit("s/a"), ErrorCode::kInvalidArgument},
      {MakeCommit("s/new"), ErrorCode::kInvalidArgument}};
  refusals[0].first.sequence = 5;
  refusals[1].first.sequence = 4;
  for (const auto& [put, code] : refusals) EXPECT_EQ(Apply(put).code(), code);
  DeleteStream("s");
  for (const auto& [put, code] : refusals) EXPECT_EQ(Apply(put).code(), code);
  EvictPutHistory();
  for (const auto& [put, code] : refusals) EXPECT_EQ(Apply(put)->outcome, CommitOutcome::kExpired);
  EXPECT_EQ(PutSequence(4), ErrorCode::kOk);
  EXPECT_THAT(ListLiveVersions("s/a"), ElementsAre(1));
}

TEST_F(ShardVersionsTest, PutIsNotDecidedBeforeItsPredecessor) {
  ASSERT_EQ(PutSequence(5), ErrorCode::kOk);
  const CommitRequest first = MakeCommit("s/a");
  CommitRequest second = MakeCommit("s/a");
  second.sequence = 5;
  second.predecessor_timestamp = first.put.timestamp;
  CommitRequest third = MakeCommit("s/a");
  third.predecessor_timestamp = second.put.timestamp;
  EXPECT_EQ(Apply(second).code(), ErrorCode::kUnavailable);
  EXPECT_EQ(Apply(first)->version, 2);
  EXPECT_EQ(Apply(third).code(), ErrorCode::kUnavailable);
  EXPECT_EQ(Apply(second).code(), ErrorCode::kAlreadyExists);
  EXPECT_EQ(Apply(third)->version, 3);
}

TEST_F(ShardVersionsTest, SequenceOutlivesRetirement) {
  DeclareStream("s", {.keep_last = 1});
  for (const uint64_t sequence : {0, 10, 20, 21}) EXPECT_EQ(PutSequence(sequence), ErrorCode::kOk);
  for (const uint64_t sequence : {0, 10, 21}) {
    EXPECT_EQ(PutSequence(sequence), ErrorCode::kAlreadyExists);
  }
  EXPECT_EQ(PutSequence(15), ErrorCode::kStaleSequence);
  for (uint64_t index = 10; index < 500; ++index) PutSequence(index * index);
  EXPECT_EQ(PutSequence(10), ErrorCode::kStaleSequence);
}

TEST_F(ShardVersionsTest, RetentionNeedsEveryDeclaredCondition) {
  DeclareStream("s", {.until_consumed = {"g", "h"}, .keep_last = 1, .min_age = seconds(10)});
  PutVersions("s/a", 2);
  AdvanceTime(seconds(5));
  PutVersions("s/a", 2);
  AckVersions("s/a", "g", 1, 4);
  AckVersions("s/a", "h", 2, 4);
  EXPECT_THAT(ListLiveVersions("s/a"), ElementsAre(1, 2, 3, 4));
  EXPECT_EQ(std::chrono::floor<seconds>(state.GetNextDeadline().value()), seconds(10));
  AdvanceTime(seconds(5));
  EXPECT_THAT(ListLiveVersions("s/a"), ElementsAre(1, 3, 4));
  AdvanceTime(seconds(5));
  EXPECT_THAT(ListLiveVersions("s/a"), ElementsAre(1, 4));
  EXPECT_EQ(state.GetNextDeadline(), std::nullopt);
  AckVersions("s/a", "h", 1, 1);
  PutVersion("s/a");
  EXPECT_THAT(ListLiveVersions("s/a"), ElementsAre(5));
}

TEST_F(ShardVersionsTest, StreamUpdateAppliesToExistingVersions) {
  PutVersions("s/a", 3);
  PutVersions("s", 3);
  PutVersions("s2", 3);
  AckVersions("s/a", "g", 1, 1);
  DeclareStream("s", {.until_consumed = {"g"}});
  EXPECT_EQ(GetTotals("s").unacknowledged["g"].version_count, 5);
  DeclareStream("s", {.keep_last = 1});
  EXPECT_EQ(GetTotals("s").live.byte_count, 200);
  EXPECT_THAT(GetTotals("s").unacknowledged, IsEmpty());
  EXPECT_THAT(ListLiveVersions("s2"), ElementsAre(1, 2, 3));
}

TEST_F(ShardVersionsTest, ClosedStreamRefusesPutsAndDeletedStreamStartsAgain) {
  const CommitRequest put = PutVersion("s/a");
  map.streams["s"].state = StreamState::kClosed;
  PublishMap();
  EXPECT_EQ(Apply(put)->version, 1);
  EXPECT_EQ(Apply(MakeCommit("s/a")).code(), ErrorCode::kInvalidArgument);
  const Epoch old_epoch = map.epoch;
  DeleteStream("s");
  EXPECT_EQ(ListPendingDrops().size(), 2);
  EXPECT_EQ(Apply(MakeCommit("s/a"))->version, 1);
  DeclareStream("s", {.until_consumed = {"g"}});
  EXPECT_EQ(Apply(AckRequest{{}, "s/a", "g", 1, 1, old_epoch}).code(), ErrorCode::kNotFound);
  EXPECT_EQ(Apply(RetireRequest{{}, "s/a", 1, old_epoch}).code(), ErrorCode::kNotFound);
  EXPECT_THAT(ListLiveVersions("s/a"), ElementsAre(1));
}

TEST_F(ShardVersionsTest, StreamThatIsCreatedAgainAfterAForgottenDeletionStartsEmpty) {
  for (const std::string stream : {"s", "kept"}) {
    DeclareStream(stream, {});
    PutVersion(stream + "/a");
  }
  PutVersion("undeclared/a");
  map.epoch = map.forgotten_deletion_epoch = GetSuccessor(map.epoch);
  map.streams["s"] = map.streams["undeclared"] = {.forgotten_deletion_epoch = map.epoch};
  PublishMap();
  EXPECT_EQ(LookUp("s/a").code(), ErrorCode::kNotFound);
  EXPECT_TRUE(LookUp("kept/a").ok());
  EXPECT_TRUE(LookUp("undeclared/a").ok());
}

TEST_F(ShardVersionsTest, EventsCoverEveryUnacknowledgedVersion) {
  MarkLostCommand mark_lost;
  for (int index = 0; index < 6; ++index) mark_lost.objects.push_back(PutVersion("s/a").object.id);
  ASSERT_TRUE(Apply(MakeCommit("s/a", {2, 3})).ok());
  for (const Version version : {1, 2, 3, 6}) RetireVersion("s/a", version);
  SetNodeState(0, NodeState::kDead);
  SetNodeState(1, NodeState::kDead);
  mark_lost.probe_epoch = map.epoch;
  ASSERT_TRUE(Apply(mark_lost).ok());
  EXPECT_THAT(
      ListEvents(""),
      ElementsAre(EventSummary(EventKind::kRetired, 1, 3), EventSummary(EventKind::kLost, 4, 5),
                  EventSummary(EventKind::kRetired, 6, 6), EventSummary(EventKind::kData, 7, 7)));
  AckVersions("s/a", "g", 2, 2);
  AckVersions("s/a", "g", 5, 7);
  EXPECT_EQ(AckVersions("s/a", "g", 1, 8), ErrorCode::kNotFound);
  EXPECT_THAT(ListEvents("g"), ElementsAre(EventSummary(EventKind::kRetired, 1, 1),
                                           EventSummary(EventKind::kRetired, 3, 3),
                                           EventSummary(EventKind::kLost, 4, 4)));
}

TEST_F(ShardVersionsTest, SparseAcknowledgementsOfRetiredVersionsStayBounded) {
  PutVersion("s/a");
  for (Version version = 2; version < 6 * kMaxRetiredAckRangeCount; ++version) {
    PutVersion("s/a");
    RetireVersion("s/a", version);
    if (version % 2 == 0) AckVersions("s/a", "g", version, version);
  }
  const NameRow& name = state.catalog().GetName(state.catalog().FindName("s/a").value());
  EXPECT_LE(name.GetAcknowledgements("g").ranges.size(), kMaxRetiredAckRangeCount + 2);
  EXPECT_EQ(ListEvents("g").front(), EventSummary(EventKind::kData, 1, 1));
  for (Version version = 3; version <= name.latest_version; version += 2) {
    ASSERT_EQ(reader.FindNextEvent("s/a", "g", version - 1)->version, version);
  }
}

TEST_F(ShardVersionsTest, ZeroMinAgeRetiresAVersionAtItsCommit) {
  DeclareStream("s", {.min_age = Duration::zero()});
  PutVersion("s/a");
  EXPECT_EQ(LookUp("s/a").code(), ErrorCode::kRetired);
}

TEST_F(ShardVersionsTest, AcknowledgedDataRetiresAlthoughItWasLostMeanwhile) {
  DeclareStream("s", {.until_consumed = {"g"}});
  const CommitRequest put = PutVersion("s/a");
  for (const uint64_t node : {0, 1}) SetNodeState(node, NodeState::kDead);
  ASSERT_TRUE(Apply(MarkLostCommand{{put.object.id}, map.epoch}).ok());
  AckRequest request{{}, "s/a", "g", 1, 1, map.epoch};
  request.is_data_event = true;
  ASSERT_TRUE(Apply(request).ok());
  EXPECT_EQ(LookUp("s/a").code(), ErrorCode::kRetired);
}

TEST_F(ShardVersionsTest, StreamsWithoutVersionsDoNotCountTowardTheLimitOfStatus) {
  for (size_t index = 0; index < StreamCounters::kMaxStreamCount; ++index) {
    RetireVersion(PutVersion("key" + std::to_string(index)).object.name, 1);
  }
  PutVersion("s/a");
  EXPECT_EQ(GetTotals("s").live.version_count, 1);
}

TEST_F(ShardVersionsTest, FullShardRefusesItsLargestStreamFirstAndRecovers) {
  memory_budget_bytes = 100'000;
  DeclareStream("s", {.until_consumed = {"g"}});
  Version version_count = 0;
  while (Apply(MakeCommit("s/a")).ok()) ASSERT_LT(++version_count, 1000);
  EXPECT_EQ(Apply(MakeCommit("s/a")).code(), ErrorCode::kBackpressure);
  EXPECT_TRUE(Apply(MakeCommit("output/a")).ok());
  AckVersions("s/a", "g", 1, 10);
  EXPECT_EQ(Apply(MakeCommit("s/a"))->version, version_count + 1);
}

TEST_F(ShardVersionsTest, StatusFoldsUndeclaredStreamsBeyondItsLimit) {
  for (size_t index = 0; index < StreamCounters::kMaxStreamCount + 5; ++index) {
    PutVersion("key" + std::to_string(index));
  }
  PutVersion("s/a");
  EXPECT_EQ(GetTotals("*").live.version_count, 6);
  DeclareStream("s", {});
  EXPECT_EQ(GetTotals("*").live.version_count, 5);
  EXPECT_EQ(GetTotals("s").live.version_count, 1);
}

TEST_F(ShardVersionsTest, OldEventIsAcknowledgedAfterOtherDeletionsAreForgotten) {
  for (const std::string name : {"kept/a", "deleted/a"}) PutVersion(name);
  const Epoch event_epoch = map.epoch;
  DeleteStream("deleted");
  PutVersion("deleted/a");
  map.streams.erase("deleted");
  map.forgotten_deletion_epoch = map.epoch;
  PublishMap();
  EXPECT_TRUE(Apply(AckRequest{{}, "kept/a", "g", 1, 1, event_epoch}).ok());
  EXPECT_EQ(Apply(AckRequest{{}, "deleted/a", "g", 1, 1, event_epoch}).code(),
            ErrorCode::kNotFound);
}

TEST_F(ShardVersionsTest, UncountedCreationSparesEarlierVersionsAlsoAfterASnapshot) {
  PutVersion("s/earlier");
  map.streams["s"].exempts_earlier_versions = true;
  DeclareStream("s", {.min_age = std::chrono::seconds(1)});
  PutVersion("s/later");
  ShardState restored;
  ShardSnapshotSource source(state);
  while (const auto part = source.ReadNextPart())
    ASSERT_TRUE(ShardRestorer::RestorePart(*part, restored).ok());
  AdvanceTime(std::chrono::seconds(2));
  restored.ApplyEntry(log.back());
  for (const ShardState* replica : {&state, &restored}) {
    EXPECT_TRUE(ShardReader(*replica).Read(LookupRequest{.name = "s/earlier"}).ok());
    EXPECT_FALSE(ShardReader(*replica).Read(LookupRequest{.name = "s/later"}).ok());
  }
  map.streams["s"].exempts_earlier_versions = false;
  PublishMap();
  EXPECT_EQ(LookUp("s/earlier").code(), ErrorCode::kRetired);
}

}  // namespace
}  // namespace rostrum
