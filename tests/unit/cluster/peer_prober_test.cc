// Times in these tests are simulated, with the default failure_timeout of 4 s.
#include <gmock/gmock.h>

#include <list>
#include <span>

#include "cluster/overload_detector.h"
#include "cluster/peer_probe_messages.h"
#include "cluster/peer_watcher.h"
#include "support/seeds.h"
#include "unit/cluster/test_space.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

// A space in which a node that is no voter of a name's shard looks that name up.
class LookupSpace : public TestSpace {
 public:
  explicit LookupSpace(uint64_t seed) : TestSpace(seed, 20, 5) {
    EXPECT_TRUE(loop().RunTask(session_.SendHello()).ok());
  }

  NodeId leader() const { return leader_; }
  NodeId caller() const { return caller_; }

  Future<Result<session::StatRequest::Reply>> StartLookup() {
    Future<Result<session::StatRequest::Reply>> reply(loop());
    const session::StatRequest request{.name = "a", .timeout = 10s};
    tasks_.Spawn(ResolveFuture(session_.Call(request, request.timeout), reply));
    return reply;
  }

 private:
  const ClusterView& view_ = GetView(MakeNodeId("n0"));
  const RaftGroupId shard_ = view_.map().GetShard("a");
  const NodeId leader_ = view_.FindLeader(shard_).value();
  const NodeId caller_ = ListNodes(view_.map().GetPlacement(shard_).voters).front();
  SimulatedSession session_{loop(), space().GetHost(caller_)};
  TaskGroup tasks_;
};

TEST(PeerProberTest, AWaitingCallReplacesASilentLeaderButDoesNotHastenItsDeath) {
  ForEachSeed(10, [](uint64_t seed) {
    LookupSpace test(seed);
    test.network().PauseNode(test.leader());
    const auto reply = test.StartLookup();
    test.loop().RunFor(120ms);
    ASSERT_TRUE(reply.IsReady());
    EXPECT_EQ(reply.GetValue().code(), ErrorCode::kNotFound);

    const auto is_dead = [&](const ClusterView& view) { return view.map().IsDead(test.leader()); };
    EXPECT_FALSE(test.RunUntilAll({test.caller()}, is_dead, 3700ms));
    EXPECT_TRUE(test.RunUntilAll({test.caller()}, is_dead, 500ms));
  });
}

TEST(PeerProberTest, AWitnessClearsAPeerBehindOneBrokenPath) {
  ForEachSeed(5, [](uint64_t seed) {
    LookupSpace test(seed);
    test.network().PartitionNodes({test.caller()}, {test.leader()});
    test.StartLookup();
    EXPECT_THAT(test.RecordSuspects(test.caller(), 3s), IsEmpty());
  });
}

TEST(PeerProberTest, ALateReplyLengthensTheTimeoutUntilItDecays) {
  LookupSpace test(1);
  const auto pause_leader = [&] {
    const NodeId leader = test.GetView(test.caller())
                              .FindLeader(test.GetView(test.caller()).map().GetShard("a"))
                              .value();
    test.network().PauseNode(leader);
    test.StartLookup();
    std::set<NodeId> suspects = test.RecordSuspects(test.caller(), 100ms);
    test.network().ResumeNode(leader);
    test.loop().RunFor(2s);
    return suspects;
  };
  EXPECT_THAT(pause_leader(), ElementsAre(test.leader()));
  EXPECT_THAT(pause_leader(), IsEmpty());
  test.loop().RunFor(70s);
  EXPECT_EQ(pause_leader().size(), 1);
}

// Returns how long a watcher takes to suspect a silent node, while one other node after another is
// falsely suspected.
Duration MeasureDetectionTime(TestSpace& test, std::span<const NodeId> nodes,
                              size_t false_suspicion_count) {
  const NodeId watcher = nodes[0];
  const NodeId victim = nodes[1];
  const auto run_until_suspect = [&](NodeId node) {
    return test.RunUntilAll(
        {watcher}, [&](const ClusterView& view) { return !view.IsResponsive(node); }, 5s);
  };
  for (const NodeId node : nodes.subspan(2, false_suspicion_count)) {
    test.network().PauseNode(node);
    EXPECT_TRUE(run_until_suspect(node));
    test.network().ResumeNode(node);
    test.loop().RunFor(100ms);
    EXPECT_TRUE(test.GetView(watcher).IsResponsive(node));
  }
  test.network().PauseNode(victim);
  const TimePoint start_time = test.loop().GetTime();
  TaskGroup watch;
  PeerWatcher peer_watcher(test.network().GetRpc(watcher, Plane::kData),
                           test.GetView(watcher).settings());
  watch.Spawn(peer_watcher.WatchPeer(victim));
  EXPECT_TRUE(run_until_suspect(victim));
  watch.CancelAll();
  return test.loop().GetTime() - start_time;
}

std::vector<NodeId> ListNonVoters(TestSpace& test) {
  const ClusterMap& map = test.GetView(MakeNodeId("n0")).map();
  std::vector<NodeId> voters;
  for (const RaftGroupId group : map.ListRaftGroups())
    std::ranges::copy(map.GetPlacement(group).voters, std::back_inserter(voters));
  return test.ListNodes(voters);
}

