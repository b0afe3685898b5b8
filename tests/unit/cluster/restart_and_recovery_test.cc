// Times in these tests are simulated, with the default failure_timeout of 4 s.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <span>

#include "cluster/recovery_changes.h"
#include "protocol/recovery_plan.h"
#include "unit/cluster/test_maps.h"
#include "unit/cluster/test_space.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

TEST(RestartTest, AFailedShutdownKeepsTheGracePeriodOfAColdStart) {
  TestSpace test(1, 12, 12);
  const NodeId late_node = test.ListNodes(test.GetView(kFirstNode).map().controller.voters).front();
  for (SimulatedHost& host : test.space().hosts()) test.space().CrashNode(host);
  for (const NodeId node : test.ListNodes({late_node}))
    test.space().StartNode(test.space().GetHost(node));
  test.loop().RunFor(5s);
  const ClusterView& view = test.GetView(kFirstNode);
  Rpc& rpc = test.network().GetRpc(kFirstNode, Plane::kData);
  for (const bool is_stopping : {true, false}) {
    const SetStoppingRequest request{is_stopping};
    ASSERT_TRUE(test.loop()
                    .RunTask(rpc.Call(view.FindLeader(kControllerGroup).value(), request,
                                      test.loop().MakeDeadline(1s)))
                    .ok());
  }
  const auto is_dead = [&](const ClusterView& current) { return current.map().IsDead(late_node); };
  EXPECT_FALSE(test.RunUntilAll({kFirstNode}, is_dead, 25s));
  EXPECT_TRUE(test.RunUntilAll({kFirstNode}, is_dead, 15s));
}

TEST(RestartTest, AShardWhoseVotersRestartSlowlyIsNotLost) {
  TestSpace test(1, {.node_count = 15, .rack_count = 15, .min_compaction_bytes = 1});
  const std::vector<NodeId> voters = test.GetView(kFirstNode).map().shards[0].voters;
  for (const NodeId voter : voters) {
    SimulatedHost& host = test.space().GetHost(voter);
    test.space().CrashNode(host);
    test.space().StartNode(host);
    host.process->raft_storage->SetConditions({.min_latency = 8s, .max_latency = 8s});
  }
  EXPECT_FALSE(test.RunUntilAll(
      {kFirstNode},
      [](const ClusterView& view) { return view.map().shards[0].has_failed_recovery; }, 30s));
}

TEST(RecoveryTest, ANodeThatTheRecoveredMapLacksRepeatsNoIncarnation) {
  ClusterMap map = CreateTestMap(3, 3);
  RebootstrapController(map, RecoveryGeneration{1}, kFirstNode);
  const NodeContact contact = DescribeNodes(4, 3).back().contact;
  ASSERT_TRUE(JoinNode(map, {contact}).ok());
  EXPECT_EQ(map.nodes.at(contact.GetId()).incarnation, map.nodes.at(kFirstNode).incarnation);
}

TEST(RecoveryTest, AMajorityThatWasOnlyCutOffJoinsTheRecoveredSpace) {
  TestSpace test(1, 5, 5);
  const std::vector<NodeId> survivors = {kFirstNode, MakeNodeId("n1")};
  test.network().PartitionNodes(survivors, test.ListNodes(survivors));
  test.loop().RunFor(10s);
  ASSERT_TRUE(test.CallNode(kFirstNode, session::RecoverRequest{RecoveryGeneration{1}, 120s}).ok());
  test.loop().RunFor(60s);
  test.network().HealPartitions();
  EXPECT_TRUE(test.RunUntilHealthy(30s));
}

// An expected failure. See journal/undetectable-rollbacks-and-majorities.md.
TEST(RecoveryTest, AMajorityThatIsCutOffStopsServingAfterARecovery) {
  TestSpace test(1, 5, 5);
  const std::vector<NodeId> survivors = {kFirstNode, MakeNodeId("n1")};
  test.network().PartitionNodes(survivors, test.ListNodes(survivors));
  test.loop().RunFor(10s);
  ASSERT_TRUE(test.CallNode(kFirstNode, session::RecoverRequest{RecoveryGeneration{1}, 120s}).ok());
  SimulatedSession session(test.loop(), test.space().GetHost(test.ListNodes(survivors).front()));
  ASSERT_TRUE(test.loop().RunTask(session.SendHello()).ok());
  const session::StatRequest request{.name = "a", .timeout = 10s};
  const auto reply = test.loop().RunTask(session.Call(request, request.timeout));
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(reply.code(), ErrorCode::kNotFound), "kNotFound");
}

TEST(RecoveryTest, FinishesAlthoughItsCoordinatorCannotReachOneNode) {
  TestSpace test(1, {.node_count = 12, .rack_count = 12, .settings = {.shard_count = 1}});
  const ClusterMap map = test.GetView(kFirstNode).map();
  std::vector<NodeId> voters = map.shards[0].voters;
  for (const NodeId voter : std::span(voters).first(3))
    test.space().CrashNode(test.space().GetHost(voter));
  voters.insert(voters.end(), map.controller.voters.begin(), map.controller.voters.end());
  const std::vector<NodeId> others = test.ListNodes(voters);
  test.network().PartitionNodes({others[0]}, {others[1]});
  test.loop().RunFor(10s);
  EXPECT_TRUE(test.CallNode(others[0], session::RecoverRequest{RecoveryGeneration{1}, 120s}).ok());
}

TEST(RecoveryTest, FailsSoonAfterTheBootstrapVoterOfTheControllerHas) {
  TestSpace test(1, 12, 12);
  const std::vector<NodeId> voters = test.GetView(kFirstNode).map().controller.voters;
  for (const NodeId voter : std::span(voters).subspan(1))
    test.space().CrashNode(test.space().GetHost(voter));
  SimulatedHost& bootstrap_voter = test.space().GetHost(voters.front());
  bootstrap_voter.process->raft_storage->SetConditions({.min_latency = 5s, .max_latency = 5s});
  test.loop().StartTimer(test.loop().MakeDeadline(3s),
                         [&] { test.space().CrashNode(bootstrap_voter); });
  const auto reply = test.CallNode(test.ListNodes(voters).front(),
                                   session::RecoverRequest{RecoveryGeneration{1}, 60s});
  EXPECT_THAT(reply.status().message(), testing::HasSubstr("failed while it bootstrapped"));
}

}  // namespace
}  // namespace rostrum
