#include "cluster/leader_client.h"

#include <gtest/gtest.h>

#include <list>

#include "cluster/controller_messages.h"
#include "cluster/request_forwarder.h"
#include "protocol/directory_messages.h"
#include "support/simulated_network.h"
#include "unit/cluster/test_maps.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

constexpr RaftGroupId kShard{0};

class LeaderClientTest : public ::testing::Test {
 protected:
  LeaderClientTest() {
    auto map = std::make_shared<ClusterMap>(CreateTestMap(3, 3));
    voters_ = map->shards[0].voters;
    leader_ = voters_[0];
    for (const NodeId voter : voters_) {
      map->shards[0].active_voters[voter] = Incarnation{1};
      handlers_.emplace_back(network_.GetRpc(voter, Plane::kConsensus).dispatcher())
          .Register<LookupRequest>(
              [this, voter](LookupRequest /*request*/) { return HandleRequest(voter); });
    }
    snapshot_ = {.map = map, .leaders = {{kShard, leader_}}};
  }

  Task<Result<VersionRecord>> HandleRequest(NodeId voter) {
    ++request_count_;
    if (voter != leader_) co_return Status(ErrorCode::kNotLeader, "");
    co_await Sleep(loop_, reply_delay_);
    co_return VersionRecord{};
  }

  ErrorCode CallShard() {
    view_.Update(snapshot_);
    const TimePoint start_time = loop_.GetTime();
    const ErrorCode code = loop_
                               .RunTask(client_.Call(kShard, LookupRequest{.wait_time = wait_time_},
                                                     start_time + 60s, &had_unknown_outcome_))
                               .code();
    call_duration_ = loop_.GetTime() - start_time;
    return code;
  }

  SimulatedLoop loop_;
  SimulatedNetwork network_{loop_};
  Rpc& rpc_ = network_.GetRpc(MakeNodeId("caller"), Plane::kData);
  ClusterView view_{loop_, rpc_.local_node(), {}};
  LeaderClient client_{rpc_, view_};
  ClusterSnapshot snapshot_;
  std::vector<NodeId> voters_;
  NodeId leader_{};
  Duration wait_time_{};
  Duration reply_delay_{};
  Duration call_duration_{};
  int request_count_ = 0;
  bool had_unknown_outcome_ = false;
  std::list<RpcHandlers> handlers_;
};

TEST_F(LeaderClientTest, SendsOneRequestToAKnownLeader) {
  EXPECT_EQ(CallShard(), ErrorCode::kOk);
  EXPECT_EQ(request_count_, 1);
  EXPECT_FALSE(had_unknown_outcome_);
}

TEST_F(LeaderClientTest, FindsALeaderThatWasNotAnnounced) {
  leader_ = voters_[2];
  EXPECT_EQ(CallShard(), ErrorCode::kOk);
  EXPECT_LT(call_duration_, 5ms);
}

TEST_F(LeaderClientTest, ResendsAsSoonAsAnotherLeaderIsAnnounced) {
  network_.PauseNode(leader_);
  loop_.StartTimer(loop_.MakeDeadline(300ms), [this] {
    snapshot_.leaders[kShard] = leader_ = voters_[1];
    view_.Update(snapshot_);
  });
  EXPECT_EQ(CallShard(), ErrorCode::kOk);
  EXPECT_LT(call_duration_, 305ms);
  EXPECT_TRUE(had_unknown_outcome_);
}

TEST_F(LeaderClientTest, ResendsAfterALostReply) {
  network_.BlockLink(leader_, rpc_.local_node());
  loop_.StartTimer(loop_.MakeDeadline(10ms), [this] { network_.HealPartitions(); });
  EXPECT_EQ(CallShard(), ErrorCode::kOk);
  EXPECT_LT(call_duration_, 1s);
}

TEST_F(LeaderClientTest, RemembersTheOnlyFollowerThatReachesTheLeader) {
  const RequestForwarder cut_forwarder(network_.GetRpc(voters_[1], Plane::kConsensus));
  const RequestForwarder forwarder(network_.GetRpc(voters_[2], Plane::kConsensus));
  network_.PartitionNodes({leader_}, {rpc_.local_node(), voters_[1]});
  EXPECT_EQ(CallShard(), ErrorCode::kOk);
  EXPECT_LT(call_duration_, 1300ms);
  EXPECT_EQ(CallShard(), ErrorCode::kOk);
  EXPECT_LT(call_duration_, 5ms);
}

TEST_F(LeaderClientTest, ForwardsThroughAnotherNodeIfNoVoterIsReachable) {
  constexpr NodeId kRelay = MakeNodeId("relay");
  auto map = std::make_shared<ClusterMap>(*snapshot_.map);
  map->nodes[kRelay] = {};
  snapshot_.map = map;
  const RequestForwarder forwarder(network_.GetRpc(kRelay, Plane::kConsensus));
  network_.PartitionNodes(voters_, {rpc_.local_node()});
  EXPECT_EQ(CallShard(), ErrorCode::kOk);
}

