// A node that was cut off during `init` keeps the map that tells the shards' first voters to
// bootstrap them, and hands it to nodes that restart without their logs.
#include <gmock/gmock.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "base/checksum.h"
#include "base/errors.h"
#include "protocol/recovery_plan.h"
#include "support/seeds.h"
#include "support/simulated_session.h"

namespace rostrum::simulation {
namespace {

using namespace std::chrono_literals;

class SecondBootstrapSimulator {
 public:
  explicit SecondBootstrapSimulator(uint64_t seed)
      : loop_(seed),
        space_(loop_, {.node_count = 12, .rack_count = 6, .settings = {.shard_count = 1}}) {}

  // The controller survives, but the shard's voters reach only the isolated node at first.
  void RunWithLostShard() {
    ASSERT_NO_FATAL_FAILURE(InitializeWithIsolatedNode());
    ASSERT_TRUE(PutVersion().ok());
    std::vector<NodeId> minority =
        isolated_host_->process->node->view().map().shards.front().voters;
    for (const NodeId voter : minority) WipeNode(space_.GetHost(voter));
    minority.push_back(isolated_host_->id);
    std::vector<NodeId> majority;
    for (const SimulatedHost& host : space_.hosts()) {
      if (std::ranges::count(minority, host.id) == 0) majority.push_back(host.id);
    }
    space_.network().HealPartitions();
    space_.network().PartitionNodes(minority, majority);
    StartNodes();
    space_.network().HealPartitions();
    loop_.RunFor(20s);
    EXPECT_FALSE(PutVersion().ok()) << "the shard accepted a put without its log";
    EXPECT_THAT(space_.Initialize().status().message(), testing::HasSubstr("`rostrum recover`"));
    RecoverAndPut(/*lost_group_count=*/1);
  }

  // The recovery has only the initial map.
  void RunWithLostSpace() {
    ASSERT_NO_FATAL_FAILURE(InitializeWithIsolatedNode());
    ASSERT_TRUE(PutVersion().ok());
    for (SimulatedHost& host : space_.hosts()) {
      if (&host != isolated_host_) WipeNode(host);
    }
    space_.network().HealPartitions();
    StartNodes();
    RecoverAndPut(/*lost_group_count=*/2);
  }

 private:
  template <RequestMessage Request>
  Result<typename Request::Reply> Call(const Request& request) {
    SimulatedSession session(loop_, space_.hosts().front());
    std::ignore = loop_.RunTask(session.SendHello());
    return loop_.RunTask(session.Call(request, request.timeout));
  }

  // Returns a host that has the initial map and votes in no group, or null.
  SimulatedHost* FindHostToIsolate() {
    for (SimulatedHost& host : space_.hosts()) {
      const ClusterMap& map = host.process->node->view().map();
      if (&host == &space_.hosts().front() || map.epoch == Epoch{} || map.is_ready) continue;
      if (std::ranges::count(map.controller.voters, host.id) == 0 &&
          std::ranges::count(map.shards.front().voters, host.id) == 0) {
        return &host;
      }
    }
    return nullptr;
  }

  Task<> SendInitRequest() {
    SimulatedSession session(loop_, space_.hosts().front());
    const session::InitRequest request{.expected_node_count = space_.options().node_count,
                                       .timeout = 60s};
    std::ignore = co_await session.Call(request, request.timeout);
  }

  void InitializeWithIsolatedNode() {
    TaskGroup tasks;
    tasks.Spawn(SendInitRequest());
    ASSERT_TRUE(
        loop_.RunUntil([&] { return (isolated_host_ = FindHostToIsolate()) != nullptr; }, 60s));
    space_.network().IsolateNode(isolated_host_->id);
    loop_.RunFor(20s);
    ASSERT_FALSE(isolated_host_->process->node->view().map().is_ready);
  }

  void WipeNode(SimulatedHost& host) {
    space_.CrashNode(host, SimulatedNetwork::FailureMode::kSilent);
    host.raft_disk = {};
  }

  void StartNodes() {
    for (SimulatedHost& host : space_.hosts()) space_.StartNode(host);
    loop_.RunFor(20s);
  }

  Status PutVersion() {
    const Bytes data = Encode(loop_.GenerateRandom());
    const PutId id{ClientId{loop_.GenerateRandom()},
                   static_cast<uint64_t>(loop_.GetWallTime().count())};
    const auto reply = Call(
        session::PutInlineRequest{{id, "data/0", data.size()}, data, ComputeChecksum(data), 30s});
    ROSTRUM_RETURN_IF_ERROR(reply);
    const Version version = reply->info.value().version;
    EXPECT_GT(version, std::exchange(latest_version_, version)) << "a version number was reused";
    return {};
  }

  void RecoverAndPut(size_t lost_group_count) {
    const auto groups = Call(session::RecoverRequest{RecoveryGeneration{1}, 120s});
    ASSERT_TRUE(groups.ok()) << groups.status().message();
    EXPECT_EQ(groups->size(), lost_group_count);
    ASSERT_TRUE(space_.Initialize().ok());
    EXPECT_TRUE(PutVersion().ok());
  }

  SimulatedLoop loop_;
  SimulationLog log_{loop_};
  SimulatedSpace space_;
  SimulatedHost* isolated_host_ = nullptr;
  Version latest_version_{};
};

TEST(SecondBootstrapTest, InitialMapDoesNotBootstrapALostShardAgain) {
  ForEachSeed(5, [](uint64_t seed) { SecondBootstrapSimulator(seed).RunWithLostShard(); });
}

TEST(SecondBootstrapTest, RecoveryFromTheInitialMapSkipsVersionNumbers) {
  ForEachSeed(5, [](uint64_t seed) { SecondBootstrapSimulator(seed).RunWithLostSpace(); });
}

}  // namespace
}  // namespace rostrum::simulation
