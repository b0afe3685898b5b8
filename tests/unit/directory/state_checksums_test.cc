#include "directory/state_checksums.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

#include "directory/state/map_update.h"
#include "directory_cluster.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

// Applies each entry to three states at once.
class InstantGroup : public raft::Group {
 public:
  struct Voter {
    explicit Voter(Rpc& rpc) : checksummer(rpc.loop()), handlers(rpc.dispatcher()) {
      handlers.Register<ReadChecksumRequest>([this](ReadChecksumRequest request) {
        return checksummer.ReadChecksum(*state, request.log_time);
      });
    }

    std::shared_ptr<ShardState> state = std::make_shared<ShardState>();
    StateChecksummer checksummer;
    RpcHandlers handlers;
  };

  explicit InstantGroup(SimulatedNetwork& network) {
    for (const NodeId node : nodes_) voters.emplace_back(network.GetRpc(node, Plane::kConsensus));
  }

  void Bootstrap() override {}
  void Rebootstrap(std::optional<Bytes> /*first_command*/) override {}
  void SetPlacement(raft::Placement /*placement*/) override {}
  Task<Status> AwaitReadBarrier() override { co_return Status(); }
  bool IsLeader() const override { return true; }
  raft::GroupStatus GetStatus() const override { return {.voters = nodes_}; }
  Task<Result<Bytes>> Propose(Bytes command) override {
    Bytes reply;
    for (Voter& voter : voters) {
      reply = voter.state->ApplyEntry(*Decode<ShardLogEntry>(command));
      voter.checksummer.StartChecksum(voter.state);
    }
    co_return reply;
  }

  std::deque<Voter> voters;

 private:
  std::vector<NodeId> nodes_ = {NodeId{1}, NodeId{2}, NodeId{3}};
};

TEST(ChecksumMonitorTest, NamesTheVoterWhoseStateDiffers) {
  SimulatedLoop loop;
  SimulatedNetwork network(loop);
  InstantGroup group(network);
  const ClusterMap map{.epoch = Epoch{1}};
  for (InstantGroup::Voter& voter : group.voters) {
    const Version version = &voter == &group.voters[1] ? 8 : 7;
    voter.state->ApplyEntry({{}, MakeMapUpdate({}, map, kGiB)});
    voter.state->ApplyEntry({{}, RestoreNameRequest{.name = "s/a", .latest_version = version}});
  }
  Rpc& rpc = network.GetRpc(NodeId{1}, Plane::kConsensus);
  ClusterView view(rpc.loop(), NodeId{1}, {});
  auto view_map = std::make_shared<ClusterMap>();
  for (const NodeId node : group.GetStatus().voters) view_map->nodes[node] = {};
  view.Update({.map = view_map});
  const LeaderContext context(RaftGroupId{}, rpc, view, group, *group.voters[0].state);
  const ChecksumMonitor monitor(context);
  loop.RunFor(2min);
  EXPECT_THAT(monitor.divergent_voters(), testing::ElementsAre(NodeId{2}));
}

using ChecksumClusterTest = DirectoryClusterTest;

TEST_F(ChecksumClusterTest, VotersAgreeAndAnIdleShardIsCheckedOnce) {
  PutVersion("s/a", {4, 5});
  std::set<Duration> checked_times;
  for (Duration time{}; time < 12min; time += 500ms) {
    loop_.RunFor(500ms);
    const ReadChecksumRequest request{.log_time = CallShard(ReadClockRequest())->log_time};
    const auto checksum = CallShard(request);
    if (checksum.ok() && checksum->has_value()) checked_times.insert(request.log_time);
  }
  ASSERT_EQ(checked_times.size(), 1);
  EXPECT_TRUE(CallShard(ReadChecksumRequest{.log_time = *checked_times.begin()})->has_value());
  EXPECT_THAT(GetShardStatus().divergent_voters, testing::IsEmpty());
}

}  // namespace
}  // namespace rostrum