TEST_F(LeaderClientTest, ALongPollLeavesACutOrSlowPathWithinASecond) {
  std::list<RequestForwarder> forwarders;
  for (const NodeId voter : voters_)
    forwarders.emplace_back(network_.GetRpc(voter, Plane::kConsensus));
  wait_time_ = 4s;
  reply_delay_ = 10ms;
  network_.SetLinkDelay(leader_, rpc_.local_node(), 2s);
  EXPECT_EQ(CallShard(), ErrorCode::kOk);
  EXPECT_LT(call_duration_, 500ms);

  network_.SetLinkDelay(leader_, rpc_.local_node(), 0s);
  loop_.RunFor(3s);
  EXPECT_EQ(CallShard(), ErrorCode::kOk);
  request_count_ = 0;
  EXPECT_EQ(CallShard(), ErrorCode::kOk);
  EXPECT_EQ(request_count_, 1);

  // The cut follows a successful ping, and precedes the reply.
  reply_delay_ = 1s;
  loop_.StartTimer(loop_.MakeDeadline(990ms), [this] {
    network_.PartitionNodes({leader_}, {rpc_.local_node()});
    reply_delay_ = 0s;
  });
  EXPECT_EQ(CallShard(), ErrorCode::kOk);
  EXPECT_LT(call_duration_, 1500ms);
}

TEST_F(LeaderClientTest, AnsweredCallsCauseNoPing) {
  reply_delay_ = 50ms;
  for (int count = 0; count < 100; ++count) EXPECT_EQ(CallShard(), ErrorCode::kOk);
  EXPECT_EQ(network_.GetMessageCount(), 200);
}

TEST_F(LeaderClientTest, ALongPollIsSentOnce) {
  wait_time_ = reply_delay_ = 4s;
  EXPECT_EQ(CallShard(), ErrorCode::kOk);
  EXPECT_EQ(request_count_, 1);
}

TEST_F(LeaderClientTest, ASlowRequestFinishesOnTimeWithFewDuplicates) {
  reply_delay_ = 50s;
  EXPECT_EQ(CallShard(), ErrorCode::kOk);
  EXPECT_LT(call_duration_, 51s);
  EXPECT_LT(request_count_, 25);
}

TEST_F(LeaderClientTest, DistinguishesUnavailableFromAnUnknownOutcome) {
  leader_ = {};
  EXPECT_EQ(CallShard(), ErrorCode::kUnavailable);
  network_.PauseNode(voters_[0]);
  EXPECT_EQ(CallShard(), ErrorCode::kOutcomeUnknown);
}

TEST_F(LeaderClientTest, OnlyANodeThatIsNotIsolatedReportsALostShard) {
  for (const NodeId voter : {voters_[0], voters_[1]}) {
    network_.RemoveNode(voter);
    snapshot_.suspects.insert(voter);
  }
  EXPECT_EQ(CallShard(), ErrorCode::kUnavailable);
  snapshot_.expired_suspects = snapshot_.suspects;
  EXPECT_EQ(CallShard(), ErrorCode::kLost);
  snapshot_.is_isolated = true;
  EXPECT_EQ(CallShard(), ErrorCode::kUnavailable);
}

TEST_F(LeaderClientTest, AnExitingNodeReportsNoLostShard) {
  for (const NodeId voter : {voters_[0], voters_[1]}) {
    network_.RemoveNode(voter);
    snapshot_.suspects.insert(voter);
  }
  snapshot_.expired_suspects = snapshot_.suspects;
  ASSERT_EQ(CallShard(), ErrorCode::kLost);
  view_.BeginExit();
  EXPECT_EQ(CallShard(), ErrorCode::kUnavailable);
}

TEST_F(LeaderClientTest, SendsAJoinToAGroupThatLooksLost) {
  snapshot_.suspects.insert(voters_.begin(), voters_.end());
  snapshot_.expired_suspects = snapshot_.suspects;
  ASSERT_EQ(CallShard(), ErrorCode::kLost);
  for (RpcHandlers& handlers : handlers_) {
    handlers.Register<JoinRequest>([](const JoinRequest& /*request*/) { return MapChangeReply{}; });
  }
  const JoinRequest request;
  EXPECT_TRUE(loop_.RunTask(client_.Call(kShard, request, loop_.MakeDeadline(4s))).ok());
}

struct TestNotice {
  static constexpr MessageType kType{Plane::kConsensus, "TestNotice"};
};

TEST_F(LeaderClientTest, ANoticeTakesTheRouteOfTheLastCall) {
  int notice_count = 0;
  handlers_.front().Register<TestNotice>([&](TestNotice /*notice*/) { ++notice_count; });
  const RequestForwarder forwarder(network_.GetRpc(voters_[1], Plane::kConsensus));
  network_.PartitionNodes({leader_}, {rpc_.local_node()});
  ASSERT_EQ(CallShard(), ErrorCode::kOk);
  client_.SendNotice(kShard, TestNotice{});
  loop_.RunFor(1s);
  EXPECT_EQ(notice_count, 1);
}

}  // namespace
}  // namespace rostrum
