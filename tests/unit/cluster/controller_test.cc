#include <gmock/gmock.h>

#include "base/checksum.h"
#include "cluster/membership_messages.h"
#include "support/seeds.h"
#include "unit/cluster/test_maps.h"
#include "unit/cluster/test_space.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

// Returns a name that belongs to shard 0.
std::string FindNameInFirstShard(const ClusterMap& map) {
  std::string name = "a";
  while (map.GetShard(name) != RaftGroupId{0}) name += "a";
  return name;
}

TEST(ControllerTest, ConcurrentInitializationsFormOneController) {
  ForEachSeed(20, [](uint64_t seed) {
    SimulatedLoop loop(seed);
    SimulatedSpace space(loop, {});
    const session::InitRequest request{6, 30s};
    std::list<SimulatedSession> sessions;
    std::vector<Task<Result<SpaceStatus>>> calls;
    for (SimulatedHost& host : space.hosts())
      calls.push_back(sessions.emplace_back(loop, host).Call(request, request.timeout));
    std::set<std::string> leaders;
    for (const Result<SpaceStatus>& status : loop.RunTask(RunAll(loop, std::move(calls)))) {
      ASSERT_TRUE(status.ok()) << status.status().message();
      leaders.insert(status->controller.leader);
    }
    EXPECT_EQ(leaders.size(), 1);
  });
}

TEST(ControllerTest, InitializationReplacesAShardVoterThatDies) {
  ForEachSeed(5, [](uint64_t seed) {
    SimulatedLoop loop(seed);
    SimulatedSpace space(loop, {.node_count = 20, .rack_count = 5});
    const session::InitRequest request{19, 30s};
    SimulatedSession session(loop, space.hosts().front());
    const Future<Result<SpaceStatus>> status(loop);
    TaskGroup tasks;
    tasks.Spawn(ResolveFuture(session.Call(request, request.timeout), status));
    const ClusterView& view = space.hosts().front().process->node->view();
    ASSERT_TRUE(loop.RunUntil([&] { return view.map().epoch != Epoch{}; }, 5s));
    space.CrashNode(space.GetHost(view.map().shards[0].voters[seed % 5]));
    ASSERT_TRUE(loop.RunUntil([&] { return status.IsReady(); }, 10s));
    EXPECT_TRUE(status.GetValue().ok()) << status.GetValue().status().message();
  });
}

TEST(ControllerTest, EmptyDisksNeverFormASecondController) {
  TestSpace test(1, 3, 3);
  for (SimulatedHost& host : test.space().hosts()) {
    test.space().CrashNode(host);
    host.raft_disk = {};
  }
  test.loop().RunFor(1s);
  for (SimulatedHost& host : test.space().hosts()) test.space().StartNode(host);
  EXPECT_EQ(test.space().Initialize().code(), ErrorCode::kLost);
}

TEST(ControllerTest, ARejoinReplacesAStaleEndpointThatArrivedWhileTheNodeWasDead) {
  TestSpace test(1, {.node_count = 40, .rack_count = 5, .changes_ports = true});
  const NodeId node = MakeNodeId("n20");
  const std::vector<NodeId> peers = test.ListNodes({node});
  test.network().PauseNode(node);
  test.loop().RunFor(6s);
  DescribeRequest stale_request{node, test.network().GetEndpoint(node)};
  --stale_request.endpoint.port;
  for (const NodeId peer : peers) {
    Rpc& rpc = test.network().GetRpc(peer, Plane::kControl);
    ASSERT_TRUE(test.loop().RunTask(rpc.Call(peer, stale_request, kNoDeadline)).ok());
  }
  test.network().ResumeNode(node);
  ASSERT_TRUE(test.RunUntilHealthy(20s));
  const ProbeRequest probe;
  for (const NodeId peer : peers) {
    Rpc& rpc = test.network().GetRpc(peer, Plane::kControl);
    EXPECT_TRUE(test.loop().RunTask(rpc.Call(node, probe, test.loop().MakeDeadline(1s))).ok());
  }
}

