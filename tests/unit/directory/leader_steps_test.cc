// No step of a shard's leader grows with the number of names, versions or members (I13).
#include <gtest/gtest.h>
#include <malloc.h>

#include <set>

#include "directory/runs/leader/stream_resumer.h"
#include "directory/shard_leader.h"
#include "directory/subscription/subscriber_table.h"
#include "support/shard_state_driver.h"
#include "support/step_timing.h"
#include "unit/directory/directory_cluster.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

class GroupWithoutQuorum : public raft::Group {
 public:
  void Bootstrap() override {}
  void Rebootstrap(std::optional<Bytes> /*first_command*/) override {}
  void SetPlacement(raft::Placement /*placement*/) override {}
  Task<Result<Bytes>> Propose(Bytes /*command*/) override {
    co_return Status(ErrorCode::kUnavailable, "no quorum");
  }
  Task<Status> AwaitReadBarrier() override { co_return Status(); }
  bool IsLeader() const override { return true; }
  raft::GroupStatus GetStatus() const override { return {}; }
};

class LeaderStepsTest : public testing::Test, public ShardStateDriver {
 protected:
  static constexpr int kNameCount = 400'000;
  static constexpr NodeId kLeader{2};

  LeaderStepsTest() {
    // Unlike a node's jemalloc, glibc defers the work of many small frees to one later call.
    // NOLINTBEGIN(concurrency-mt-unsafe)
    mallopt(M_MXFAST, 0);
    mallopt(M_TRIM_THRESHOLD, -1);
    // NOLINTEND(concurrency-mt-unsafe)
    fill_time_ = MeasureCpuTime([this] {
      for (int index = 0; index < kNameCount; ++index) {
        PutVersion("backlog/with/long/names/" + std::to_string(index));
        log.clear();
        replies.clear();
      }
    });
    SetNodeState(0, NodeState::kDead);
    map.shards[0].voters = {kLeader};
    view_.Update({.map = std::make_shared<ClusterMap>(map)});
  }

  void RunStep(Duration duration, const std::function<void()>& first_step) {
    longest_step_ = std::max(longest_step_, MeasureLongestStep(loop_, duration, first_step));
  }

  void JoinGroup(SubscriberTable& table, uint64_t member, Duration duration) {
    const RegisterSubscriberRequest request{
        .spec = {.id = SubscriptionId{member}, .patterns = {"backlog/*"}, .group = "g"},
        .node = kLeader,
        .incarnation = Incarnation{1}};
    RunStep(duration, [&] { ASSERT_TRUE(table.RegisterSubscriber(request).ok()); });
  }

  void ExpectShortSteps() {
    RecordProperty("longest_step_us", static_cast<int>(longest_step_ / 1us));
    RecordProperty("fill_us", static_cast<int>(fill_time_ / 1us));
    EXPECT_LT(longest_step_ / 1us, fill_time_ / 1us / 50);
  }

  SimulatedLoop loop_;
  SimulatedNetwork network_{loop_};
  Rpc& rpc_ = network_.GetRpc(kLeader, Plane::kConsensus);
  ClusterView view_{rpc_.loop(), kLeader, {}};
  Duration fill_time_{};
  Duration longest_step_{};
};

TEST_F(LeaderStepsTest, NewLeaderInheritsDegradedVersions) {
  GroupWithoutQuorum group;
  const auto service = SubscriptionService::Create(rpc_, view_);
  CutPins pins(loop_);
  std::optional<ShardLeader> leader;
  RunStep(100ms,
          [&] { leader.emplace(LeaderContext({}, rpc_, view_, group, state), *service, pins); });
  ExpectShortSteps();
}

TEST_F(LeaderStepsTest, LeaderWithDegradedVersionsStepsDown) {
  GroupWithoutQuorum group;
  const auto service = SubscriptionService::Create(rpc_, view_);
  CutPins pins(loop_);
  std::optional<ShardLeader> leader;
  leader.emplace(LeaderContext({}, rpc_, view_, group, state), *service, pins);
  loop_.RunFor(100ms);
  RunStep(100ms, [&] { leader.reset(); });
  ExpectShortSteps();
}

TEST_F(LeaderStepsTest, LeaderRetriesVersionsWithoutATarget) {
  for (const uint64_t node : {2, 3, 4, 6, 7}) SetNodeState(node, NodeState::kDead);
  view_.Update({.map = std::make_shared<ClusterMap>(map)});
  GroupWithoutQuorum group;
  const auto service = SubscriptionService::Create(rpc_, view_);
  CutPins pins(loop_);
  const ShardLeader leader(LeaderContext({}, rpc_, view_, group, state), *service, pins);
  RunStep(6s, [] {});
  ExpectShortSteps();
}

