// Runs whole hosts under random faults, and checks that their clients' history is linearizable.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <set>

#include "support/raft_cluster.h"
#include "support/seeds.h"

namespace rostrum::raft {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr uint64_t kNodeCount = 7;

class HostSimulator {
 public:
  explicit HostSimulator(uint64_t seed)
      : cluster_(seed,
                 {.max_append_bytes = 512,
                  .max_in_flight_bytes = 2048,
                  .max_pending_bytes = 4096,
                  .min_compaction_bytes = 4096},
                 /*domain_count=*/4),
        voter_count_(seed % 3 == 0 ? 3 : 5) {}

  void Run() {
    cluster_.Bootstrap(DrawPlacement());
    ASSERT_TRUE(cluster_.WaitForConvergence(seconds(1)));
    for (int step = 0; step < 40; ++step) {
      InjectFault(DrawNode());
      for (uint64_t count = DrawBelow(12); count > 0; --count) {
        StartRequests();
        loop_.RunFor(std::chrono::microseconds(100 << DrawBelow(13)));
      }
    }
    for (uint64_t number = 0; number < kNodeCount; ++number) RepairNode(NodeId{number});
    RepairNetwork();
    loop_.RunFor(seconds(2));
    ASSERT_TRUE(cluster_.WaitForConvergence(seconds(30))) << "no progress after the faults stopped";
    loop_.RunFor(seconds(1));
    CheckHistory();
  }

 private:
  uint64_t DrawBelow(uint64_t limit) { return loop_.GenerateRandom() % limit; }
  NodeId DrawNode() { return NodeId{DrawBelow(kNodeCount)}; }

  std::vector<NodeId> DrawPlacement() {
    std::vector<NodeId> voters;
    while (voters.size() < voter_count_) {
      if (const NodeId node = DrawNode(); std::ranges::count(voters, node) == 0) {
        voters.push_back(node);
      }
    }
    return voters;
  }

  void InjectFault(NodeId node) {
    RepairNode(DrawNode());
    RepairNode(node);
    switch (DrawBelow(12)) {
      case 0:
        return cluster_.CrashNode(cluster_.FindLeader().value_or(node));
      case 1:
        for (int count = 0; count < 4; ++count) RestartNode(DrawNode());
        return;
      case 2:
        return cluster_.StopNode(node);
      case 3:
        return DamageDisk(node);
      case 4:
        return network_.PauseNode(node);
      case 5:
        return network_.IsolateNode(cluster_.FindLeader().value_or(node));
      case 6:
        return network_.BlockLink(node, DrawNode());
      case 7:
        return network_.SetConditions({.loss_probability = 0.1,
                                       .duplication_probability = 0.1,
                                       .reordering_probability = 0.1});
      case 8:
        return cluster_.SetPlacement(DrawPlacement());
      case 9:
        return DegradeStorage(node);
      default:
        backups_[node] = cluster_.GetDisk(node);
        return RepairNetwork();
    }
  }

  // Only one node's disk is ever damaged, which is the tolerated number.
  void DamageDisk(NodeId node) {
    node = *(damaged_node_ = damaged_node_.value_or(node));
    RepairNode(node);
    cluster_.CrashNode(node);
    SimulatedRaftDisk& disk = cluster_.GetDisk(node);
    if (DrawBelow(3) == 0) {
      disk.groups[RaftCluster::kGroup].is_snapshot_corrupt = true;
    } else {
      disk = backups_[node];
    }
    cluster_.StartNode(node);
  }

  void DegradeStorage(NodeId node) {
    const ErrorCode error =
        std::array{ErrorCode::kOk, ErrorCode::kBackpressure, ErrorCode::kIoError}[DrawBelow(3)];
    cluster_.GetProcess(node).storage.SetConditions(
        {.max_latency = milliseconds(700),
         .write_error = error,
         .read_error = DrawBelow(3) == 0 ? ErrorCode::kIoError : ErrorCode::kOk,
         .is_hung = DrawBelow(4) == 0});
  }