TEST(ControllerTest, ADelayedDuplicateOfAStreamChangeHasNoEffect) {
  TestSpace test(1, 6, 3);
  const NodeId node = MakeNodeId("n1");
  const session::ChangeStreamRequest deletion{{ClientId{1}, 1}, "s", session::StreamDeletion{}, 5s};
  const session::ChangeStreamRequest creation{
      {ClientId{1}, 2}, "s", StreamOptions{.keep_last = 2}, 5s, /*known_change_count=*/1};
  ASSERT_TRUE(test.CallNode(node, deletion).ok());
  ASSERT_TRUE(test.CallNode(node, creation).ok());
  test.network().PauseNode(kFirstNode);
  ASSERT_TRUE(test.CallNode(node, deletion).ok());
  EXPECT_EQ(test.GetView(node).map().GetStream("s").options.keep_last, 2);
}

TEST(ControllerTest, AStreamChangeTakesEffectOnlyIfItsClientKnowsOfTheEarlierOnes) {
  TestSpace test(1, 6, 3);
  const NodeId node = MakeNodeId("n1");
  for (const uint64_t client : {1, 2}) {
    const session::ChangeStreamRequest creation{
        {ClientId{client}, 1}, "s", StreamOptions{.keep_last = 2}, 5s};
    EXPECT_EQ(test.CallNode(node, creation)->retry_change_count, std::nullopt);
  }
  session::ChangeStreamRequest deletion{
      {ClientId{3}, 1}, "s", session::StreamDeletion{}, 5s, /*known_change_count=*/1};
  test.network().PauseNode(kFirstNode);
  EXPECT_EQ(test.CallNode(node, deletion)->retry_change_count, 2);
  test.loop().RunFor(1s);
  EXPECT_EQ(test.GetView(node).map().GetStream("s").options.keep_last, 2);

  deletion.known_change_count = 2;
  EXPECT_EQ(test.CallNode(node, deletion)->retry_change_count, std::nullopt);
  EXPECT_EQ(test.GetView(node).map().GetStream("s").options.keep_last, std::nullopt);
}

TEST(ControllerTest, SurvivesTheSuccessiveDeathsOfAllInitialVoters) {
  ForEachSeed(2, [](uint64_t seed) {
    TestSpace test(seed, 15, 5);
    const std::vector<NodeId> voters = test.GetView(kFirstNode).map().controller.voters;
    const NodeId observer = test.ListNodes(voters).front();
    for (const NodeId voter : voters) {
      test.space().CrashNode(test.space().GetHost(voter), SimulatedNetwork::FailureMode::kSilent);
      test.loop().RunFor(6s);
      const ClusterMap& map = test.GetView(observer).map();
      for (const RaftGroupId group : map.ListRaftGroups()) {
        EXPECT_EQ(map.GetPlacement(group).active_voters.size(), 5);
        EXPECT_FALSE(map.GetPlacement(group).active_voters.contains(voter));
      }
    }
  });
}

TEST(ControllerTest, TwoRemainingRacksSurviveFurtherNodeFailures) {
  ForEachSeed(3, [](uint64_t seed) {
    TestSpace test(seed, 18, 3);
    std::vector<NodeId> failed_nodes = test.ListRack(fmt::format("r{}", seed % 3));
    for (int round = 0; round < 3; ++round) {
      for (const NodeId node : failed_nodes) test.space().CrashNode(test.space().GetHost(node));
      test.loop().RunFor(10s);
      const ClusterMap& map = test.GetView(test.ListNodes(failed_nodes).front()).map();
      for (const RaftGroupId group : map.ListRaftGroups()) {
        EXPECT_EQ(map.GetPlacement(group).active_voters.size(), 5);
        for (const NodeId node : failed_nodes)
          ASSERT_FALSE(map.GetPlacement(group).active_voters.contains(node));
      }
      failed_nodes.push_back(map.controller.voters.front());
    }
    for (const NodeId node : failed_nodes) test.space().StartNode(test.space().GetHost(node));
    EXPECT_TRUE(test.space().Initialize().ok());
  });
}

TEST(ControllerTest, AShardWhoseMajorityReturnsWithEmptyDisksIsLost) {
  TestSpace test(1, 20, 5);
  const ClusterMap map = test.GetView(kFirstNode).map();
  for (size_t index = 0; index < 4; ++index) {
    SimulatedHost& host = test.space().GetHost(map.shards[0].voters[index]);
    test.space().CrashNode(host);
    host.raft_disk = {};
    test.space().StartNode(host);
  }
  SimulatedSession session(test.loop(), test.space().GetHost(kFirstNode));
  ASSERT_TRUE(test.loop().RunTask(session.SendHello()).ok());
  const session::StatRequest request{.name = FindNameInFirstShard(map), .timeout = 30s};
  EXPECT_EQ(test.loop().RunTask(session.Call(request, request.timeout)).code(), ErrorCode::kLost);
}

