// Times in these tests are simulated, with the default failure_timeout of 4 s.
#include <gmock/gmock.h>

#include <list>
#include <span>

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
  const GroupId shard_ = view_.map().GetShard("a");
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

// A space in which every node waits for a leader that is paused, as an overloaded one seems.
TEST(PeerProberTest, TheLoadOnTheVotersOfALeaderlessShardIsBounded) {
  constexpr uint32_t kNodeCount = 320;
  TestSpace test(1, kNodeCount, 10);
  const ClusterView& view = test.GetView(MakeNodeId("n0"));
  const GroupId shard = view.map().GetShard("a");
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
