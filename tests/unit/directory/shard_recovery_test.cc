// The shard state machine after `rostrum recover`.
#include <gtest/gtest.h>

#include "directory/state/shard_snapshot.h"
#include "protocol/deletion_tag.h"
#include "support/shard_state_driver.h"

namespace rostrum {
namespace {

constexpr Version kSkip = GetGenerationStart<Version>(RecoveryGeneration{1});

class ShardRecoveryTest : public testing::Test, public ShardStateDriver {
 protected:
  void Rebootstrap() {
    generation_ = GetSuccessor(generation_);
    ASSERT_TRUE(Apply(RebootstrapShardCommand{generation_}).ok());
  }

  void Open() {
    map.epoch = GetGenerationStart<Epoch>(generation_);
    PublishMap();
    ASSERT_TRUE(Apply(OpenShardCommand{generation_}).ok());
  }

  void Recover() {
    Rebootstrap();
    Open();
  }

  RecoveryGeneration generation_{};
};

TEST_F(ShardRecoveryTest, UncommittedEntryGetsANewNumberAndIsNotTheLatest) {
  PutVersion("s/a");
  Rebootstrap();
  const CommitRequest uncommitted = PutVersion("s/a");
  Open();
  EXPECT_TRUE(LookUp("s/a", {.version = 1}).ok());
  EXPECT_EQ(LookUp("s/a", {.version = 2}).code(), ErrorCode::kLost);
  EXPECT_EQ(LookUp("s/a", {.version = kSkip + 1})->object.id, uncommitted.object.id);
  EXPECT_EQ(LookUp("s/a").code(), ErrorCode::kLost);

  const Version listed_version = reader.Read(ListRequest{{}, "s/*", "", 1}).at(0).version;
  PutVersion("s/a");
  EXPECT_GT(LookUp("s/a")->version, listed_version);
  EXPECT_EQ(LookUp("s/a", {.version = listed_version}).code(), ErrorCode::kLost);
}

TEST_F(ShardRecoveryTest, UnknownNamesAndStepsAreLostUntilTheNextPut) {
  PutVersion("s/a", 10);
  Recover();
  EXPECT_EQ(LookUp("s/b").code(), ErrorCode::kLost);
  EXPECT_TRUE(LookUp("s/a", {.step = 10}).ok());
  EXPECT_EQ(LookUp("s/a", {.step = 30}).code(), ErrorCode::kLost);
  PutVersion("s/a", 20);
  EXPECT_EQ(LookUp("s/a", {.step = 30}).code(), ErrorCode::kNotFound);
}

TEST_F(ShardRecoveryTest, SkippedNumbersDoNotCountForKeepLast) {
  DeclareStream("s", {.keep_last = 2});
  PutVersion("s/a");
  Recover();
  PutVersion("s/a");
  EXPECT_TRUE(LookUp("s/a", {.version = 1}).ok());
  PutVersion("s/a");
  EXPECT_EQ(LookUp("s/a", {.version = 1}).code(), ErrorCode::kRetired);
}

TEST_F(ShardRecoveryTest, NameImportedFromARecoveredSpaceSkipsToo) {
  const RestoreNameRequest restore{.name = "s/a", .latest_version = kSkip + 5};
  ASSERT_TRUE(Apply(restore).ok());
  Recover();
  PutVersion("s/a");
  EXPECT_EQ(LookUp("s/a")->version, 2 * kSkip + 1);
}

TEST_F(ShardRecoveryTest, DeletedStreamStartsAgainWithNothingLost) {
  PutVersion("s/a");
  Recover();
  DeleteStream("s");
  EXPECT_EQ(LookUp("s/a").code(), ErrorCode::kNotFound);
  PutVersion("s/a");
  EXPECT_EQ(LookUp("s/a")->version, 1);
}

TEST_F(ShardRecoveryTest, PutAfterADeletionStaysTheLatestOnceTheMapForgetsIt) {
  Recover();
  DeleteStream("s");
  PutVersion("s/a");
  map.streams.clear();
  PublishMap();
  EXPECT_TRUE(LookUp("s/a").ok());
}

TEST_F(ShardRecoveryTest, UnknownVersionsArriveAsLostBeforeTheNextPut) {
  PutVersion("s/a");
  Recover();
  const std::optional<VersionEvent> event = reader.FindNextEvent("s/a", "g", 1);
  ASSERT_TRUE(event.has_value());
  EXPECT_EQ(std::tuple(event->kind, event->version, event->last_version),
            std::tuple(EventKind::kLost, Version{2}, kSkip));
  EXPECT_EQ(reader.GetLatestVersion("s/a"), kSkip);
  EXPECT_EQ(AckVersions("s/a", "g", 2, kSkip), ErrorCode::kOk);
  EXPECT_FALSE(reader.FindNextEvent("s/a", "g", 1));
  EXPECT_EQ(LookUp("s/a").code(), ErrorCode::kLost);
  PutVersion("s/a");
  EXPECT_EQ(LookUp("s/a")->version, kSkip + 1);
}

TEST_F(ShardRecoveryTest, CopyOfANameKeepsItsLatestVersionLost) {
  PutVersion("s/a");
  Recover();
  const NameState name =
      reader.Read(ListNameStatesRequest{.pattern = "s/*", .includes_history = true}).names.at(0);
  ShardStateDriver copy;
  copy.PutVersion("s/a");
  ASSERT_TRUE(copy.Apply(RestoreNameRequest{{}, "s/a", 1, name.latest_version, name.history}).ok());
  EXPECT_EQ(copy.LookUp("s/a").code(), ErrorCode::kLost);
  EXPECT_EQ(copy.reader.Read(ListRequest{{}, "s/*", "", 1}).at(0).version, kSkip);
  copy.PutVersion("s/a");
  EXPECT_EQ(copy.LookUp("s/a")->version, kSkip + 1);
}

TEST_F(ShardRecoveryTest, StreamThatARecoveredControllerLacksKeepsItsVersions) {
  DeclareStream("s", {.keep_last = 2});
  PutVersion("s/a");
  map.streams.clear();
  map.epoch = GetGenerationStart<Epoch>(RecoveryGeneration{1});
  PublishMap();
  FinishSweep();
  EXPECT_TRUE(LookUp("s/a").ok());
}

TEST_F(ShardRecoveryTest, OnlyTheShardOfAnExactNameOffersItToSubscriptions) {
  map.shards.resize(4);
  Recover();
  for (uint32_t index = 0; index < map.shards.size(); ++index) {
    bool is_visited = false;
    ShardReader(state, RaftGroupId{index}).VisitNames("s/a", "", [&](std::string_view /*name*/) {
      return is_visited = true;
    });
    EXPECT_EQ(is_visited, map.GetShard("s/a") == RaftGroupId{index});
  }
}

TEST_F(ShardRecoveryTest, SnapshotKeepsWhatIsUnknown) {
  Recover();
  PutVersion("s/a");
  ShardState restored;
  ShardSnapshotSource source(state);
  while (const auto part = source.ReadNextPart()) {
    ASSERT_TRUE(ShardRestorer::RestorePart(*part, restored).ok());
  }
  const ShardReader restored_reader(restored);
  EXPECT_EQ(restored_reader.Read(LookupRequest{.name = "s/a"})->version, kSkip + 1);
  EXPECT_EQ(restored_reader.FindNextEvent("s/a", "", 0)->kind, EventKind::kLost);
  EXPECT_EQ(restored_reader.Read(LookupRequest{.name = "s/b"}).code(), ErrorCode::kLost);
}

TEST_F(ShardRecoveryTest, AcknowledgedNameIsListedOnlyOnceItIsKnownToExist) {
  Recover();
  const auto count_names = [&] { return reader.Read(ListRequest{{}, "s/*", "", 10}).size(); };
  for (const std::string name : {"s/offered", "s/put"})
    ASSERT_EQ(AckVersions(name, "g", 1, kSkip), ErrorCode::kOk);
  ASSERT_TRUE(Apply(TickCommand{.idle_names = {"s/offered"}}).ok());
  EXPECT_EQ(count_names(), 0);
  const CommitRequest lost_put = MakeCommit("s/offered");
  OfferReplicasRequest request = MakeOffer(lost_put, lost_put.claims[0]);
  request.offers[0].name = "s/offered";
  ASSERT_TRUE(Apply(request).ok());
  EXPECT_EQ(count_names(), 1);
  PutVersion("s/put");
  EXPECT_EQ(count_names(), 2);
  EXPECT_FALSE(reader.FindNextEvent("s/offered", "g", 0));
}

TEST_F(ShardRecoveryTest, OnlyACopyFromAfterTheLastDeletionAddsItsName) {
  std::vector<CommitRequest> lost_puts;
  for (const std::string name : {"s/first", "s/second", "s/third"}) {
    if (!lost_puts.empty()) DeleteStream("s");
    ObjectId& id = lost_puts.emplace_back(MakeCommit(name)).object.id;
    id = AddDeletionTag(id, name, map);
  }
  Recover();
  for (const CommitRequest& put : lost_puts) {
    OfferReplicasRequest request = MakeOffer(put, put.claims[0]);
    request.offers[0].name = put.object.name;
    ASSERT_TRUE(Apply(request).ok());
    EXPECT_EQ(state.catalog().FindName(put.object.name).has_value(), put.object.name == "s/third");
  }
}

}  // namespace
}  // namespace rostrum
