// Times in these tests are simulated, with the default failure_timeout of 4 s.
#include <gmock/gmock.h>

#include <list>

#include "base/scope_exit.h"
#include "cluster/placement.h"
#include "support/seeds.h"
#include "unit/cluster/test_space.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

constexpr RaftGroupId kFirstShard{0};

// Stops `node` for `pause_time` of every `period`, as an exhausted CPU quota does.
Task<> ThrottleNode(TestSpace& test, NodeId node, Duration pause_time, Duration period) {
  const ScopeExit resume([&] { test.network().ResumeNode(node); });
  while (true) {
    test.network().PauseNode(node);
    co_await Sleep(test.loop(), pause_time);
    test.network().ResumeNode(node);
    co_await Sleep(test.loop(), period - pause_time);
  }
}

bool LeadsNoGroup(const ClusterView& view, NodeId node) {
  return std::ranges::none_of(view.snapshot().leaders,
                              [&](const auto& entry) { return entry.second == node; });
}

bool HasCondition(const ClusterView& view) { return !view.snapshot().conditions.empty(); }

TEST(NodeConditionTest, AThrottledNodeIsDegradedAndLeadsNothingUntilItRecovers) {
  ForEachSeed(12, [](uint64_t seed) {
    TestSpace test(seed, 8, 4);
    const NodeId slow_node = test.GetView(MakeNodeId("n0")).FindLeader(kFirstShard).value();
    const std::vector<NodeId> others = test.ListNodes({slow_node});
    const auto [pause_time, period] =
        std::array{std::pair(35ms, 41ms), std::pair(90ms, 101ms), std::pair(60ms, 99ms)}[seed % 3];
    TaskGroup throttle;
    throttle.Spawn(ThrottleNode(test, slow_node, pause_time, period));
    const auto is_avoided = [&](const ClusterView& view) {
      return view.IsDegraded(slow_node) && LeadsNoGroup(view, slow_node);
    };
    ASSERT_TRUE(test.RunUntilAll(others, is_avoided, 2s));
    EXPECT_FALSE(test.RunUntilAll(others, std::not_fn(is_avoided), 20s));

    const ClusterView& view = test.GetView(others.front());
    EXPECT_EQ(view.snapshot().conditions.size(), 1);
    EXPECT_GE(view.snapshot().GetCondition(slow_node).stall_percent, 50);
    const auto is_other_domain = [&](NodeId /*node*/, DomainId domain) {
      return domain != view.map().FindNode(view.local_node())->domain;
    };
    ReplicaPlacer placer(test.loop(), view);
    for (int count = 0; count < 100; ++count)
      EXPECT_NE(placer.ChooseTarget(kMiB, is_other_domain), slow_node);
    EXPECT_EQ(placer.ChooseTarget(
                  kMiB, [&](NodeId node, DomainId /*domain*/) { return node == slow_node; }),
              slow_node);

    throttle.CancelAll();
    EXPECT_TRUE(test.RunUntilAll(
        others,
        [&](const ClusterView& other) {
          return !HasCondition(other) && other.FindLeader(kFirstShard) == slow_node;
        },
        15s));
  });
}

// The heartbeat interval is 125 ms, so successive heartbeats have about the same phase.
TEST(NodeConditionTest, AThrottledLeaderYieldsIfItsHeartbeatsMissThePauses) {
  for (const auto& [pause_time, period] : {std::pair(35ms, 41ms), std::pair(100ms, 125ms)}) {
    for (Duration phase{}; phase < period; phase += period / 8) {
      SCOPED_TRACE(fmt::format("period {} ms, phase {} ms", period / 1ms, phase / 1ms));
      TestSpace test(36, 8, 4);
      const NodeId leader = test.GetView(MakeNodeId("n0")).FindLeader(kFirstShard).value();
      test.loop().RunFor(phase);
      TaskGroup throttle;
      throttle.Spawn(ThrottleNode(test, leader, pause_time, period));
      const auto has_yielded = [&](const ClusterView& view) { return LeadsNoGroup(view, leader); };
      EXPECT_TRUE(test.RunUntilAll(test.ListNodes({leader}), has_yielded, 2s));
    }
  }
}

TEST(NodeConditionTest, NoNodeIsDegradedIfAllStallAlike) {
  TestSpace test(1, 8, 4);
  TaskGroup throttles;
  for (const NodeId node : test.ListNodes()) {
    throttles.Spawn(ThrottleNode(test, node, 20ms, 31ms));
    test.loop().RunFor(3ms);
  }
  EXPECT_FALSE(test.RunUntilAll({MakeNodeId("n0")}, HasCondition, 60s));
}

