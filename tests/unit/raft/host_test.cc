#include "raft/host.h"

#include <gmock/gmock.h>

#include "net/frame.h"
#include "support/raft_cluster.h"

namespace rostrum::raft {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

std::vector<NodeId> MakeNodes(uint64_t first, uint64_t last) {
  std::vector<NodeId> nodes;
  for (uint64_t number = first; number <= last; ++number) nodes.push_back(NodeId{number});
  return nodes;
}

// Five voters, 1 to 5, have committed some values. Node 1 leads.
class HostFixture : public testing::Test {
 protected:
  explicit HostFixture(uint64_t domain_count)
      : cluster_(1,
                 {.on_failure = [this](const Status&) { ++failure_count_; },
                  .min_compaction_bytes = 8192},
                 domain_count) {}

  void SetUp() override {
    cluster_.Bootstrap(MakeNodes(1, 5));
    ASSERT_TRUE(cluster_.WaitForConvergence(milliseconds(50)));
    CommitValues(3);
  }

  Group& GetGroup(uint64_t node) { return *cluster_.GetProcess(NodeId{node}).group; }
  Group& GetLeader() { return *cluster_.GetProcess(cluster_.FindLeader().value()).group; }
  Status GetStorageFault(uint64_t node) {
    return cluster_.GetProcess(NodeId{node}).host->GetStorageFault();
  }

  void CommitValues(size_t count) {
    for (size_t i = 0; i < count; ++i) {
      values_.push_back(loop_.GenerateRandom());
      ASSERT_TRUE(loop_.RunTask(GetLeader().Propose(Encode(values_.back()))).ok());
    }
  }

  bool WaitForLeader(Duration timeout) {
    return loop_.RunUntil([&] { return cluster_.FindLeader().has_value(); }, timeout);
  }

  void ExpectValuesOnEveryVoter() {
    ASSERT_TRUE(cluster_.WaitForConvergence(seconds(2)));
    CommitValues(1);
    loop_.RunFor(milliseconds(300));
    for (const NodeId node : cluster_.placement()) {
      EXPECT_EQ(cluster_.GetProcess(node).state_machine.values(), values_) << ToInteger(node);
    }
  }

  void SetSnapshotsCorrupt(uint64_t first, uint64_t last, bool is_corrupt) {
    for (const NodeId node : MakeNodes(first, last))
      cluster_.GetDisk(node).groups[RaftCluster::kGroup].is_snapshot_corrupt = is_corrupt;
  }

  void StartNodes(uint64_t first, uint64_t last) {
    for (const NodeId node : MakeNodes(first, last)) cluster_.StartNode(node);
  }
  void CrashNodes(uint64_t first, uint64_t last) {
    for (const NodeId node : MakeNodes(first, last)) cluster_.CrashNode(node);
  }
  void SetWriteError(uint64_t first, uint64_t last, ErrorCode error) {
    for (const NodeId node : MakeNodes(first, last)) {
      cluster_.GetProcess(node).storage.SetConditions({.write_error = error});
    }
  }

