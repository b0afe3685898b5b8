// Real Raft hosts with a trivial state machine, on the simulated network and disks.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "raft/host.h"
#include "support/simulated_network.h"
#include "support/simulated_storage.h"

namespace rostrum {

// Appends each command, an encoded integer, to `values`, and returns the new encoded size.
class ListStateMachine : public raft::StateMachine {
 public:
  const std::vector<uint64_t>& values() const { return state_.values; }
  uint64_t restored_part_count() const { return state_.restored_part_count; }
  // The commands that the last restore applied in the background.
  uint64_t replayed_command_count() const { return state_.replayed_command_count; }

  // Adds this many bytes to the first part of each snapshot.
  void set_snapshot_padding(size_t byte_count) { snapshot_padding_ = byte_count; }

  Bytes Apply(ByteView command) override;
  std::unique_ptr<raft::SnapshotSource> BeginSnapshot() override;
  std::unique_ptr<raft::SnapshotSink> BeginRestore() override;
  void OnLeadershipStarted(raft::Term term) override;
  void OnLeadershipEnded() override;

 private:
  struct State {
    std::vector<uint64_t> values;
    uint64_t restored_part_count = 0;
    uint64_t replayed_command_count = 0;
  };

  static Status DecodePart(ByteView part, State& state);

  State state_;
  bool is_leader_ = false;
  size_t snapshot_padding_ = 0;
};

// Runs one group. Node N is in failure domain N % `domain_count`.
class RaftCluster {
 public:
  static constexpr RaftGroupId kGroup{7};

  struct Process {
    Process(Rpc& rpc, SimulatedRaftDisk& disk, const raft::HostOptions& options);

    SimulatedStorage storage;
    std::unique_ptr<raft::Host> host;
    ListStateMachine state_machine;
    std::unique_ptr<raft::Group> group;
    TaskGroup tasks;
  };

  RaftCluster(uint64_t seed, raft::HostOptions options, uint64_t domain_count = 5);

  SimulatedLoop& loop() { return loop_; }
  SimulatedNetwork& network() { return network_; }
  const std::vector<NodeId>& placement() const { return placement_; }
  Process& GetProcess(NodeId node) { return processes_.at(node); }
  SimulatedRaftDisk& GetDisk(NodeId node) { return disks_[node]; }

  // Starts `voters`, and bootstraps the group on the first.
  void Bootstrap(const std::vector<NodeId>& voters);
  void StartNode(NodeId node);
  void CrashNode(NodeId node);
  // The node's next start uses its shutdown record.
  void StopNode(NodeId node);
  void SetPlacement(const std::vector<NodeId>& voters);
  // Bootstraps the next generation on the running `voters`, from the log of the first.
  void Rebootstrap(const std::vector<NodeId>& voters, uint64_t first_value);

  // Returns the leader with the highest term.
  std::optional<NodeId> FindLeader() const;
  // True if the preferred leader leads, and the voters are the running processes of the placement.
  bool HasConverged() const;
  bool WaitForConvergence(Duration timeout);

 private:
  void ApplyPlacement(Process& process);

  SimulatedLoop loop_;
  SimulatedNetwork network_;
  raft::HostOptions options_;
  uint64_t domain_count_;
  std::vector<NodeId> placement_;
  RecoveryGeneration generation_{};
  std::map<NodeId, SimulatedRaftDisk> disks_;
  std::map<NodeId, Bytes> shutdown_records_;
  std::map<NodeId, Process> processes_;
};

}  // namespace rostrum