TEST(ControllerTest, AColdStartWaitsForAnAbsentNodeBeforeDeclaringItDead) {
  ForEachSeed(3, [](uint64_t seed) {
    TestSpace test(seed, 9, 3);
    ASSERT_TRUE(test.CallNode(kFirstNode, session::ShutdownRequest{.timeout = 10s}).ok());
    test.loop().RunFor(10s);
    const std::vector<NodeId> others = test.ListNodes({kFirstNode});
    for (const NodeId node : others) test.space().StartNode(test.space().GetHost(node));
    ASSERT_TRUE(test.CallNode(others.front(), session::InitRequest{8, 10s}).ok());
    const auto is_dead = [](const ClusterView& view) { return view.map().IsDead(kFirstNode); };
    EXPECT_FALSE(test.RunUntilAll(others, is_dead, 20s));
    EXPECT_TRUE(test.RunUntilAll(others, is_dead, 20s));
  });
}

TEST(ControllerTest, NoBytesMoveWhileTheLastNodeOfAColdStartReadsASlowDisk) {
  ForEachSeed(10, [](uint64_t seed) {
    TestSpace test(seed, 6, 3);
    SimulatedHost& slow_host = test.space().GetHost(kFirstNode);
    SimulatedSession session(test.loop(), slow_host);
    ASSERT_TRUE(test.loop().RunTask(session.SendHello()).ok());
    const Bytes data(100);
    for (uint64_t index = 0; index < 16; ++index) {
      const PutId id{ClientId{index}, static_cast<uint64_t>(test.loop().GetWallTime().count())};
      const session::PutInlineRequest put{
          {id, fmt::format("a/{}", index), data.size()}, data, ComputeChecksum(data), 5s};
      ASSERT_TRUE(test.loop().RunTask(session.Call(put, put.timeout)).ok());
    }
    ASSERT_TRUE(test.CallNode(kFirstNode, session::ShutdownRequest{.timeout = 10s}).ok());
    test.loop().RunFor(1s);
    for (const NodeId node : test.ListNodes({kFirstNode}))
      test.space().StartNode(test.space().GetHost(node));
    test.loop().RunFor(5s);
    slow_host.object_disk.conditions.max_delay = 2s;
    test.space().StartNode(slow_host);
    test.loop().RunFor(60s);

    const SpaceStatus status = *test.CallNode(kFirstNode, session::StatusRequest{5s});
    EXPECT_EQ(status.streams.at("a").live.version_count, 16);
    EXPECT_THAT(status.problems, ::testing::IsEmpty());
    for (const NodeStatus& node : status.nodes)
      EXPECT_EQ(node.usage.received_bytes, 0) << node.entry.contact.name;
  });
}

TEST(ControllerTest, TheSpaceResumesIfTheCoordinatorOfAShutdownFails) {
  TestSpace test(1, 9, 3);
  const NodeId coordinator = MakeNodeId("n1");
  SimulatedSession session(test.loop(), test.space().GetHost(coordinator));
  TaskGroup tasks;
  tasks.Spawn(ResolveFuture(session.Call(session::ShutdownRequest{.timeout = 60s}, 60s),
                            Future<Result<ShutdownReport>>(test.loop())));
  ASSERT_TRUE(test.RunUntilAll(
      {kFirstNode},
      [](const ClusterView& view) { return view.map().phase == SpacePhase::kStopping; }, 1s));
  test.space().CrashNode(test.space().GetHost(coordinator));
  EXPECT_TRUE(test.RunUntilAll(
      {kFirstNode},
      [](const ClusterView& view) { return view.map().phase != SpacePhase::kStopping; }, 15s));
  EXPECT_TRUE(test.RunUntilAll(
      {kFirstNode}, [&](const ClusterView& view) { return view.map().IsDead(coordinator); }, 40s));
}

}  // namespace
}  // namespace rostrum