  int failure_count_ = 0;
  RaftCluster cluster_;
  SimulatedLoop& loop_ = cluster_.loop();
  std::vector<uint64_t> values_;
};

class HostTest : public HostFixture, public testing::WithParamInterface<uint64_t> {
 protected:
  HostTest() : HostFixture(GetParam()) {}
};

INSTANTIATE_TEST_SUITE_P(DomainCounts, HostTest, testing::Values(3, 5));

class FiveDomainTest : public HostFixture {
 protected:
  FiveDomainTest() : HostFixture(/*domain_count=*/5) {}
};

TEST_P(HostTest, FollowerRefusesProposalsAndReads) {
  EXPECT_EQ(loop_.RunTask(GetGroup(2).Propose(Encode(1U))).code(), ErrorCode::kNotLeader);
  EXPECT_EQ(loop_.RunTask(GetGroup(2).AwaitReadBarrier()).code(), ErrorCode::kNotLeader);
  EXPECT_TRUE(loop_.RunTask(GetGroup(1).AwaitReadBarrier()).ok());
  ExpectValuesOnEveryVoter();
}

TEST_P(HostTest, IsolatedLeaderConfirmsNoRead) {
  cluster_.network().IsolateNode(NodeId{1});
  EXPECT_EQ(loop_.RunTask(GetGroup(1).AwaitReadBarrier()).code(), ErrorCode::kNotLeader);
}

TEST_P(HostTest, IsolatedLeaderReportsAnUnknownOutcome) {
  cluster_.network().IsolateNode(NodeId{1});
  EXPECT_EQ(loop_.RunTask(GetGroup(1).Propose(Encode(1U))).code(), ErrorCode::kOutcomeUnknown);
  cluster_.network().HealPartitions();
  ExpectValuesOnEveryVoter();
}

TEST_P(HostTest, ConcurrentProposalsShareMessagesAndKeepTheirOrder) {
  loop_.RunFor(milliseconds(5));
  std::vector<Task<Result<Bytes>>> proposals;
  for (uint64_t value = 0; value < 1000; ++value) {
    proposals.push_back(GetGroup(1).Propose(Encode(values_.emplace_back(value))));
  }
  const uint64_t message_count = cluster_.network().GetMessageCount();
  loop_.RunTask(RunAll(loop_, std::move(proposals)));
  EXPECT_LE(cluster_.network().GetMessageCount() - message_count, 8);
  ExpectValuesOnEveryVoter();
}

TEST_P(HostTest, LaggingFollowerReceivesASnapshot) {
  cluster_.network().IsolateNode(NodeId{5});
  loop_.RunFor(seconds(1));
  CommitValues(300);
  cluster_.network().HealPartitions();
  ExpectValuesOnEveryVoter();
  EXPECT_GT(cluster_.GetProcess(NodeId{5}).state_machine.restored_part_count(), 1);
  EXPECT_LT(cluster_.GetDisk(NodeId{1}).groups[RaftCluster::kGroup].stored.entries.size(), 100);
}

// Node 6 replaces node 5, and needs a snapshot and the entries after it.
class LearnerTest : public HostTest {
 protected:
  static constexpr NodeId kLearner{6};

