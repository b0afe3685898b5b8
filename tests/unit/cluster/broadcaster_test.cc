#include "cluster/broadcaster.h"

#include <gmock/gmock.h>

#include "cluster/membership_messages.h"
#include "node/admin/shutdown_participant.h"
#include "unit/cluster/test_space.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

constexpr NodeId kRoot = MakeNodeId("n0");

TEST(BroadcasterTest, ReachesEveryRunningNodeAlthoughMostRelayCandidatesAreSilent) {
  TestSpace test(1, 150, 5);
  const ClusterMap map = test.GetView(kRoot).map();
  std::vector<BroadcastTarget> targets;
  for (const NodeId node : test.ListNodes()) {
    if (targets.size() % 50 != 0) test.network().IsolateNode(node);
    targets.push_back({.node = node, .payload = Encode(ProbeRequest())});
  }
  Rpc& rpc = test.network().GetRpc(kRoot, Plane::kData);
  const auto replies = test.loop().RunTask(Broadcast<ProbeRequest>(rpc, targets, {2s}));
  for (size_t index = 0; index < targets.size(); ++index) {
    ASSERT_EQ(replies[index].ok(), index % 50 == 0) << index;
    if (!replies[index].ok()) continue;
    EXPECT_EQ(*replies[index], map.nodes.at(*targets[index].node).process);
  }
}

TEST(ShutdownTest, EveryNodeOfALargeSpaceConfirmsThroughItsRelay) {
  TestSpace test(1, 150, 5);
  const auto report = test.CallNode(kRoot, session::ShutdownRequest{.timeout = 10s});
  EXPECT_EQ(report->stopped_names.size(), 150);
  EXPECT_THAT(report->unconfirmed_nodes, ::testing::IsEmpty());
}

TEST(ShutdownTest, ADelayedStopRequestDoesNotStopARestartedNode) {
  TestSpace test(1, 6, 3);
  SimulatedHost& host = test.space().GetHost(MakeNodeId("n1"));
  const StopProcessRequest request{test.GetView(kRoot).map().nodes.at(host.id).process};
  test.space().CrashNode(host);
  test.space().StartNode(host);
  ASSERT_TRUE(test.RunUntilHealthy(20s));
  Rpc& rpc = test.network().GetRpc(kRoot, Plane::kData);
  EXPECT_EQ(test.loop().RunTask(rpc.Call(host.id, request, kNoDeadline)).code(),
            ErrorCode::kNotFound);
  test.loop().RunFor(5s);
  EXPECT_NE(host.process, nullptr);
}

}  // namespace
}  // namespace rostrum
