#include "cluster/map_changes.h"

#include <gmock/gmock.h>

#include "cluster/map_history.h"
#include "cluster/stream_changes.h"
#include "cluster/voter_placement.h"
#include "net/frame.h"
#include "protocol/codec.h"
#include "unit/cluster/test_maps.h"

namespace rostrum {
namespace {

using ::testing::HasSubstr;

TEST(InitialMapTest, ChoosesTheDomainAndShardCount) {
  EXPECT_EQ(CreateTestMap(6, 3).failure_domain, FailureDomain::kRack);
  EXPECT_EQ(CreateTestMap(6, 2).failure_domain, FailureDomain::kHost);
  EXPECT_EQ(CreateTestMap(64, 0).failure_domain, FailureDomain::kHost);
  EXPECT_EQ(CreateTestMap(1, 0, 0).shards.size(), 4);
  EXPECT_EQ(CreateTestMap(1000, 25).shards.size(), 8);
  EXPECT_EQ(CreateTestMap(1000, 25).controller.voters.front(), kFirstNode);
}

TEST(InitialMapTest, DurableStreamsAndLogsInRamExcludeEachOther) {
  const JoinRequest join{.contact = {"new", "new"}, .capacity = {.has_logs_in_ram = true}};
  const StreamOptions durable{.durability = Durability::kDisk};
  ClusterMap map = CreateTestMap(3, 0);
  ASSERT_TRUE(ChangeStream(map, "a", durable).ok());
  EXPECT_THAT(JoinNode(map, join).message(), HasSubstr("stream \"a\" has durability=disk"));
  ASSERT_TRUE(ChangeStream(map, "a", StreamUpdate{.durability = Durability::kMemory}).ok());
  ASSERT_TRUE(JoinNode(map, join).ok());
  EXPECT_THAT(ChangeStream(map, "b", durable).message(), HasSubstr("node \"new\" has its"));
  EXPECT_FALSE(ChangeStream(map, "a", StreamUpdate{.durability = Durability::kDisk}).ok());
}

TEST(InitialMapTest, RefusesUnsafeTopologies) {
  const auto get_error = [](const SpaceSettings& settings,
                            const std::vector<NodeDescription>& nodes) {
    return CreateInitialMap(settings, nodes, kFirstNode).status().message();
  };
  std::vector<NodeDescription> partly_labelled = DescribeNodes(6, 3);
  partly_labelled[4].contact.rack.clear();
  EXPECT_THAT(get_error({}, partly_labelled), HasSubstr("\"n4\" has no rack label"));
  EXPECT_THAT(get_error({}, DescribeNodes(65, 0)), HasSubstr("65 hosts have no rack labels"));
  EXPECT_EQ(get_error({1, FailureDomain::kHost}, DescribeNodes(65, 0)), "");
  EXPECT_THAT(get_error({}, DescribeNodes(2, 0)), HasSubstr("needs 3 failure domains"));
  EXPECT_THAT(get_error({2, FailureDomain::kRack}, DescribeNodes(8, 4)), HasSubstr("needs 5"));
}

TEST(JoinNodeTest, DuplicateAndDelayedRequestsHaveNoEffect) {
  ClusterMap map = CreateTestMap(3, 3);
  const NodeContact contact = map.nodes.at(kFirstNode).contact;
  const JoinRequest first{contact, ProcessId{100}, Incarnation{1}};
  const JoinRequest second{contact, ProcessId{200}, Incarnation{2}};
  for (const JoinRequest& request : {first, first, second, first, second})
    ASSERT_TRUE(JoinNode(map, request).ok());
  EXPECT_EQ(map.nodes.at(kFirstNode).incarnation, Incarnation{3});
  EXPECT_EQ(map.nodes.at(kFirstNode).process, second.process);
}

TEST(CreateInitialMapTest, ShardCountFollowsThePlannedNodeCount) {
  const std::vector<NodeDescription> nodes = DescribeNodes(600, 20);
  EXPECT_EQ(CreateInitialMap({}, nodes, kFirstNode)->shards.size(), 5);
  EXPECT_EQ(CreateInitialMap({}, nodes, kFirstNode, 2000)->shards.size(), 16);
  EXPECT_EQ(CreateInitialMap({.shard_count = 3}, nodes, kFirstNode, 2000)->shards.size(), 3);
}

TEST(JoinNodeTest, RefusesANodeWithoutAFailureDomain) {
  ClusterMap map = CreateTestMap(3, 3);
  EXPECT_THAT(JoinNode(map, {{"new", "host"}}).message(), HasSubstr("needs --rack"));
  EXPECT_EQ(map.nodes.size(), 3);
}

TEST(SetNodeStateTest, ADrainLeavesEnoughDomains) {
  ClusterMap map = CreateTestMap(4, 3);
  EXPECT_TRUE(SetNodeState(map, {kFirstNode, Incarnation{1}}).ok());
  EXPECT_THAT(SetNodeState(map, {MakeNodeId("n3"), Incarnation{1}}).message(),
              HasSubstr("would leave 2 failure domains"));
}

TEST(SetNodeStateTest, ADrainDoesNotCountADomainThatCannotVote) {
  ClusterMap map = CreateTestMap(6, 4);
  map.nodes.at(MakeNodeId("n2")).voter_fault = "Input/output error";
  EXPECT_THAT(SetNodeState(map, {MakeNodeId("n3"), Incarnation{1}}).message(),
              HasSubstr("would leave 2 failure domains"));
  EXPECT_TRUE(SetNodeState(map, {kFirstNode, Incarnation{1}}).ok());
}

TEST(SetNodeStateTest, ANodeThatCannotVoteDrainsDespiteAnotherVoterFault) {
  ClusterMap map = CreateTestMap(6, 4);
  for (const char* name : {"n2", "n3"})
    map.nodes.at(MakeNodeId(name)).voter_fault = "Input/output error";
  EXPECT_TRUE(SetNodeState(map, {MakeNodeId("n3"), Incarnation{1}}).ok());
}

TEST(ChangeStreamTest, CreationIsIdempotentForEquivalentOptions) {
  ClusterMap map = CreateTestMap(3, 3);
  ASSERT_TRUE(ChangeStream(map, "s", StreamOptions{{"b", "a"}}).ok());
  EXPECT_TRUE(
      ChangeStream(map, "s",
                   StreamOptions{.until_consumed = {"a", "b", "a"}, .tolerated_failures = 1})
          .ok());
  const Status conflict = ChangeStream(map, "s", StreamOptions{{"a", "b"}, 3});
  EXPECT_EQ(conflict.code(), ErrorCode::kAlreadyExists);
  EXPECT_THAT(conflict.message(), HasSubstr("keep_last=3"));
}

TEST(ChangeStreamTest, InvalidChangesLeaveTheMapUnchanged) {
  ClusterMap map = CreateTestMap(3, 3);
  ASSERT_TRUE(ChangeStream(map, "s", StreamOptions{.keep_last = 2}).ok());
  const ClusterMap expected_map = map;
  for (const StreamUpdate& update :
       {StreamUpdate{.keep_last = 0}, StreamUpdate{.min_age = Duration(-1)},
        StreamUpdate{.tolerated_failures = 2}}) {
    EXPECT_EQ(ChangeStream(map, "s", update).code(), ErrorCode::kInvalidArgument);
  }
  EXPECT_EQ(ChangeStream(map, "a/b", StreamOptions{}).code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(ChangeStream(map, "other", StreamUpdate{}).code(), ErrorCode::kNotFound);
  EXPECT_EQ(map, expected_map);
}

TEST(ChangeStreamTest, TheLongestGroupNamesLeaveTheMapWithinAFrame) {
  ClusterMap map = CreateTestMap(3, 3);
  StreamOptions options;
  for (size_t index = 0; index < kMaxConsumerGroupCount; ++index)
    options.until_consumed.push_back(fmt::format("{:1024}", index));
  for (int index = 0; index < 1024; ++index) {
    const std::string stream = fmt::format("s{}", index);
    std::ignore = ChangeStream(map, stream, index % 2 == 0 ? options : StreamOptions());
    std::ignore = ChangeStream(map, stream, StreamUpdate{options.until_consumed});
  }
  HoldRetirement(map);
  EXPECT_LT(Encode(map).size(), kMaxFramePayloadBytes / 2);
  EXPECT_EQ(ChangeStream(map, "new", options).code(), ErrorCode::kInvalidArgument);
  EXPECT_TRUE(ChangeStream(map, "new", StreamOptions{.keep_last = 1}).ok());
  EXPECT_TRUE(
      ChangeStream(map, "s0", StreamUpdate{.remove_groups = {std::string(kRecoveryHoldGroup)}})
          .ok());
}

TEST(ChangeStreamTest, ARecreatedStreamKeepsItsDeletionEpoch) {
  ClusterMap map = CreateTestMap(3, 3);
  ASSERT_TRUE(ChangeStream(map, "s", session::StreamClosure{}).ok());
  ASSERT_TRUE(ChangeStream(map, "s", session::StreamDeletion{}).ok());
  ASSERT_TRUE(ChangeStream(map, "s", StreamOptions{.keep_last = 2}).ok());
  EXPECT_EQ(map.GetStream("s"), (StreamEntry{{.keep_last = 2}, StreamState::kOpen, map.epoch}));
}

TEST(DrainTest, SuspectsDoNotCountAsRemainingDomains) {
  ClusterMap map = CreateTestMap(4, 4);
  const SetNodeStateRequest request{kFirstNode, Incarnation{1}, NodeState::kDraining};
  EXPECT_EQ(SetNodeState(map, request, {MakeNodeId("n1")}).code(), ErrorCode::kInvalidArgument);
}

TEST(DrainTest, ADrainingNodeVotesWhileTooFewOtherDomainsWork) {
  ClusterMap map = CreateTestMap(4, 4);
  ASSERT_TRUE(SetNodeState(map, {kFirstNode, Incarnation{1}, NodeState::kDraining}).ok());
  for (const NodeState state : {NodeState::kUp, NodeState::kDead, NodeState::kUp}) {
    map.nodes.at(MakeNodeId("n1")).state = state;
    PlaceVoters(map);
    EXPECT_EQ(std::ranges::count(map.shards[0].voters, kFirstNode) > 0, state == NodeState::kDead);
  }
}

TEST(MapHistoryTest, ANodeCatchesUpByDeltasOrByTheWholeMap) {
  MapHistory history;
  ASSERT_TRUE(history.ApplyDelta(ComputeMapDelta({}, CreateTestMap(6, 3))));
  ClusterMap map = CreateTestMap(6, 3);
  for (int index = 0; index < 1100; ++index) {
    map.epoch = GetSuccessor(map.epoch);
    ASSERT_TRUE(ChangeStream(map, fmt::format("s{}", index), session::StreamDeletion{}).ok());
    const MapDelta delta = ComputeMapDelta(*history.map(), map);
    ASSERT_LT(Encode(delta).size(), 64);
    ASSERT_TRUE(history.ApplyDelta(delta));
    ASSERT_FALSE(history.ApplyDelta(delta));
  }
  EXPECT_EQ(*history.map(), map);
  EXPECT_EQ(map.streams.size(), 1024);
  EXPECT_EQ(history.GetChangesSince(Epoch{1099}).deltas.size(), 2);
  EXPECT_EQ(history.GetChangesSince(Epoch{1}).map, map);
}

TEST(StreamChangesTest, DeletionIsKeptUntilEveryShardHasAppliedIt) {
  ClusterMap map = CreateTestMap(6, 3);
  const Epoch applied_epoch = map.epoch;
  const auto delete_stream = [&](size_t index, Epoch epoch) {
    map.epoch = GetSuccessor(map.epoch);
    return ChangeStream(map, fmt::format("s{}", index), session::StreamDeletion{}, epoch).code();
  };
  for (size_t index = 0; index < kMaxUnappliedDeletionCount; ++index)
    ASSERT_EQ(delete_stream(index, applied_epoch), ErrorCode::kOk);
  EXPECT_GT(map.GetStream("s0").deletion_epoch, applied_epoch);
  EXPECT_EQ(delete_stream(kMaxUnappliedDeletionCount, applied_epoch), ErrorCode::kUnavailable);
  EXPECT_EQ(delete_stream(kMaxUnappliedDeletionCount, map.epoch), ErrorCode::kOk);
  EXPECT_EQ(map.streams.size(), kMaxUnappliedDeletionCount - 1);
}

}  // namespace
}  // namespace rostrum
