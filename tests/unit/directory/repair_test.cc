// Repair scheduling and loss detection on the leader of a shard.
#include <gmock/gmock.h>

#include <numeric>

#include "protocol/admission_messages.h"
#include "unit/directory/directory_cluster.h"

namespace rostrum {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using testing::IsEmpty;

class RepairTest : public DirectoryClusterTest {
 protected:
  void PutVersions(int count, const std::vector<uint64_t>& nodes) {
    for (int index = 0; index < count; ++index) PutVersion("s/a", nodes, 300 * kMiB);
  }

  uint64_t CountUnderProtected() { return GetShardStatus().streams["s"].under_protected_count; }

  size_t CountOverdueVersions() const {
    size_t version_count = 0;
    for (const auto& [node, process] : processes_) {
      for (const auto& [version, time] : process->holder.overdue_times) {
        if (loop_.HasPassed(time)) ++version_count;
      }
    }
    return version_count;
  }

  // Returns the versions that the running nodes were asked to replicate, oldest request first.
  std::vector<Version> ListRepairedVersions() const {
    std::multimap<TimePoint, Version> requests;
    for (const auto& [node, process] : processes_) {
      for (const auto& [time, record] : process->holder.replication_requests) {
        requests.emplace(time, record.version);
      }
    }
    std::vector<Version> versions;
    versions.reserve(requests.size());
    for (const auto& [time, version] : requests) versions.push_back(version);
    return versions;
  }
};

TEST_F(RepairTest, EverySurvivingHolderSendsAtOnceToManyTargets) {
  for (const uint64_t node : {6, 7, 8, 10, 11}) PutVersions(20, {5, node});
  KillNode(5);
  // Each holder has 20 transfers of 10 ms.
  loop_.RunFor(milliseconds(150));
  EXPECT_EQ(CountUnderProtected(), 0);
  EXPECT_EQ(ListRepairedVersions().size(), 100);
  for (const auto& [node, process] : processes_) {
    EXPECT_THAT(process->holder.replication_requests.size(),
                testing::AllOf(testing::Gt(0), testing::Lt(20)));
  }
}

TEST_F(RepairTest, VersionWithFewestReplicasComesFirst) {
  map_.streams["s"].options.tolerated_failures = 2;
  PublishMap();
  PutVersions(20, {5, 6, 7});
  PutVersions(1, {5, 6, 8});
  KillNode(5);
  KillNode(8);
  loop_.RunFor(milliseconds(8));
  EXPECT_THAT(ListRepairedVersions(), testing::AllOf(testing::SizeIs(6), testing::Contains(21)));
  loop_.RunFor(seconds(1));
  EXPECT_EQ(CountUnderProtected(), 0);
}

TEST_F(RepairTest, SkipsVersionsThatRetireInTheQueue) {
  map_.streams["s"].options.until_consumed = {"g"};
  PutVersions(20, {5, 6});
  KillNode(5);
  loop_.RunFor(milliseconds(3));
  ASSERT_TRUE(CallShard(AckRequest{{}, "s/a", "g", 1, 20}).ok());
  loop_.RunFor(seconds(1));
  EXPECT_EQ(ListRepairedVersions().size(), 3);
  for (const auto& [node, process] : processes_) EXPECT_THAT(process->holder.copies, IsEmpty());
}

TEST_F(RepairTest, ContinuesThroughFailuresOfTargetsAndOfTheLeader) {
  PutVersions(50, {5, 6});
  GetHolder(7).transfer_time = std::chrono::hours(1);
  GetHolder(8).is_full = true;
  KillNode(5);
  ASSERT_TRUE(
      loop_.RunUntil([&] { return !GetHolder(7).replication_requests.empty(); }, seconds(1)));
  KillNode(7);
  loop_.RunFor(seconds(2));
  EXPECT_EQ(CountUnderProtected(), 0);
  KillNode(6);
  loop_.RunFor(milliseconds(5));
  network_.IsolateNode(NodeId{1});
  loop_.RunFor(seconds(2));
  network_.ReconnectNode(NodeId{1});
  loop_.RunFor(seconds(30));
  EXPECT_EQ(CountUnderProtected(), 0);
}

TEST_F(RepairTest, ResumesWhenATargetHasCapacityAgain) {
  PutVersions(3, {5, 6});
  for (const auto& [node, process] : processes_) process->holder.is_full = true;
  KillNode(5);
  loop_.RunFor(seconds(10));
  EXPECT_EQ(CountUnderProtected(), 3);
  GetHolder(7).is_full = false;
  loop_.RunFor(seconds(3));
  EXPECT_EQ(GetHolder(7).copies.size(), 3);
}

TEST_F(RepairTest, SlowRepairBecomesOverdueAndUsesSeveralTargets) {
  PutVersions(10, {5, 6});
  for (const auto& [node, process] : processes_) process->holder.transfer_time = seconds(60);
  KillNode(5);
  loop_.RunFor(seconds(5));
  EXPECT_EQ(CountOverdueVersions(), 0);
  loop_.RunFor(seconds(2));
  EXPECT_EQ(CountOverdueVersions(), 3);
}

TEST_F(RepairTest, SlowDrainIsNeverOverdue) {
  PutVersions(10, {5, 6});
  for (const auto& [node, process] : processes_) process->holder.transfer_time = seconds(60);
  SetNodeState(5, NodeState::kDraining);
  loop_.RunFor(seconds(30));
  EXPECT_THAT(ListRepairedVersions(), testing::Not(IsEmpty()));
  EXPECT_EQ(CountOverdueVersions(), 0);
}

TEST_F(RepairTest, MovesEveryReplicaOffADrainingNode) {
  PutVersions(10, {5, 6});
  SetNodeState(5, NodeState::kDraining);
  loop_.RunFor(seconds(1));
  EXPECT_THAT(GetShardStatus().draining_replica_counts, IsEmpty());
  EXPECT_THAT(GetHolder(5).copies, IsEmpty());
  EXPECT_EQ(CountUnderProtected(), 0);
}

TEST_F(RepairTest, RetiredVersionDoesNotExcludeItsTarget) {
  map_.streams["s"].options.until_consumed = {"g"};
  for (const uint64_t node : {4, 8, 9, 10, 11, 12}) SetNodeState(node, NodeState::kDraining);
  // Nodes 1, 3 and 7 are the only targets.
  PutVersions(60, {5, 6});
  KillNode(5);
  for (Version version = 1; version <= 15; version += 3) {
    loop_.RunFor(milliseconds(3));
    ASSERT_TRUE(CallShard(AckRequest{{}, "s/a", "g", version, version + 2}).ok());
    ASSERT_TRUE(loop_.RunUntil([&] { return ListRepairedVersions().size() > version + 2; },
                               milliseconds(50)));
  }
}

class BatchedRepairTest : public RepairTest {
 protected:
  static constexpr size_t kVersionCount = 3000;

