#include "node/get/poll_aggregator.h"

#include <gtest/gtest.h>

#include <deque>

#include "support/simulated_network.h"
#include "unit/cluster/test_maps.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

struct PollingNode {
  PollingNode(Rpc& rpc, const ClusterSnapshot& snapshot)
      : view(rpc.loop(), rpc.local_node(), {}), leaders(rpc, view), aggregator(rpc, view, leaders) {
    view.Update(snapshot);
  }

  Task<ErrorCode> PollVersion() {
    LookupRequest lookup{.name = "model", .selector = {.newer_than = 1}};
    const Result<VersionRecord> record = co_await aggregator.LookUpVersion(lookup, kNoDeadline);
    co_return record.code();
  }

  ClusterView view;
  LeaderClient leaders;
  PollAggregator aggregator;
};

class PollAggregatorTest : public testing::Test {
 protected:
  static constexpr size_t kNodeCount = 12;
  static constexpr Duration kReplyDelay = 20ms;

  PollAggregatorTest() {
    const auto map = std::make_shared<ClusterMap>(CreateTestMap(kNodeCount, 3));
    map->is_ready = true;
    const RaftGroupId shard = map->GetShard("model");
    leader_ = map->GetPlacement(shard).voters[0];
    handlers_.emplace(network_.GetRpc(leader_, Plane::kConsensus).dispatcher())
        .Register(this, &PollAggregatorTest::HandleLookup);
    const ClusterSnapshot snapshot{
        .map = map, .local_incarnation = Incarnation{1}, .leaders = {{shard, leader_}}};
    for (const auto& [node, entry] : map->nodes) {
      nodes_.emplace_back(network_.GetRpc(node, Plane::kData), snapshot);
    }
    EXPECT_EQ(PollAndCount(ErrorCode::kNotFound), kNodeCount);
    lookup_count_ = 0;
  }

  Task<Result<VersionRecord>> HandleLookup(LookupRequest /*request*/) {
    ++lookup_count_;
    Result<VersionRecord> record = record_;
    co_await Sleep(loop_, kReplyDelay);
    co_return record;
  }

  size_t PollAndCount(ErrorCode code) {
    std::vector<Task<ErrorCode>> polls;
    for (PollingNode& node : nodes_) polls.push_back(node.PollVersion());
    return std::ranges::count(loop_.RunTask(RunAll(loop_, std::move(polls))), code);
  }

  SimulatedLoop loop_;
  SimulatedNetwork network_{loop_};
  NodeId leader_{};
  Result<VersionRecord> record_ = Status(ErrorCode::kNotFound, "");
  size_t lookup_count_ = 0;
  std::optional<RpcHandlers> handlers_;
  std::deque<PollingNode> nodes_;
};

TEST_F(PollAggregatorTest, RepeatedPollsOfAllNodesShareLookups) {
  EXPECT_EQ(PollAndCount(ErrorCode::kNotFound), kNodeCount);
  EXPECT_LE(lookup_count_, 2);
}

TEST_F(PollAggregatorTest, PollDoesNotJoinALookupThatWasSentBeforeIt) {
  const Future<ErrorCode> earlier_poll(loop_);
  TaskGroup task;
  task.Spawn(ResolveFuture(nodes_[0].PollVersion(), earlier_poll));
  loop_.RunFor(kReplyDelay / 2);
  ASSERT_EQ(lookup_count_, 1);
  record_ = VersionRecord{};
  EXPECT_EQ(PollAndCount(ErrorCode::kOk), kNodeCount);
  EXPECT_EQ(earlier_poll.GetValue(), ErrorCode::kNotFound);
}

TEST_F(PollAggregatorTest, PollsGoToTheShardIfTheAggregatorIsUnreachable) {
  for (const PollingNode& source : nodes_) {
    for (const PollingNode& destination : nodes_) {
      if (source.view.local_node() == leader_ || destination.view.local_node() == leader_) continue;
      network_.BlockLink(source.view.local_node(), destination.view.local_node());
    }
  }
  record_ = VersionRecord{};
  EXPECT_EQ(PollAndCount(ErrorCode::kOk), kNodeCount);
  EXPECT_GE(lookup_count_, kNodeCount - 1);
}

}  // namespace
}  // namespace rostrum