  void SetUp() override {
    HostTest::SetUp();
    CommitValues(3000);
    const SnapshotMetadata& snapshot =
        cluster_.GetDisk(NodeId{1}).groups[RaftCluster::kGroup].stored.snapshot;
    do {
      CommitValues(10);
      loop_.RunFor(seconds(1));
    } while (GetLeader().GetStatus().applied_index < snapshot.position.index + 10);
    cluster_.StartNode(kLearner);
    std::vector<NodeId> voters = MakeNodes(1, 4);
    voters.push_back(kLearner);
    cluster_.SetPlacement(voters);
  }
};

INSTANTIATE_TEST_SUITE_P(DomainCounts, LearnerTest, testing::Values(3, 5));

TEST_P(LearnerTest, ReplaysItsBacklogInTheBackground) {
  ExpectValuesOnEveryVoter();
  EXPECT_GE(cluster_.GetProcess(kLearner).state_machine.replayed_command_count(), 10);
}

TEST_P(LearnerTest, BecomesAVoterWhileCommitsContinue) {
  for (int count = 0; !cluster_.HasConverged(); ++count) {
    ASSERT_LT(count, 10'000);
    CommitValues(1);
    loop_.RunFor(milliseconds(1));
  }
  ExpectValuesOnEveryVoter();
}

TEST_P(HostTest, PausesAndPartitionsOfFollowersCauseNoElection) {
  const Term term = GetGroup(1).GetStatus().term;
  cluster_.network().IsolateNode(NodeId{5});
  loop_.RunFor(seconds(3));
  cluster_.network().HealPartitions();
  loop_.RunFor(seconds(1));
  for (const NodeId node : MakeNodes(1, 5)) cluster_.network().PauseNode(node);
  loop_.RunFor(seconds(3));
  for (const NodeId node : MakeNodes(2, 5)) cluster_.network().ResumeNode(node);
  loop_.RunFor(milliseconds(50));
  cluster_.network().ResumeNode(NodeId{1});
  ExpectValuesOnEveryVoter();
  EXPECT_EQ(GetGroup(1).GetStatus().term, term);
}

TEST_P(HostTest, ReplacedMembersEraseTheirLogs) {
  CommitValues(100);
  StartNodes(6, 10);
  cluster_.SetPlacement(MakeNodes(6, 10));
  ASSERT_TRUE(cluster_.WaitForConvergence(milliseconds(200)));
  loop_.RunFor(seconds(2));
  ExpectValuesOnEveryVoter();
  for (const NodeId node : MakeNodes(1, 5)) {
    EXPECT_FALSE(cluster_.GetProcess(node).group->GetStatus().is_member);
    EXPECT_THAT(cluster_.GetProcess(node).host->ListStoredGroups(), testing::IsEmpty());
    const SimulatedRaftDisk::Group& files = cluster_.GetDisk(node).groups[RaftCluster::kGroup];
    EXPECT_TRUE(files.stored.entries.empty() && files.snapshot_parts.empty());
  }
}

TEST_P(HostTest, ReplacedMembersCannotReviveTheirConfiguration) {
  CrashNodes(4, 5);
  StartNodes(6, 10);
  cluster_.SetPlacement(MakeNodes(6, 10));
  loop_.RunFor(seconds(3));
  ExpectValuesOnEveryVoter();
  CrashNodes(1, 3);
  CrashNodes(6, 10);
  StartNodes(1, 5);
  EXPECT_FALSE(WaitForLeader(seconds(10)));
}

TEST_F(FiveDomainTest, RecoveryNeedsFourOfFiveDisks) {
  CrashNodes(1, 5);
  StartNodes(1, 3);
  EXPECT_FALSE(WaitForLeader(seconds(10)));
  StartNodes(4, 4);
  EXPECT_TRUE(WaitForLeader(milliseconds(400)));
  StartNodes(5, 5);
  ExpectValuesOnEveryVoter();
}

TEST_F(FiveDomainTest, RolledBackDiskHidesNoCommittedEntry) {
  const SimulatedRaftDisk old_disk = cluster_.GetDisk(NodeId{3});
  CrashNodes(4, 5);
  CommitValues(5);
  CrashNodes(1, 3);
  cluster_.GetDisk(NodeId{3}) = old_disk;
  StartNodes(3, 5);
  EXPECT_FALSE(WaitForLeader(seconds(10)));
  StartNodes(2, 2);
  ASSERT_TRUE(WaitForLeader(seconds(1)));
  StartNodes(1, 1);
  ExpectValuesOnEveryVoter();
}

TEST_P(HostTest, RunningMajorityOutvotesTwoRolledBackDisks) {
  const SimulatedRaftDisk old_disk = cluster_.GetDisk(NodeId{1});
  cluster_.network().PartitionNodes(MakeNodes(1, 1), MakeNodes(3, 4));
  CommitValues(5);
  CrashNodes(1, 2);
  cluster_.network().HealPartitions();
  cluster_.GetDisk(NodeId{1}) = cluster_.GetDisk(NodeId{2}) = old_disk;
  StartNodes(1, 2);
  ExpectValuesOnEveryVoter();
}

TEST_F(FiveDomainTest, RecoveryCountsOnlyTheToleratedNumberOfEmptyDisks) {
  CrashNodes(1, 5);
  cluster_.GetDisk(NodeId{1}) = cluster_.GetDisk(NodeId{2}) = {};
  StartNodes(1, 4);
  EXPECT_FALSE(WaitForLeader(seconds(10)));
  StartNodes(5, 5);
  ExpectValuesOnEveryVoter();
}

TEST_P(HostTest, RepeatedBootstrapCreatesNoSecondGroup) {
  CrashNodes(1, 5);
  cluster_.GetDisk(NodeId{1}) = {};
  StartNodes(1, 1);
  GetGroup(1).Bootstrap();
  EXPECT_FALSE(WaitForLeader(seconds(10)));
  StartNodes(2, 5);
  ExpectValuesOnEveryVoter();
}

TEST_P(HostTest, MajorityResumesAfterACleanStop) {
  for (const NodeId node : MakeNodes(1, 5)) cluster_.StopNode(node);
  StartNodes(3, 5);
  ASSERT_TRUE(WaitForLeader(milliseconds(200)));
  StartNodes(1, 2);
  ExpectValuesOnEveryVoter();
}

TEST_P(HostTest, ShutdownRecordDoesNotCoverARolledBackDisk) {
  const SimulatedRaftDisk old_disk = cluster_.GetDisk(NodeId{3});
  CommitValues(5);
  for (const NodeId node : MakeNodes(1, 5)) cluster_.StopNode(node);
  cluster_.GetDisk(NodeId{3}) = old_disk;
  StartNodes(3, 5);
  EXPECT_FALSE(WaitForLeader(seconds(10)));
}

TEST_P(HostTest, SingleVoterRecoversFromItsOwnDisk) {
  cluster_.SetPlacement({NodeId{2}});
  ExpectValuesOnEveryVoter();
  CrashNodes(1, 5);
  StartNodes(2, 2);
  ExpectValuesOnEveryVoter();
}

TEST_P(HostTest, MemberWithACorruptSnapshotRejoins) {
  CommitValues(200);
  CrashNodes(2, 2);
  cluster_.GetDisk(NodeId{2}).groups[RaftCluster::kGroup].is_snapshot_corrupt = true;
  StartNodes(2, 2);
  ExpectValuesOnEveryVoter();
}

TEST_P(HostTest, MemberAcknowledgesNothingUntilAFailedWriteSucceeds) {
  SetWriteError(1, 3, ErrorCode::kIoError);
  auto proposal = GetGroup(1).Propose(Encode(values_.emplace_back(1)));
  const TimePoint deadline = loop_.MakeDeadline(seconds(10));
  EXPECT_FALSE(loop_.RunTask(RunWithDeadline(loop_, std::move(proposal), deadline)));
  EXPECT_THAT(GetStorageFault(3).message(), testing::HasSubstr("injected write error"));
  SetWriteError(1, 3, ErrorCode::kOk);
  ExpectValuesOnEveryVoter();
  EXPECT_TRUE(GetStorageFault(3).ok());
  EXPECT_EQ(failure_count_, 0);
}

TEST_P(HostTest, HungDiskIsReportedByItsHostAndByTheLeader) {
  cluster_.GetProcess(NodeId{3}).storage.SetConditions({.is_hung = true});
  CommitValues(1);
  loop_.RunFor(seconds(11));
  EXPECT_THAT(GetStorageFault(3).message(), testing::HasSubstr("has not finished"));
  EXPECT_THAT(GetLeader().GetStatus().stalled_nodes, testing::ElementsAre(NodeId{3}));
  cluster_.GetProcess(NodeId{3}).storage.SetConditions({});
  ExpectValuesOnEveryVoter();
  EXPECT_TRUE(GetStorageFault(3).ok());
  EXPECT_THAT(GetLeader().GetStatus().stalled_nodes, testing::IsEmpty());
}

TEST_P(HostTest, LeaderRewritesACorruptSnapshotAndKeepsItsLog) {
  cluster_.network().IsolateNode(NodeId{5});
  loop_.RunFor(seconds(1));
  CommitValues(300);
  loop_.RunFor(seconds(1));
  const Term term = GetGroup(1).GetStatus().term;
  cluster_.GetDisk(NodeId{1}).groups[RaftCluster::kGroup].is_snapshot_corrupt = true;
  cluster_.network().HealPartitions();
  ExpectValuesOnEveryVoter();
  EXPECT_TRUE(GetGroup(1).IsLeader());
  EXPECT_EQ(GetGroup(1).GetStatus().term, term);
}

TEST_P(HostTest, ScrubRepairsEveryDiskBeforeAColdStart) {
  CommitValues(200);
  loop_.RunFor(seconds(1));
  for (const NodeId node : MakeNodes(1, 5)) {
    SimulatedRaftDisk::Group& files = cluster_.GetDisk(node).groups[RaftCluster::kGroup];
    files.is_snapshot_corrupt = files.is_log_corrupt = true;
  }
  loop_.RunFor(seconds(30));
  CrashNodes(1, 5);
  StartNodes(1, 5);
  ExpectValuesOnEveryVoter();
}

TEST_P(HostTest, ReadErrorsDuringAColdStartEraseNoLog) {
  CommitValues(200);
  CrashNodes(1, 5);
  StartNodes(1, 5);
  for (const NodeId node : MakeNodes(1, 5)) {
    cluster_.GetProcess(node).storage.SetConditions({.read_error = ErrorCode::kIoError});
  }
  EXPECT_FALSE(WaitForLeader(seconds(30)));
  SetWriteError(1, 5, ErrorCode::kOk);
  ExpectValuesOnEveryVoter();
}

TEST_P(HostTest, CorruptSnapshotsAtAColdStartEraseNoLog) {
  CommitValues(200);
  CrashNodes(1, 5);
  SetSnapshotsCorrupt(1, 5, true);
  StartNodes(1, 5);
  EXPECT_FALSE(WaitForLeader(seconds(30)));
  CrashNodes(1, 5);
  SetSnapshotsCorrupt(1, 5, false);
  StartNodes(1, 5);
  ExpectValuesOnEveryVoter();
}

TEST_P(HostTest, RebootstrapIgnoresALongerLogWithACorruptSnapshot) {
  CommitValues(200);
  loop_.RunFor(seconds(1));
  const std::vector<uint64_t> surviving_values = values_;
  CrashNodes(1, 1);
  ASSERT_TRUE(WaitForLeader(seconds(5)));
  CommitValues(1);
  CrashNodes(2, 5);
  SetSnapshotsCorrupt(2, 2, true);
  StartNodes(1, 2);
  loop_.RunFor(seconds(1));
  EXPECT_EQ(cluster_.GetProcess(NodeId{2}).host->SummarizeMembers().at(RaftCluster::kGroup).last,
            LogPosition{});
  values_ = surviving_values;
  cluster_.Rebootstrap(MakeNodes(1, 2), values_.emplace_back(7));
  ExpectValuesOnEveryVoter();
}

TEST_P(HostTest, NewVoterReceivesASnapshotPartThatExceedsAFrame) {
  cluster_.GetProcess(NodeId{1}).state_machine.set_snapshot_padding(kMaxFramePayloadBytes + 1);
  CommitValues(200);
  loop_.RunFor(seconds(1));
  cluster_.StartNode(NodeId{6});
  cluster_.SetPlacement(MakeNodes(1, 6));
  ASSERT_TRUE(cluster_.WaitForConvergence(seconds(30)));
  EXPECT_GT(cluster_.GetProcess(NodeId{6}).state_machine.restored_part_count(), 0);
  ExpectValuesOnEveryVoter();
}

TEST_P(HostTest, RefusesACommandThatCannotBeReplicated) {
  EXPECT_EQ(loop_.RunTask(GetLeader().Propose(Bytes(kMaxCommandBytes + 1))).code(),
            ErrorCode::kInvalidArgument);
  ExpectValuesOnEveryVoter();
}

TEST_P(HostTest, RebootstrapInsertsItsCommandBeforeTheUncommittedEntries) {
  constexpr uint64_t kMarker = 7;
  constexpr uint64_t kUncommittedValue = 8;
  loop_.RunFor(seconds(1));
  CrashNodes(3, 5);
  EXPECT_FALSE(loop_.RunTask(GetGroup(1).Propose(Encode(kUncommittedValue))).ok());
  CrashNodes(1, 2);
  StartNodes(1, 2);
  cluster_.Rebootstrap(MakeNodes(1, 2), kMarker);
  values_.insert(values_.end(), {kMarker, kUncommittedValue});
  ExpectValuesOnEveryVoter();
}

TEST_P(HostTest, ReturningMajorityAdoptsTheRebootstrappedLog) {
  loop_.RunFor(seconds(1));
  const std::vector<uint64_t> surviving_values = values_;
  CrashNodes(4, 5);
  CommitValues(300);
  CrashNodes(1, 3);
  StartNodes(4, 5);
  values_ = surviving_values;
  cluster_.Rebootstrap(MakeNodes(4, 5), values_.emplace_back(7));
  ExpectValuesOnEveryVoter();

  StartNodes(1, 3);
  cluster_.SetPlacement(MakeNodes(1, 5));
  ExpectValuesOnEveryVoter();
}

TEST_P(HostTest, RebootstrapNeedsTheMostUpToDateLogOfItsVoters) {
  CrashNodes(4, 4);
  CommitValues(1);
  loop_.RunFor(seconds(1));
  CrashNodes(1, 3);
  StartNodes(4, 4);
  cluster_.Rebootstrap(MakeNodes(4, 5), 7);
  EXPECT_FALSE(WaitForLeader(seconds(10)));
  cluster_.Rebootstrap({NodeId{5}, NodeId{4}}, values_.emplace_back(8));
  ExpectValuesOnEveryVoter();
}

// The domains are {1, 4}, {2, 5} and {3}.
class ThreeDomainTest : public HostFixture {
 protected:
  ThreeDomainTest() : HostFixture(/*domain_count=*/3) {}
};

TEST_F(ThreeDomainTest, RecoveryNeedsEveryVoterButToleratesOneEmptyDomain) {
  CrashNodes(1, 5);
  cluster_.GetDisk(NodeId{1}) = cluster_.GetDisk(NodeId{4}) = {};
  StartNodes(1, 4);
  EXPECT_FALSE(WaitForLeader(seconds(10)));
  StartNodes(5, 5);
  ExpectValuesOnEveryVoter();
}

TEST_F(ThreeDomainTest, RolledBackDomainHidesNoCommittedEntry) {
  const SimulatedRaftDisk old_disk = cluster_.GetDisk(NodeId{1});
  for (const uint64_t node : {2, 5}) CrashNodes(node, node);
  CommitValues(5);
  for (const uint64_t node : {1, 3, 4}) CrashNodes(node, node);
  cluster_.GetDisk(NodeId{1}) = cluster_.GetDisk(NodeId{4}) = old_disk;
  for (const uint64_t node : {1, 2, 4, 5}) StartNodes(node, node);
  EXPECT_FALSE(WaitForLeader(seconds(10)));
  StartNodes(3, 3);
  ExpectValuesOnEveryVoter();
}

// The domains are {1, 3, 5} and {2, 4}.
class TwoDomainTest : public HostFixture {
 protected:
  TwoDomainTest() : HostFixture(/*domain_count=*/2) {}
};

TEST_F(TwoDomainTest, MajorityWithinOneDomainCommitsNothing) {
  CrashNodes(2, 3);
  CommitValues(1);
  StartNodes(3, 3);
  loop_.RunFor(seconds(1));
  CrashNodes(4, 4);
  EXPECT_EQ(loop_.RunTask(GetGroup(1).Propose(Encode(1U))).code(), ErrorCode::kOutcomeUnknown);
}

TEST_P(HostTest, CommitWaitsWhileTheDisksAreFull) {
  SetWriteError(1, 5, ErrorCode::kBackpressure);
  auto proposal = GetGroup(1).Propose(Encode(values_.emplace_back(1)));
  const TimePoint deadline = loop_.MakeDeadline(seconds(5));
  EXPECT_FALSE(loop_.RunTask(RunWithDeadline(loop_, std::move(proposal), deadline)));
  SetWriteError(1, 5, ErrorCode::kOk);
  ExpectValuesOnEveryVoter();
  EXPECT_EQ(failure_count_, 0);
}

TEST(FailoverTest, MajoritySurvivesAMinorityThatRestartsAndFailsDuringTheElection) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    RaftCluster cluster(seed, {});
    cluster.Bootstrap(MakeNodes(1, 5));
    cluster.loop().RunFor(milliseconds(200));
    for (const NodeId node : MakeNodes(1, 2)) {
      cluster.CrashNode(node);
      cluster.StartNode(node);
    }
    const Group& survivor = *cluster.GetProcess(NodeId{5}).group;
    const Term term = survivor.GetStatus().term;
    ASSERT_TRUE(cluster.loop().RunUntil(
        [&] { return survivor.GetStatus().term > term && survivor.GetStatus().leader; },
        seconds(2)));
    for (const NodeId node : MakeNodes(1, 2)) cluster.CrashNode(node);
    cluster.loop().RunFor(seconds(3));
    ASSERT_TRUE(cluster.FindLeader()) << "seed " << seed;
  }
}

TEST(FailoverTest, FirstElectionSucceedsWithin600SimulatedMilliseconds) {
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    RaftCluster cluster(seed, {});
    cluster.Bootstrap(MakeNodes(1, 5));
    cluster.loop().RunFor(milliseconds(200 + seed));
    const Term term = cluster.GetProcess(NodeId{5}).group->GetStatus().term;
    cluster.CrashNode(NodeId{1});
    if (seed % 2 == 0) cluster.CrashNode(NodeId{2});
    ASSERT_TRUE(cluster.loop().RunUntil([&] { return cluster.FindLeader().has_value(); },
                                        milliseconds(600)));
    EXPECT_EQ(cluster.GetProcess(NodeId{5}).group->GetStatus().term, GetSuccessor(term));
  }
}

}  // namespace
}  // namespace rostrum::raft