  void PutSmallVersions(const std::vector<uint64_t>& nodes, uint64_t size = 100) {
    for (size_t index = 0; index < kVersionCount; ++index) PutVersion("s/a", nodes, size);
  }
  std::vector<size_t> ListBatchSizes() const {
    std::vector<size_t> sizes;
    for (const auto& [node, process] : processes_)
      std::ranges::copy(process->holder.batch_sizes, std::back_inserter(sizes));
    return sizes;
  }
};

TEST_F(BatchedRepairTest, SmallObjectsShareRequestsAndSpreadOverTargets) {
  PutSmallVersions({5, 6});
  KillNode(5);
  loop_.RunFor(seconds(1));
  EXPECT_EQ(CountUnderProtected(), 0);
  EXPECT_EQ(ListRepairedVersions().size(), kVersionCount);
  const std::vector<size_t> sizes = ListBatchSizes();
  EXPECT_LT(sizes.size(), kVersionCount / 20);
  EXPECT_GT(std::reduce(sizes.begin(), sizes.end()), kVersionCount - 32);
  for (const uint64_t node : {1, 3, 4, 7, 8, 9, 11, 12})
    EXPECT_THAT(GetHolder(node).copies.size(), testing::AllOf(testing::Gt(0), testing::Lt(1000)));
}

TEST_F(BatchedRepairTest, BatchHasAboutTheBytesOfOneInlineObject) {
  PutSmallVersions({5, 6}, kMaxInlineBytes / 4);
  KillNode(5);
  loop_.RunFor(seconds(2));
  EXPECT_EQ(CountUnderProtected(), 0);
  EXPECT_EQ(std::ranges::max(ListBatchSizes()), 4);
}

TEST_F(BatchedRepairTest, EachVersionOfASliceGetsATargetInAnotherDomain) {
  map_.streams["s"].options.tolerated_failures = 2;
  PublishMap();
  for (size_t index = 0; index < kVersionCount; ++index) PutVersion("s/a", {5, 6, 7 + index % 2});
  KillNode(5);
  loop_.RunFor(seconds(1));
  EXPECT_EQ(CountUnderProtected(), 0);
  EXPECT_EQ(ListRepairedVersions().size(), kVersionCount);
}

TEST_F(BatchedRepairTest, ContinuesThroughFullAndFailedTargets) {
  PutSmallVersions({5, 6});
  GetHolder(7).transfer_time = std::chrono::hours(1);
  GetHolder(8).is_full = true;
  KillNode(5);
  ASSERT_TRUE(loop_.RunUntil([&] { return !GetHolder(7).batch_sizes.empty(); }, seconds(1)));
  KillNode(7);
  loop_.RunFor(seconds(2));
  EXPECT_EQ(CountUnderProtected(), 0);
}

TEST_F(BatchedRepairTest, DrainMovesEveryReplica) {
  PutSmallVersions({5, 6});
  SetNodeState(5, NodeState::kDraining);
  loop_.RunFor(seconds(2));
  EXPECT_THAT(GetShardStatus().draining_replica_counts, IsEmpty());
  EXPECT_THAT(GetHolder(5).copies, IsEmpty());
  EXPECT_LT(ListBatchSizes().size(), kVersionCount / 10);
}

TEST_F(RepairTest, StatusFindsAVersionOnSilentNodesAfterSeveralSteps) {
  for (int index = 0; index < 5000; ++index) PutVersion("s/a", {5, 6});
  PutVersion("s/a", {5, 7});
  const auto needs_nodes = [this](std::vector<NodeId> nodes) {
    return CallShard(ShardStatusRequest{.silent_nodes = std::move(nodes)})->needs_silent_nodes;
  };
  EXPECT_FALSE(needs_nodes({NodeId{8}, NodeId{5}}));
  EXPECT_FALSE(needs_nodes({NodeId{6}, NodeId{7}}));
  EXPECT_TRUE(needs_nodes({NodeId{7}, NodeId{5}}));
  for (const auto& [node, process] : processes_) process->holder.is_full = true;
  KillNode(7);
  loop_.RunFor(seconds(1));
  EXPECT_TRUE(needs_nodes({NodeId{5}}));
}

// Nodes 5, 7, 9 and 11 are in one rack, and all others in a second.
class TwoRackRepairTest : public RepairTest {
 protected:
  TwoRackRepairTest() {
    map_.failure_domain = FailureDomain::kNode;
    for (auto& [node, entry] : map_.nodes) {
      entry.domain = DomainId{static_cast<uint32_t>(ToInteger(node))};
      entry.contact.rack = ToInteger(node) >= 5 && ToInteger(node) % 2 == 1 ? "small" : "large";
    }
    PublishMap();
    PutVersions(10, {5, 6});
  }

