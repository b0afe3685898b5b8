// The lineage commands of the shard state machine. One shard has the input and the output.
#include <gmock/gmock.h>

#include "support/shard_state_driver.h"

namespace rostrum {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ShardLineageTest : public testing::Test, public ShardStateDriver {
 protected:
  ShardLineageTest() {
    output_.lineage = {"recipe", {{"in/a", 1}}};
    output_.pins = {{Apply(PinInputRequest{.input = {"in/a", 1}, .owner = owner_})->input}, 2, 1};
  }

  // Returns whether the pin was released.
  bool ResolvePin(bool requires_release) {
    if (Apply(ResolvePinsRequest{.queries = {{owner_, requires_release}}})->empty()) return false;
    return Apply(ReleasePinsCommand{{{input_.object.id, 2, owner_.output}}}).ok();
  }

  ErrorCode LookUpPinnedInput(const ShardState& shard_state) const {
    return ShardReader(shard_state).Read(LookupRequest{.pinned_input = input_.object.id}).code();
  }

  CommitRequest input_ = PutVersion("in/a", 7);
  CommitRequest output_ = MakeCommit("out/a", {2});
  PinOwner owner_{output_.object.id, {}, output_.claims[0].id, 2};
};

TEST_F(ShardLineageTest, PinOfACrashedCoordinatorIsReleasedAndFencesItsCommit) {
  EXPECT_TRUE(ResolvePin(false));
  EXPECT_EQ(state.lineage().memory_bytes(), 0);
  EXPECT_EQ(Apply(output_)->outcome, CommitOutcome::kUnprotected);
}

TEST_F(ShardLineageTest, DeletedInputKeepsItsReplicasUntilTheOutputHasItsOwn) {
  ASSERT_EQ(Apply(output_)->version, 1);
  EXPECT_FALSE(ResolvePin(false));
  EXPECT_EQ(GetTotals("out").under_protected_count, 0);
  DeleteStream("in");
  EXPECT_EQ(LookUp("in/a").code(), ErrorCode::kNotFound);
  EXPECT_FALSE(ResolvePin(true));
  EXPECT_EQ(GetTotals("out").under_protected_count, 1);
  EXPECT_THAT(ListPendingDrops(), IsEmpty());

  ShardSnapshotSource source(state);
  ShardState restored_state;
  while (const std::optional<Bytes> part = source.ReadNextPart()) {
    ASSERT_TRUE(ShardRestorer::RestorePart(*part, restored_state).ok());
  }
  EXPECT_EQ(LookUpPinnedInput(restored_state), ErrorCode::kOk);
  const size_t snapshot_index = log.size();
  EXPECT_EQ(OfferReplica(output_, MakeClaim(3)), 1);
  EXPECT_TRUE(ResolvePin(true));
  EXPECT_THAT(ListPendingDrops(), ElementsAre(input_.claims[0].id, input_.claims[1].id));
  for (size_t index = snapshot_index; index < log.size(); ++index) {
    ASSERT_EQ(restored_state.ApplyEntry(log[index]), replies[index]);
  }
  EXPECT_EQ(LookUpPinnedInput(restored_state), ErrorCode::kRetired);
  EXPECT_EQ(restored_state.catalog().names().GetRowCount(), 1);
}

TEST_F(ShardLineageTest, RetryReportsTheProtectionOfTheCommittedAttempt) {
  EXPECT_TRUE(Apply(output_)->relies_on_lineage);
  CommitRequest retry = MakeCommit("out/a");
  retry.put = output_.put;
  EXPECT_TRUE(Apply(retry)->relies_on_lineage);
  input_.pins = output_.pins;
  EXPECT_FALSE(Apply(input_)->relies_on_lineage);
}

TEST_F(ShardLineageTest, PinKeepsTheProtectionOfItsInput) {
  DeclareStream("in", {.tolerated_failures = 0});
  EXPECT_THAT(ListHolders("in/a"), ElementsAre(0, 1));
  PutVersion("in/b");
  EXPECT_FALSE(Apply(PinInputRequest{.input = {"in/b", 1}, .owner = owner_}).ok());
}

// A replica that restores a snapshot during the sweep must decide as the others do.
TEST_F(ShardLineageTest, PinIsRefusedBeforeTheSweepFindsItsInputUnderProtected) {
  for (size_t index = 0; index < 2 * kScanStepSize; ++index) PutVersion("in/a");
  PutVersion("in/b");
  DeclareStream("in", {.tolerated_failures = 2});
  ASSERT_TRUE(state.IsSweeping());
  EXPECT_FALSE(Apply(PinInputRequest{.input = {"in/b", 1}, .owner = owner_}).ok());
}

TEST_F(ShardLineageTest, PinsLeaveTheReserveOfTheShardToTheNextStage) {
  memory_budget_bytes = 100'000;
  DeclareStream("model", {});
  for (int index = 0; index < 1000; ++index) {
    ++owner_.output.counter;
    std::ignore = Apply(PinInputRequest{.input = {"in/a", 1}, .owner = owner_});
  }
  EXPECT_LT(state.GetMemoryBytes(), 95'000);
  EXPECT_TRUE(Apply(MakeCommit("model")).ok());
}

TEST_F(ShardLineageTest, PinsDoNotStandForARaisedProtection) {
  ASSERT_EQ(Apply(output_)->version, 1);
  DeclareStream("out", {.tolerated_failures = 2});
  EXPECT_EQ(GetTotals("out").under_protected_count, 1);
}

TEST_F(ShardLineageTest, RegenerationKeepsTheVersionAndRequiresItsChecksum) {
  ASSERT_EQ(Apply(output_)->version, 1);
  CommitRequest regeneration = MakeCommit("out/a", {4, 5});
  regeneration.regenerated_object = output_.object.id;
  EXPECT_EQ(Apply(regeneration).code(), ErrorCode::kAlreadyExists);
  SetNodeState(2, NodeState::kDead);
  EXPECT_EQ(Apply(regeneration).code(), ErrorCode::kInvalidArgument);
  regeneration.checksum = output_.checksum;
  EXPECT_EQ(Apply(regeneration)->version, 1);
  EXPECT_EQ(Apply(regeneration)->version, 1);
  EXPECT_THAT(ListHolders("out/a"), ElementsAre(4, 5));
  EXPECT_EQ(GetTotals("out").live.version_count, 1);
  EXPECT_TRUE(ResolvePin(false));
}

TEST_F(ShardLineageTest, RegenerationWithOneCopyKeepsItsPinsUntilItHasReplicas) {
  ASSERT_EQ(Apply(output_)->version, 1);
  SetNodeState(2, NodeState::kDead);
  CommitRequest regeneration = MakeCommit("out/a", {4});
  regeneration.regenerated_object = output_.object.id;
  regeneration.checksum = output_.checksum;
  EXPECT_EQ(Apply(regeneration)->outcome, CommitOutcome::kUnprotected);
  regeneration.pins = InputPins();
  EXPECT_EQ(Apply(regeneration)->version, 1);
  EXPECT_TRUE(state.lineage().YieldsToRepairs(regeneration.object.id));
  EXPECT_FALSE(ResolvePin(true));
  EXPECT_FALSE(state.lineage().YieldsToRepairs(regeneration.object.id));
  EXPECT_EQ(OfferReplica(regeneration, MakeClaim(5)), 1);
  EXPECT_TRUE(ResolvePin(false));
}

TEST_F(ShardLineageTest, OriginalCopyReplacesRegeneratedOnesThatHaveGone) {
  ASSERT_EQ(Apply(output_)->version, 1);
  SetNodeState(2, NodeState::kDead);
  CommitRequest regeneration = MakeCommit("out/a", {4, 5});
  regeneration.regenerated_object = output_.object.id;
  regeneration.checksum = output_.checksum;
  ASSERT_EQ(Apply(regeneration)->version, 1);
  EXPECT_EQ(OfferReplica(output_, MakeClaim(3)), std::nullopt);
  SetNodeState(4, NodeState::kDead);
  SetNodeState(5, NodeState::kDead);
  EXPECT_EQ(OfferReplica(output_, MakeClaim(3)), 1);
  EXPECT_EQ(LookUp("out/a")->object.id, output_.object.id);
  EXPECT_THAT(ListHolders("out/a"), ElementsAre(3));
}

TEST_F(ShardLineageTest, OriginalCopyOnAFailingDiskIsKeptIfItIsTheLast) {
  ASSERT_EQ(Apply(output_)->version, 1);
  CommitRequest regeneration = MakeCommit("out/a", {4, 5});
  regeneration.regenerated_object = output_.object.id;
  regeneration.checksum = output_.checksum;
  SetNodeState(2, NodeState::kDead);
  ASSERT_EQ(Apply(regeneration)->version, 1);
  for (const int node : {4, 5}) SetNodeState(node, NodeState::kDead);
  ReplicaClaim claim = MakeClaim(3);
  claim.condition = CopyCondition::kOnFailingDisk;
  ASSERT_EQ(OfferReplica(output_, claim), 1);
  const VersionId id = state.catalog().FindObject(output_.object.id).value();
  EXPECT_EQ(state.catalog().GetVersion(id).replicas[0].condition, claim.condition);
}

TEST_F(ShardLineageTest, UnreadableOriginalIsKeptUntilARegeneratedCopyReturns) {
  ASSERT_EQ(Apply(output_)->version, 1);
  CommitRequest regeneration = MakeCommit("out/a", {4, 5});
  regeneration.regenerated_object = output_.object.id;
  regeneration.checksum = output_.checksum;
  SetNodeState(2, NodeState::kDead);
  ASSERT_EQ(Apply(regeneration)->version, 1);
  for (const int node : {4, 5}) SetNodeState(node, NodeState::kDead);
  ReplicaClaim claim = MakeClaim(3);
  claim.condition = CopyCondition::kUnreadable;
  ASSERT_EQ(OfferReplica(output_, claim), 1);
  EXPECT_THAT(ListHolders("out/a"), ElementsAre(4, 5));

  // The request succeeds although both objects have only unreadable copies.
  ReplicaClaim regenerated_claim = MakeClaim(1);
  regenerated_claim.condition = CopyCondition::kUnreadable;
  ASSERT_EQ(OfferReplica(regeneration, regenerated_claim), 1);
  ASSERT_EQ(OfferReplica(output_, claim), 1);

  ASSERT_EQ(OfferReplica(regeneration, MakeClaim(1)), 1);
  EXPECT_EQ(LookUp("out/a")->object.id, regeneration.object.id);
  EXPECT_EQ(OfferReplica(output_, claim), std::nullopt);
}

TEST_F(ShardLineageTest, StreamMismatchesOnlyIfOneWorkerBothReproducesAndDiffers) {
  const auto record_trust = [&](uint64_t worker, const char* stream, RecipeTrust trust) {
    EXPECT_TRUE(Apply(RecordTrustCommand{"recipe", trust, {}, WorkerId{worker}, stream}).ok());
  };
  record_trust(1, "a", RecipeTrust::kVerified);
  record_trust(1, "b", RecipeTrust::kVerified);
  record_trust(2, "a", RecipeTrust::kMismatched);
  record_trust(1, "b", RecipeTrust::kMismatched);
  EXPECT_THAT(state.lineage().recipes().at("recipe").mismatched_streams, ElementsAre("b"));
}

}  // namespace
}  // namespace rostrum
