// The shard state machine's decisions on replicas: I3, I4, I9 and I11.
#include <gmock/gmock.h>

#include "support/shard_state_driver.h"

namespace rostrum {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

class ShardReplicasTest : public testing::Test, public ShardStateDriver {};

TEST_F(ShardReplicasTest, CommitNeedsLiveClaimsInDistinctDomains) {
  EXPECT_EQ(Apply(MakeCommit("s/a", {0, 4}))->outcome, CommitOutcome::kUnprotected);
  EXPECT_EQ(Apply(MakeCommit("s/a", {0, 0}))->outcome, CommitOutcome::kUnprotected);
  CommitRequest put = MakeCommit("s/a");
  RestartNode(1);
  const CommitReply reply = *Apply(put);
  EXPECT_EQ(reply.outcome, CommitOutcome::kUnprotected);
  EXPECT_THAT(reply.replicas, ElementsAre(put.claims[0].id));
  put.claims.push_back(MakeClaim(2));
  EXPECT_EQ(Apply(put)->version, 1);
  EXPECT_THAT(ListHolders("s/a"), ElementsAre(0, 2));
}

TEST_F(ShardReplicasTest, DiskDurabilityCountsOnlySyncedReplicas) {
  CommitRequest put = PutVersion("s/a");
  DeclareStream("s", {.durability = Durability::kDisk});
  EXPECT_EQ(Apply(MakeCommit("s/b"))->outcome, CommitOutcome::kUnprotected);
  for (ReplicaClaim& claim : put.claims) {
    EXPECT_EQ(GetTotals("s").under_protected_count, 1);
    claim.durability = Durability::kDisk;
    EXPECT_EQ(OfferReplica(put, claim), 1);
  }
  EXPECT_EQ(GetTotals("s").under_protected_count, 0);
}

TEST_F(ShardReplicasTest, RefusedOrphanFencesALateCommit) {
  const CommitRequest put = MakeCommit("s/a");
  EXPECT_EQ(OfferReplica(put, put.claims[1]), std::nullopt);
  EXPECT_EQ(Apply(put)->outcome, CommitOutcome::kUnprotected);
}

TEST_F(ShardReplicasTest, FloorReplacesFencesAndKeepsListedReplicas) {
  const CommitRequest committed_put = PutVersion("s/a");
  const CommitRequest late_put = MakeCommit("s/a");
  OfferReplica(late_put, late_put.claims[0]);
  OfferReplicasRequest offer = MakeOffer(committed_put, committed_put.claims[0]);
  offer.decided_below = Generation{1000};
  ASSERT_TRUE(Apply(offer).ok());
  EXPECT_THAT(state.claims().fences().at(NodeId{0}).generations, IsEmpty());
  EXPECT_EQ(Apply(late_put)->outcome, CommitOutcome::kUnprotected);
  EXPECT_EQ(OfferReplica(committed_put, committed_put.claims[0]), 1);
}

TEST_F(ShardReplicasTest, OfferFromADeadIncarnationIsAnErrorAndNoDecision) {
  const CommitRequest put = PutVersion("s/a");
  SetNodeState(0, NodeState::kDead);
  EXPECT_EQ(Apply(MakeOffer(put, put.claims[0])).code(), ErrorCode::kUnavailable);
}

TEST_F(ShardReplicasTest, DeadHolderStaysListedUntilProtectionIsRestored) {
  const CommitRequest put = PutVersion("s/a");
  SetNodeState(0, NodeState::kDead);
  EXPECT_EQ(state.effects().degraded_versions.size(), 1);
  EXPECT_EQ(OfferReplica(put, MakeClaim(5)), 1);
  EXPECT_THAT(ListHolders("s/a"), ElementsAre(0, 1, 5));
  EXPECT_EQ(GetTotals("s").under_protected_count, 1);
  EXPECT_EQ(OfferReplica(put, MakeClaim(2)), 1);
  EXPECT_THAT(ListHolders("s/a"), ElementsAre(1, 2));
  EXPECT_EQ(GetTotals("s").under_protected_count, 0);
  RestartNode(0);
  EXPECT_EQ(OfferReplica(put, MakeClaim(0)), std::nullopt);
}

TEST_F(ShardReplicasTest, OfferWithAnotherChecksumIsRefused) {
  CommitRequest put = PutVersion("s/a");
  SetNodeState(0, NodeState::kDead);
  ++put.checksum;
  EXPECT_EQ(OfferReplica(put, MakeClaim(2)), std::nullopt);
}

TEST_F(ShardReplicasTest, ReturningHolderRestoresALostVersion) {
  const CommitRequest put = PutVersion("s/a");
  const MarkLostCommand mark_lost{{put.object.id}, map.epoch};
  SetNodeState(0, NodeState::kDead);
  ASSERT_TRUE(Apply(mark_lost).ok());
  SetNodeState(1, NodeState::kDead);
  EXPECT_TRUE(LookUp("s/a").ok());
  ASSERT_TRUE(Apply(mark_lost).ok());
  EXPECT_EQ(LookUp("s/a").code(), ErrorCode::kLost);
  EXPECT_EQ(GetTotals("s").lost_count, 1);
  RestartNode(1);
  EXPECT_EQ(OfferReplica(put, MakeClaim(1)), 1);
  EXPECT_TRUE(LookUp("s/a").ok());
  EXPECT_EQ(GetTotals("s").lost_count, 0);
}

TEST_F(ShardReplicasTest, LossExpiresWhenAHolderRejoinsOrTheSpaceRestarts) {
  const CommitRequest put = PutVersion("s/a", 7);
  const auto mark_lost = [&](Epoch probe_epoch) {
    ASSERT_TRUE(Apply(MarkLostCommand{{put.object.id}, probe_epoch}).ok());
  };
  const auto expect_loss = [&](bool is_lost) {
    const CountStepsRequest request{.patterns = {"s/*"}, .limit = 1, .assessed_step_count = 1};
    EXPECT_EQ(LookUp("s/a").code() == ErrorCode::kLost, is_lost);
    EXPECT_EQ(reader.FindNextEvent("s/a", "", 0)->kind == EventKind::kLost, is_lost);
    EXPECT_EQ(reader.Read(ListVersionsRequest{.pattern = "s/*"}).lost_versions.size(), is_lost);
    EXPECT_EQ(CountSteps(request).at(7).lost_count, is_lost);
    EXPECT_EQ(GetTotals("s").lost_count, 1);  // Until a replica returns.
  };
  for (const uint64_t node : {0, 1}) SetNodeState(node, NodeState::kDead);
  mark_lost(map.epoch);
  RestartNode(2);
  expect_loss(true);
  ChangePhase(SpacePhase::kRestarting);
  ChangePhase(SpacePhase::kRunning);
  expect_loss(false);
  const Epoch probe_epoch = map.epoch;
  mark_lost(probe_epoch);
  expect_loss(true);
  RestartNode(1);
  mark_lost(probe_epoch);
  expect_loss(false);
  mark_lost(map.epoch);
  expect_loss(true);
}

TEST_F(ShardReplicasTest, StepWithoutAResponsiveHolderIsUndecidedUntilItIsLost) {
  const CommitRequest put = PutVersion("s/a", 7);
  CountStepsRequest request{.patterns = {"s/*"}, .limit = 1, .assessed_step_count = 1};
  const auto is_undecided = ElementsAre(Pair(7, StepCount{.undecided_count = 1}));
  ChangePhase(SpacePhase::kRestarting);
  RestartNode(0);
  EXPECT_THAT(CountSteps(request), is_undecided);
  map.phase = SpacePhase::kRunning;
  PublishMap();
  EXPECT_THAT(CountSteps(request), ElementsAre(Pair(7, StepCount{.readable_count = 1})));
  request.suspects = {NodeId{1}};
  EXPECT_THAT(CountSteps(request), is_undecided);
  request.suspects.clear();
  RestartNode(1);
  EXPECT_THAT(CountSteps(request), is_undecided);
  ASSERT_TRUE(Apply(MarkLostCommand{{put.object.id}, map.epoch}).ok());
  EXPECT_THAT(CountSteps(request), ElementsAre(Pair(7, StepCount{.lost_count = 1})));
}

TEST_F(ShardReplicasTest, AcknowledgingALostVersionDoesNotConsumeIt) {
  DeclareStream("s", {.until_consumed = {"g", "h"}});
  const CommitRequest put = PutVersion("s/a");
  RestartNode(0);
  RestartNode(1);
  ASSERT_TRUE(Apply(MarkLostCommand{{put.object.id}, map.epoch}).ok());
  AckVersions("s/a", "g", 1, 1);
  EXPECT_EQ(OfferReplica(put, MakeClaim(1)), 1);
  ASSERT_TRUE(Apply(AckRequest{{}, "s/a", "h", 1, 1, map.epoch, true}).ok());
  for (const char* group : {"g", "h"}) {
    EXPECT_TRUE(LookUp("s/a").ok());
    AckVersions("s/a", group, 1, 1);
  }
  EXPECT_EQ(LookUp("s/a").code(), ErrorCode::kRetired);
}

TEST_F(ShardReplicasTest, MoveDropsTheReplacedReplicaOnlyIfProtectionRemains) {
  const CommitRequest put = PutVersion("s/a");
  EXPECT_EQ(OfferReplica(put, MakeClaim(5), put.claims[0].id), std::nullopt);
  EXPECT_THAT(ListHolders("s/a"), ElementsAre(0, 1));
  EXPECT_EQ(OfferReplica(put, MakeClaim(2), put.claims[0].id), 1);
  EXPECT_THAT(ListHolders("s/a"), ElementsAre(1, 2));
  EXPECT_THAT(ListPendingDrops(), testing::Contains(put.claims[0].id));
  // A delayed offer must not list the dropped replica again, even when the version needs one.
  SetNodeState(2, NodeState::kDead);
  EXPECT_EQ(OfferReplica(put, put.claims[0]), std::nullopt);
}

TEST_F(ShardReplicasTest, StoppingSpaceRefusesCommitsAndDropsNoReplica) {
  const CommitRequest put = PutVersion("s/a");
  map.phase = SpacePhase::kStopping;
  PublishMap();
  EXPECT_EQ(Apply(MakeCommit("s/a")).code(), ErrorCode::kUnavailable);
  EXPECT_EQ(OfferReplica(put, MakeClaim(2), put.claims[0].id), 1);
  EXPECT_THAT(ListHolders("s/a"), ElementsAre(0, 1, 2));
}

TEST_F(ShardReplicasTest, DrainingReplicaCountsUntilItIsReplaced) {
  const CommitRequest put = PutVersion("s/a");
  SetNodeState(0, NodeState::kDraining);
  EXPECT_EQ(Apply(MakeCommit("s/b"))->outcome, CommitOutcome::kUnprotected);
  EXPECT_EQ(GetTotals("s").under_protected_count, 0);
  EXPECT_THAT(reader.Read(ShardStatusRequest{}).draining_replica_counts,
              ElementsAre(Pair(NodeId{0}, 1)));
  EXPECT_EQ(OfferReplica(put, MakeClaim(4)), 1);
  EXPECT_THAT(ListPendingDrops(), ElementsAre(put.claims[0].id));
  EXPECT_THAT(reader.Read(ShardStatusRequest{}).draining_replica_counts, IsEmpty());
}

TEST_F(ShardReplicasTest, LostVersionDoesNotDelayTheDrainOfItsFormerHolder) {
  const CommitRequest put = PutVersion("s/a");
  RestartNode(0);
  RestartNode(1);
  SetNodeState(0, NodeState::kDraining);
  EXPECT_THAT(reader.Read(ShardStatusRequest{}).draining_replica_counts,
              ElementsAre(Pair(NodeId{0}, 1)));
  ASSERT_TRUE(Apply(MarkLostCommand{{put.object.id}, map.epoch}).ok());
  EXPECT_THAT(reader.Read(ShardStatusRequest{}).draining_replica_counts, IsEmpty());
}

TEST_F(ShardReplicasTest, CountersAreExactAfterCommandsInterleaveWithTheRefresh) {
  constexpr size_t kVersionCount = 3 * ReplicaTracker::kRefreshStepSize;
  std::vector<CommitRequest> puts(kVersionCount);
  std::ranges::generate(puts, [this] { return PutVersion("s/a"); });
  refreshes_health = false;
  SetNodeState(0, NodeState::kDead);
  state.RefreshHealth();
  EXPECT_EQ(state.effects().degraded_versions.size(), ReplicaTracker::kRefreshStepSize);
  for (const size_t index : {size_t{1}, kVersionCount - 1}) {
    RetireVersion("s/a", index);
    EXPECT_EQ(OfferReplica(puts[index], MakeClaim(2)), index + 1);
  }
  SetNodeState(1, NodeState::kDead);
  ASSERT_TRUE(Apply(MarkLostCommand{{puts[kVersionCount / 2].object.id}, map.epoch}).ok());
  RefreshAllHealth(state);
  EXPECT_EQ(GetTotals("s").lost_count, 1);
  EXPECT_EQ(GetTotals("s").under_protected_count, kVersionCount - 3);
}

TEST_F(ShardReplicasTest, TickDropsADrainingReplicaThatNeedsNoRepair) {
  const CommitRequest put = MakeCommit("s/a", {0, 1, 2});
  ASSERT_EQ(Apply(put)->version, 1);
  SetNodeState(0, NodeState::kDraining);
  EXPECT_THAT(state.replicas().surplus_versions(),
              ElementsAre(state.catalog().FindObject(put.object.id).value()));
  ASSERT_TRUE(Apply(TickCommand{{put.object.id}}).ok());
  EXPECT_THAT(ListHolders("s/a"), ElementsAre(1, 2));
  EXPECT_THAT(state.replicas().surplus_versions(), IsEmpty());
}

TEST_F(ShardReplicasTest, ChangedProtectionAppliesToExistingVersions) {
  PutVersion("s/a");
  DeclareStream("s", {.tolerated_failures = 0});
  EXPECT_THAT(ListHolders("s/a"), ElementsAre(0));
  DeclareStream("s", {});
  EXPECT_EQ(GetTotals("s").under_protected_count, 1);
}

TEST_F(ShardReplicasTest, BadReplicaIsRemovedAndFenced) {
  const CommitRequest put = PutVersion("s/a");
  const ReportBadReplicaRequest report{{}, put.object.id, put.claims[0].id};
  ASSERT_TRUE(Apply(report).ok());
  EXPECT_THAT(ListHolders("s/a"), ElementsAre(1));
  EXPECT_EQ(OfferReplica(put, put.claims[0]), std::nullopt);
  EXPECT_EQ(OfferReplica(put, MakeClaim(0)), 1);
  ASSERT_TRUE(Apply(report).ok());
  EXPECT_THAT(ListHolders("s/a"), ElementsAre(1, 0));
}

TEST_F(ShardReplicasTest, HolderThatPredatesAColdStartMakesNoReplicaSurplus) {
  const CommitRequest put = PutVersion("s/a");
  ChangePhase(SpacePhase::kRestarting);
  RestartNode(2);
  EXPECT_EQ(OfferReplica(put, MakeClaim(2)), 1);
  EXPECT_THAT(ListHolders("s/a"), ElementsAre(0, 1, 2));
  RestartNode(1);
  EXPECT_EQ(OfferReplica(put, MakeClaim(1)), 1);
  EXPECT_THAT(ListHolders("s/a"), ElementsAre(1, 2));
}

TEST_F(ShardReplicasTest, DrainContinuesAfterAnAbandonedShutdown) {
  const CommitRequest put = PutVersion("s/a");
  SetNodeState(0, NodeState::kDraining);
  ChangePhase(SpacePhase::kStopping);
  EXPECT_EQ(OfferReplica(put, MakeClaim(2)), 1);
  ChangePhase(SpacePhase::kRunning);
  EXPECT_EQ(state.replicas().surplus_versions().size(), 1);
  ASSERT_TRUE(Apply(TickCommand{{put.object.id}}).ok());
  EXPECT_THAT(ListHolders("s/a"), ElementsAre(1, 2));
}

TEST_F(ShardReplicasTest, ImpairedReplicaIsDroppedOnlyAfterItsReplacementCommits) {
  for (const auto condition : {CopyCondition::kOnFailingDisk, CopyCondition::kUnreadable}) {
    CommitRequest put = PutVersion("s/a");
    put.claims[0].condition = condition;
    EXPECT_TRUE(OfferReplica(put, put.claims[0]));
    EXPECT_EQ(state.effects().degraded_versions.size(), 1);
    EXPECT_EQ(GetTotals("s").under_protected_count, condition == CopyCondition::kUnreadable);
    EXPECT_TRUE(OfferReplica(put, MakeClaim(2)));
    EXPECT_THAT(ListHolders("s/a"), ElementsAre(1, 2));
  }
}

TEST_F(ShardReplicasTest, UnreadableReplicaCountsAgainOnlyUnderANewClaim) {
  const CommitRequest put = PutVersion("s/a");
  ReplicaClaim unreadable_claim = put.claims[0];
  unreadable_claim.condition = CopyCondition::kUnreadable;
  OfferReplica(put, unreadable_claim);
  OfferReplica(put, put.claims[0]);
  SetNodeState(1, NodeState::kDead);
  ASSERT_TRUE(Apply(MarkLostCommand{{put.object.id}, map.epoch}).ok());
  EXPECT_EQ(LookUp("s/a").code(), ErrorCode::kLost);
  EXPECT_THAT(ListPendingDrops(), IsEmpty());

  EXPECT_EQ(OfferReplica(put, MakeClaim(0)), 1);
  OfferReplica(put, unreadable_claim);
  EXPECT_EQ(OfferReplica(put, MakeClaim(2)), 1);
  EXPECT_THAT(ListHolders("s/a"), ElementsAre(0, 2));
}

TEST_F(ShardReplicasTest, DropIsPendingUntilConfirmedOrItsIncarnationEnds) {
  const CommitRequest put = PutVersion("s/a");
  RetireVersion("s/a", 1);
  const auto& [node, incarnation, generation] = put.claims[0].id;
  ASSERT_TRUE(Apply(ConfirmDropsCommand{{{node, incarnation, {}, {generation}}}}).ok());
  EXPECT_THAT(ListPendingDrops(), ElementsAre(put.claims[1].id));
  RestartNode(1);
  EXPECT_THAT(ListPendingDrops(), IsEmpty());
}

}  // namespace
}  // namespace rostrum