  void RestartNode(NodeId node) {
    if (network_.IsRunning(node)) cluster_.CrashNode(node);
    cluster_.StartNode(node);
  }

  void RepairNode(NodeId node) {
    if (!network_.IsRunning(node)) RestartNode(node);
    network_.ResumeNode(node);
    cluster_.GetProcess(node).storage.SetConditions({});
  }

  void RepairNetwork() {
    network_.HealPartitions();
    network_.SetConditions({});
  }

  // Deposed leaders receive requests too.
  void StartRequests() {
    for (uint64_t number = 0; number < kNodeCount; ++number) {
      if (!network_.IsRunning(NodeId{number})) continue;
      RaftCluster::Process& process = cluster_.GetProcess(NodeId{number});
      if (!process.group->IsLeader()) continue;
      process.tasks.Spawn(AppendValue(process, ++value_count_));
      process.tasks.Spawn(ReadSize(process));
    }
  }

  Task<> AppendValue(RaftCluster::Process& process, uint64_t value) {
    const size_t min_size = observed_size_;
    const Result<Bytes> result = co_await process.group->Propose(Encode(value));
    if (!result.ok()) {
      if (result.code() != ErrorCode::kOutcomeUnknown) refused_values_.insert(value);
      co_return;
    }
    const size_t size = *Decode<size_t>(*result);
    EXPECT_GT(size, min_size) << "an append took effect before it started";
    EXPECT_TRUE(acknowledged_values_.emplace(size - 1, value).second);
    observed_size_ = std::max(observed_size_, size);
  }

  Task<> ReadSize(RaftCluster::Process& process) {
    const size_t min_size = observed_size_;
    const Status status = co_await process.group->AwaitReadBarrier();
    if (!status.ok() || !process.group->IsLeader()) co_return;
    EXPECT_GE(process.state_machine.values().size(), min_size) << "a read was stale";
    observed_size_ = std::max(observed_size_, process.state_machine.values().size());
  }

  void CheckHistory() {
    RaftCluster::Process& leader = cluster_.GetProcess(cluster_.placement().front());
    ASSERT_TRUE(loop_.RunTask(leader.group->Propose(Encode(++value_count_))).ok());
    loop_.RunFor(seconds(1));
    const std::vector<uint64_t>& values = leader.state_machine.values();
    ASSERT_GT(values.size(), observed_size_);
    for (const auto& [index, value] : acknowledged_values_) ASSERT_EQ(values[index], value);
    std::set<uint64_t> excluded_values = refused_values_;
    for (const uint64_t value : values) {
      ASSERT_TRUE(excluded_values.insert(value).second) << "a refused or repeated value committed";
    }
    for (const NodeId node : cluster_.placement()) {
      const std::vector<uint64_t>& applied = cluster_.GetProcess(node).state_machine.values();
      ASSERT_TRUE(std::ranges::mismatch(applied, values).in1 == applied.end())
          << "a voter has diverged";
      ASSERT_EQ(applied.size(), values.size()) << "a voter has not caught up";
    }
  }

  RaftCluster cluster_;
  SimulatedLoop& loop_ = cluster_.loop();
  SimulatedNetwork& network_ = cluster_.network();
  size_t voter_count_;
  std::map<NodeId, SimulatedRaftDisk> backups_;
  std::optional<NodeId> damaged_node_;
  uint64_t value_count_ = 0;
  size_t observed_size_ = 0;  // The greatest size that any finished request has seen.
  std::map<size_t, uint64_t> acknowledged_values_;
  std::set<uint64_t> refused_values_;
};

TEST(HostSimulationTest, HistoryIsLinearizableUnderRandomFaults) {
  ForEachSeed(100, [](uint64_t seed) { HostSimulator(seed).Run(); });
}

}  // namespace
}  // namespace rostrum::raft