// Messages reach the peer after 100 ms, as through a full queue.
TEST(PeerProberTest, APeerThatReceivesTransfersIsSuspectOnlyOnceItStops) {
  ForEachSeed(5, [](uint64_t seed) {
    TestSpace test(seed, 40, 5);
    const std::vector<NodeId> nodes = ListNonVoters(test);
    const NodeId watcher = nodes[0];
    const NodeId peer = nodes[1];
    for (const NodeId node : test.ListNodes({peer})) test.network().SetLinkDelay(node, peer, 100ms);
    TaskGroup watch;
    PeerWatcher peer_watcher(test.network().GetRpc(watcher, Plane::kData),
                             test.GetView(watcher).settings());
    watch.Spawn(peer_watcher.WatchPeer(peer));
    for (int interval_index = 0; interval_index < 4; ++interval_index) {
      ASSERT_THAT(test.RecordSuspects(watcher, 20ms), IsEmpty());
      test.network().GetRpc(peer, Plane::kData).Send(peer, InboundTransferNotice{});
    }
    test.loop().RunFor(1ms);
    test.network().PauseNode(peer);
    EXPECT_THAT(test.RecordSuspects(watcher, 100ms), ElementsAre(peer));
  });
}

TEST(PeerProberTest, FalseSuspicionsElsewhereDoNotDelayDetectionAmongAThousandNodes) {
  TestSpace test(1, 1000, 25);
  const std::vector<NodeId> nodes = ListNonVoters(test);
  const Duration undisturbed_time = MeasureDetectionTime(test, nodes, 0);
  const Duration disturbed_time = MeasureDetectionTime(test, std::span(nodes).subspan(100), 5);
  RecordProperty("undisturbed_microseconds", static_cast<int>(undisturbed_time / 1us));
  RecordProperty("disturbed_microseconds", static_cast<int>(disturbed_time / 1us));
  EXPECT_LT(undisturbed_time, 60ms);
  EXPECT_LT(disturbed_time, undisturbed_time + 2ms);
}

TEST(PeerProberTest, FalseSuspicionsOfAFiftiethOfTheNodesSlowDetection) {
  TestSpace test(1, 150, 10);
  EXPECT_GT(MeasureDetectionTime(test, ListNonVoters(test), 3), 250ms);
  EXPECT_TRUE(test.GetView(MakeNodeId("n0")).snapshot().is_overloaded);
}

TEST(OverloadDetectorTest, OneNodeOrOneBurstIsNoOverload) {
  OverloadDetector detector{SpaceSettings()};
  TimePoint now;
  for (int count = 0; count < 100; ++count, now += 500ms)
    detector.RecordFalseSuspicion(NodeId{1}, 1000, now);
  for (uint64_t node = 100; node < 300; ++node)
    detector.RecordFalseSuspicion(NodeId{node}, 1000, now);
  detector.RecordFalseSuspicion(NodeId{2}, 1000, now + 1s);
  EXPECT_FALSE(detector.IsOverloaded(now + 1s));
  for (uint64_t node = 300; node < 310; ++node)
    detector.RecordFalseSuspicion(NodeId{node}, 1000, now + 2s);
  EXPECT_TRUE(detector.IsOverloaded(now + 2s));
}

// A space in which every node waits for a leader that is paused, as an overloaded one seems.
TEST(PeerProberTest, TheLoadOnTheVotersOfALeaderlessShardIsBounded) {
  constexpr uint32_t kNodeCount = 320;
  TestSpace test(1, kNodeCount, 10);
  const ClusterView& view = test.GetView(MakeNodeId("n0"));
  const RaftGroupId shard = view.map().GetShard("a");
  const std::vector<NodeId> voters = view.map().GetPlacement(shard).voters;
  ASSERT_EQ(view.FindLeader(shard), voters.front());
  std::list<SimulatedSession> sessions;
  for (const NodeId node : test.ListNodes(voters)) {
    SimulatedSession& session = sessions.emplace_back(test.loop(), test.space().GetHost(node));
    ASSERT_TRUE(test.loop().RunTask(session.SendHello()).ok());
  }
  for (const NodeId voter : std::span(voters).first(3)) test.network().PauseNode(voter);
  const uint64_t leader_message_count = test.network().GetMessageCount(voters.front());
  const uint64_t follower_message_count = test.network().GetMessageCount(voters.back());

  TaskGroup lookups;
  const session::StatRequest request{.name = "a", .timeout = 10s};
  for (SimulatedSession& session : sessions) {
    lookups.Spawn(ResolveFuture(session.Call(request, request.timeout),
                                Future<Result<session::StatRequest::Reply>>(test.loop())));
  }
  test.loop().RunFor(400ms);
  EXPECT_LT(test.network().GetMessageCount(voters.front()) - leader_message_count, 2 * kNodeCount);
  test.loop().RunFor(500ms);
  EXPECT_LT(test.network().GetMessageCount(voters.back()) - follower_message_count, 4 * kNodeCount);
}

}  // namespace
}  // namespace rostrum
