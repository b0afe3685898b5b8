// A voter or learner that cannot store its log is named by the status and replaced.
#include <gmock/gmock.h>

#include <algorithm>

#include "unit/cluster/test_space.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;
using ::testing::AllOf;
using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

constexpr RaftGroupId kFaultyShard{0};

class VoterFaultTest : public testing::Test {
 protected:
  const ClusterMap& GetMap() { return test_.GetView(leader_).map(); }
  SpaceStatus GetStatus() {
    const NodeId follower = GetMap().GetPlacement(kFaultyShard).voters.back();
    return *test_.CallNode(follower, session::StatusRequest{5s});
  }
  std::string QuoteName(NodeId node) { return '"' + GetMap().GetNodeName(node) + '"'; }

  void SetConditions(NodeId node, const StorageConditions& conditions) {
    test_.space().GetHost(node).process->raft_storage->SetConditions(conditions);
  }

  // Crashes a follower, and returns the node that the controller chooses in its place.
  NodeId CrashVoter() {
    const std::vector<NodeId> voters = GetMap().GetPlacement(kFaultyShard).voters;
    test_.space().CrashNode(test_.space().GetHost(voters.back()));
    EXPECT_TRUE(test_.loop().RunUntil([&] { return GetMap().IsDead(voters.back()); }, 10s));
    return *std::ranges::find_if(GetMap().GetPlacement(kFaultyShard).voters, [&](NodeId node) {
      return std::ranges::count(voters, node) == 0;
    });
  }

  void ExpectReplaced(NodeId node, const std::string& cause) {
    test_.loop().RunFor(30s);
    ASSERT_NE(test_.space().GetHost(node).process, nullptr);
    EXPECT_FALSE(GetMap().GetPlacement(kFaultyShard).active_voters.contains(node));
    const SpaceStatus status = GetStatus();
    EXPECT_THAT(status.problems, Contains(AllOf(HasSubstr(QuoteName(node)), HasSubstr(cause))));
    EXPECT_EQ(status.survivable_failures, 1);
    for (const auto& [voter, incarnation] : GetMap().GetPlacement(kFaultyShard).active_voters) {
      EXPECT_FALSE(GetMap().IsDead(voter));
    }
  }

  TestSpace test_{1, 30, 3};
  const NodeId leader_ =
      test_.GetView(MakeNodeId("n0")).map().GetPlacement(kFaultyShard).voters.front();
};

class LearnerFaultTest : public VoterFaultTest,
                         public testing::WithParamInterface<StorageConditions> {};

TEST_P(LearnerFaultTest, LearnerThatCannotWriteIsReplacedAndKeepsRunning) {
  const NodeId learner = CrashVoter();
  SetConditions(learner, GetParam());
  ExpectReplaced(learner, "cannot vote");

  SetConditions(learner, {});
  test_.loop().RunFor(5s);
  EXPECT_THAT(GetMap().nodes.at(learner).voter_fault, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(FullFailingOrHungDisk, LearnerFaultTest,
                         testing::Values(StorageConditions{.write_error = ErrorCode::kBackpressure},
                                         StorageConditions{.write_error = ErrorCode::kIoError},
                                         StorageConditions{.is_hung = true}));

TEST_F(VoterFaultTest, LearnerThatTheLeaderCannotReachIsReplaced) {
  const NodeId learner = CrashVoter();
  test_.network().BlockLink(leader_, learner);
  ExpectReplaced(learner, "did not catch up");
}

TEST_F(VoterFaultTest, IdleVoterWhoseReadsFailIsReplaced) {
  const NodeId voter = GetMap().GetPlacement(kFaultyShard).voters.back();
  SetConditions(voter, {.read_error = ErrorCode::kIoError});
  ExpectReplaced(voter, "injected read error");
}

TEST_F(VoterFaultTest, StatusStatesWhatTheSpaceSurvivesNow) {
  const std::string& leader_rack = test_.space().GetHost(leader_).contact.rack;
  const std::vector<NodeId> rack = test_.ListRack(leader_rack == "r0" ? "r1" : "r0");
  for (const NodeId node : rack) test_.space().CrashNode(test_.space().GetHost(node));
  test_.loop().RunFor(20s);
  EXPECT_EQ(GetStatus().survivable_failures, 0);
  EXPECT_THAT(GetStatus().problems, Contains(HasSubstr("can stop 3 of 3 consensus groups")));

  test_.space().StartNode(test_.space().GetHost(rack.front()));
  test_.loop().RunFor(5s);
  EXPECT_EQ(GetStatus().survivable_failures, 1);
}

}  // namespace
}  // namespace rostrum