  void SetSmallRackFull(bool is_full) {
    for (const uint64_t node : {7, 9, 11}) GetHolder(node).is_full = is_full;
  }
  size_t CountCopiesInSmallRack() {
    return GetHolder(7).copies.size() + GetHolder(9).copies.size() + GetHolder(11).copies.size();
  }
};

TEST_F(TwoRackRepairTest, DrainWaitsForARackThatRefusesBriefly) {
  SetSmallRackFull(true);
  SetNodeState(5, NodeState::kDraining);
  loop_.RunFor(seconds(2));
  SetSmallRackFull(false);
  loop_.RunFor(seconds(1));
  EXPECT_THAT(GetHolder(5).copies, IsEmpty());
  EXPECT_EQ(CountCopiesInSmallRack(), 10);
}

TEST_F(TwoRackRepairTest, RepairUsesTheSameRackAfterTheFailureTimeout) {
  SetSmallRackFull(true);
  KillNode(5);
  loop_.RunFor(SpaceSettings().failure_timeout + seconds(1));
  EXPECT_EQ(CountUnderProtected(), 0);
  EXPECT_EQ(CountCopiesInSmallRack(), 0);
}

TEST_F(TwoRackRepairTest, RepairDoesNotWaitForADeadRack) {
  for (const uint64_t node : {5, 7, 9, 11}) KillNode(node);
  loop_.RunFor(milliseconds(200));
  EXPECT_EQ(CountUnderProtected(), 0);
}

TEST_F(RepairTest, VersionIsLostAfterTheGracePeriod) {
  PutVersion("s/a", {5, 6});
  KillNode(5);
  KillNode(6);
  StartNode(6);
  loop_.RunFor(seconds(3));
  EXPECT_TRUE(LookUp("s/a").ok());
  loop_.RunFor(seconds(3));
  EXPECT_EQ(LookUp("s/a").code(), ErrorCode::kLost);
}

TEST_F(RepairTest, VersionIsNotLostWhileADeadHolderAnswersThatItHasACopy) {
  const ObjectId object = PutVersion("s/a", {5, 6});
  KillNode(5);
  SetNodeState(6, NodeState::kDead);
  loop_.RunFor(seconds(30));
  EXPECT_TRUE(LookUp("s/a").ok());
  RejoinNode(6);
  ASSERT_TRUE(loop_.RunTask(GetHolder(6).OfferCopy(object)).ok());
  loop_.RunFor(seconds(10));
  EXPECT_EQ(LookUp("s/a")->replicas.size(), 2);
  EXPECT_EQ(CountUnderProtected(), 0);
}

// The new replicas would be in RAM, and would make the holder's unverified copy on disk surplus.
TEST_F(RepairTest, NoRepairStartsWhileTheShardHasNotAppliedAColdStart) {
  PutVersion("s/a", {5, 6});
  for (const auto& [node, process] : processes_) process->holder.is_full = true;
  KillNode(5);
  loop_.RunFor(milliseconds(200));
  // Without the other voters, the leader commits no map update.
  for (const uint64_t node : {1, 2, 3}) {
    if (NodeId{node} == processes_.at(kNodeCount)->view.FindLeader(RaftGroupId{})) continue;
    network_.RemoveNode(NodeId{node}, SimulatedNetwork::FailureMode::kSilent);
    processes_.erase(node);
  }
  SetPhase(SpacePhase::kRestarting);
  for (const auto& [node, process] : processes_) process->holder.is_full = false;
  loop_.RunFor(seconds(5));
  EXPECT_THAT(ListRepairedVersions(), IsEmpty());
}

TEST_F(RepairTest, NoVersionIsLostUntilAColdStartHasEnded) {
  PutVersion("s/absent", {5, 6});
  PutVersion("s/rejoined", {6, 7});
  SetPhase(SpacePhase::kRestarting);
  for (const uint64_t node : {5, 6, 7}) KillNode(node);
  for (const uint64_t node : {6, 7}) StartNode(node);
  loop_.RunFor(seconds(30));
  EXPECT_TRUE(LookUp("s/rejoined").ok());
  EXPECT_TRUE(LookUp("s/absent").ok());
  SetPhase(SpacePhase::kRunning);
  loop_.RunFor(seconds(10));
  EXPECT_EQ(LookUp("s/rejoined").code(), ErrorCode::kLost);
  EXPECT_EQ(LookUp("s/absent").code(), ErrorCode::kLost);
}

}  // namespace
}  // namespace rostrum