TEST(NodeConditionTest, ANodeRecoversOnceAllStallAlike) {
  TestSpace test(1, 8, 4);
  const NodeId slow_node = MakeNodeId("n1");
  const auto is_degraded = [&](const ClusterView& view) { return view.IsDegraded(slow_node); };
  TaskGroup throttles;
  throttles.Spawn(ThrottleNode(test, slow_node, 90ms, 101ms));
  ASSERT_TRUE(test.RunUntilAll(test.ListNodes(), is_degraded, 5s));
  throttles.CancelAll();
  for (const NodeId node : test.ListNodes()) {
    throttles.Spawn(ThrottleNode(test, node, 20ms, 51ms));
    test.loop().RunFor(3ms);
  }
  EXPECT_TRUE(test.RunUntilAll(test.ListNodes(), std::not_fn(is_degraded), 20s));
}

TEST(NodeConditionTest, SinglePausesChangeNoCondition) {
  TestSpace test(1, 8, 4);
  const NodeId leader = test.GetView(MakeNodeId("n0")).FindLeader(kFirstShard).value();
  for (const Duration pause_time : {30ms, 200ms, 700ms, 2000ms}) {
    test.network().PauseNode(leader);
    test.loop().RunFor(pause_time);
    test.network().ResumeNode(leader);
    EXPECT_FALSE(test.RunUntilAll({leader}, HasCondition, 3s));
  }
}

TEST(NodeConditionTest, ALeaderBehindADelayingLinkYields) {
  ForEachSeed(5, [](uint64_t seed) {
    TestSpace test(seed, 12, 4);
    const NodeId leader = test.GetView(MakeNodeId("n0")).FindLeader(kFirstShard).value();
    const std::vector<NodeId> others = test.ListNodes({leader});
    for (const NodeId node : others) test.network().SetLinkDelay(node, leader, 160ms);
    const auto has_yielded = [&](const ClusterView& view) {
      return view.snapshot().GetCondition(leader).is_congested && LeadsNoGroup(view, leader);
    };
    ASSERT_TRUE(test.RunUntilAll(others, has_yielded, 2s));
    EXPECT_FALSE(test.RunUntilAll(others, std::not_fn(has_yielded), 30s));
    EXPECT_EQ(test.GetView(others.front()).snapshot().conditions.size(), 1);
    EXPECT_FALSE(test.GetView(others.front()).IsDegraded(leader));
  });
}

class RankPlacementTest : public testing::Test, protected TestSpace {
 protected:
  RankPlacementTest()
      : TestSpace(1, {.node_count = 100, .rack_count = 10, .settings = {.shard_count = 4}}) {}

  void StartRanks(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes)
      ASSERT_TRUE(
          loop().RunTask(sessions_.emplace_back(loop(), space().GetHost(node)).SendHello()).ok());
  }

  const ClusterView& view_ = GetView(MakeNodeId("n0"));
  std::list<SimulatedSession> sessions_;
};

TEST_F(RankPlacementTest, LeadershipsMoveToTheFewNodesWithoutRanks) {
  std::vector<NodeId> voters;
  for (const RaftGroupId group : view_.map().ListRaftGroups())
    std::ranges::copy(view_.map().GetPlacement(group).voters, std::back_inserter(voters));
  std::vector<NodeId> idle_nodes = ListNodes(voters);
  idle_nodes.resize(10);
  idle_nodes.push_back(view_.map().shards[0].voters.back());
  const std::vector<NodeId> first_voters = view_.map().shards[0].voters;
  StartRanks(ListNodes(idle_nodes));
  loop().RunFor(20s);

  std::set<NodeId> leaders;
  for (const auto& [group, leader] : view_.snapshot().leaders) {
    EXPECT_THAT(idle_nodes, testing::Contains(leader));
    leaders.insert(leader);
    std::set<DomainId> domains;
    for (const auto& [voter, incarnation] : view_.map().GetPlacement(group).active_voters)
      domains.insert(view_.map().FindNode(voter)->domain);
    EXPECT_EQ(domains.size(), 5);
  }
  EXPECT_EQ(leaders.size(), 5);
  EXPECT_EQ(view_.map().shards[0].voters, first_voters);
  const ClusterSnapshot settled = view_.snapshot();
  EXPECT_FALSE(RunUntilAll(
      {view_.local_node()}, [&](const ClusterView& view) { return view.snapshot() != settled; },
      100s));
}

TEST_F(RankPlacementTest, NothingMovesIfEveryNodeRunsRanks) {
  const ClusterSnapshot initial = view_.snapshot();
  StartRanks(ListNodes());
  loop().RunFor(40s);
  EXPECT_EQ(view_.map().epoch, initial.map->epoch);
  EXPECT_EQ(view_.snapshot().leaders, initial.leaders);
}

}  // namespace
}  // namespace rostrum