TEST_F(LeaderStepsTest, MembersLeaveABacklogTogether) {
  SubscriberTable table(loop_, view_, reader, {});
  for (uint64_t member = 0; member < 20; ++member) JoinGroup(table, member, 0s);
  RunStep(10s, [] {});  // No member renews its lease.
  EXPECT_TRUE(table.ListSubscriberNodes().empty());
  ExpectShortSteps();
}

TEST_F(LeaderStepsTest, MembersJoinABacklogOneByOne) {
  SubscriberTable table(loop_, view_, reader, {});
  JoinGroup(table, 0, 200ms);
  for (uint64_t member = 1; member < 2000; ++member) JoinGroup(table, member, 1ms);
  ExpectShortSteps();
}

TEST(StreamResumerTest, ResumesEveryStreamAtABoundedRateAndTheRecentOneFirst) {
  constexpr size_t kStreamCount = 5000;
  ShardStateDriver driver;
  for (size_t index = 1; index <= kStreamCount; ++index) {
    if (index == kStreamCount) driver.AdvanceTime(1h);
    const RunRecord record{.revision = 1, .run = {.id = 1, .revision = 1, .name_count = 1}};
    ASSERT_TRUE(
        driver.Apply(ApplyRunRecordCommand{std::to_string(index), driver.map.epoch, record}).ok());
  }
  SimulatedLoop loop;
  SimulatedNetwork network(loop);
  Rpc& rpc = network.GetRpc(NodeId{2}, Plane::kConsensus);
  ClusterView view(rpc.loop(), NodeId{2}, {});
  GroupWithoutQuorum group;
  const LeaderContext context({}, rpc, view, group, driver.state);
  std::vector<std::string> streams;
  TaskGroup tasks;
  tasks.Spawn(ResumeStreams(
      context, [](const StreamRuns& /*runs*/) { return true; },
      [&](const std::string& stream) { streams.push_back(stream); }));
  loop.RunFor(100ms);
  EXPECT_LT(streams.size(), 200);
  EXPECT_EQ(streams.at(0), std::to_string(kStreamCount));
  loop.RunFor(10s);
  EXPECT_EQ(std::set(streams.begin(), streams.end()).size(), kStreamCount);
}

using LargeAcknowledgementTest = DirectoryClusterTest;

TEST_F(LargeAcknowledgementTest, BatchThatMovesManyRangesTakesSeveralEntries) {
  constexpr Version kRangeCount = 40'000;
  ASSERT_TRUE(CallShard(RestoreNameRequest{{}, "s/a", 0, 4 * kRangeCount, {}, map_.epoch}).ok());
  const auto count_entries = [&](Version first, Version count) {
    AckBatchRequest batch;
    for (Version index = 0; index < count; ++index) {
      const Version version = first + 4 * index;
      batch.acknowledgements.push_back({{}, "s/a", "g", version, version, map_.epoch});
    }
    const auto get_last_index = [&] {
      return processes_.at(1)->host->SummarizeMembers().at(RaftGroupId{}).last.index;
    };
    const raft::LogIndex first_index = get_last_index();
    EXPECT_TRUE(CallShard(batch).ok());
    return get_last_index() - first_index;
  };
  // The ranges of retired versions are forgotten unless the name has as many live ones.
  for (Version version = 0; version < kRangeCount / 2; ++version) PutVersion("s/a", {5, 6});
  count_entries(1, kRangeCount);
  EXPECT_GE(count_entries(3, kScanStepSize), 3);
}

TEST_F(LargeAcknowledgementTest, OtherRequestsRunBetweenItsParts) {
  constexpr Version kVersionCount = 5000;
  map_.streams["s"].options.until_consumed = {"g"};
  PublishMap();
  for (Version version = 0; version < kVersionCount; ++version) PutVersion("s/a", {5, 6});
  EXPECT_EQ(CallShard(AckRequest{{}, "s/a", "g", 1, kVersionCount + 1}).code(),
            ErrorCode::kNotFound);
  EXPECT_EQ(GetShardStatus().streams["s"].live.version_count, kVersionCount);

  const Future<Result<EmptyReply>> reply(loop_);
  TaskGroup tasks;
  tasks.Spawn(ResolveFuture(StartCall(AckRequest{{}, "s/a", "g", 2, kVersionCount}), reply));
  std::set<uint64_t> live_counts;
  while (!reply.IsReady()) live_counts.insert(GetShardStatus().streams["s"].live.version_count);
  EXPECT_GT(live_counts.size(), 2);
  EXPECT_EQ(GetShardStatus().streams["s"].live.version_count, 1);
}

}  // namespace
}  // namespace rostrum
