#pragma once

#include <bitset>
#include <cstdint>
#include <deque>
#include <optional>
#include <random>
#include <string>

#include "raft/core.h"
#include "simulation/raft/safety_checker.h"

namespace rostrum::raft {

// Counts rare events, so that a test can confirm that its seeds reach them.
struct CoreCoverage {
  uint64_t commit_count = 0;
  uint64_t recovery_count = 0;
  uint64_t stale_disk_count = 0;
  uint64_t snapshot_transfer_count = 0;
  uint64_t read_count = 0;
};

// What a node can find in place of its log, besides an empty disk.
enum class LogFault : uint8_t {
  kRollback,     // An earlier copy, in at most the tolerated number of domains at a time.
  kConsumedLog,  // Likewise, but the copy has HardState::is_stale, as with `--spill-dir`.
  kPowerLoss,    // Such copies on any number of nodes. The group need not resume.
};

// Runs the cores of one group under an adversarial scheduler. Every message, write and timeout can
// be delayed for any number of steps, and each node has its own clock. Each seed has its own mix of
// actions, because some interleavings need one kind of action to be rare.
class CoreSimulator {
 public:
  CoreSimulator(uint64_t seed, CoreCoverage& coverage, LogFault log_fault = LogFault::kRollback);

  // Forms the group, injects faults, and then requires convergence. Failures fail the current test.
  void Run();

 private:
  static constexpr size_t kMaxNodeCount = 9;

  struct Read {
    Term term{};
    uint64_t round = 0;
    bool is_stale = false;
  };

  struct Node {
    NodeId id{};
    TimePoint now;
    StoredGroup disk;
    StoredGroup backup;
    bool is_stale = false;  // It lost synced state, and is not a voter that has caught up.
    std::bitset<kMaxNodeCount> blocked_senders;
    bool is_disk_stalled = false;
    std::optional<Core> core;
    std::optional<LogWrite> write;
    std::deque<Read> reads;
  };

  struct SnapshotTransfer {
    MemberId sender;
    Term term{};
    MemberId recipient;
    SnapshotMetadata snapshot;
  };

  void RunRandomSteps();
  bool RunUntilConverged();
  bool HasConverged();
  std::string DescribeNodes() const;

  // The random actions.
  void DeliverMessage();
  void DropMessage();
  void DuplicateMessage();
  void FinishRandomWrite();
  void FinishSnapshotTransfer();
  void ExpireTimer();
  void AdvanceClocks();
  void ProposeCommand();
  void StartRead();
  void TakeSnapshot();
  void CrashRandomNodes();
  void RestartNodes();
  void BackUpDisk();
  void DamageDisk();
  void CutPower();
  void ReplaceDisk(Node& node);
  void StallDisk();
  void ChangePartition();
  void ChangePlacement();
  void AnnouncePlacement();

  void StartNode(Node& node);
  void CrashNode(Node& node);
  void FinishWrite(Node& node);
  // Sometimes leaves the outputs for a later step, as a driver that batches inputs does.
  void FinishStep(Node& node);
  void TakeOutputs(Node& node);
  void CheckPromotion(const Core& leader);
  void CheckReads(Node& node);

  uint64_t DrawBelow(uint64_t limit) { return random_() % limit; }
  Node& DrawNode() { return nodes_[DrawBelow(nodes_.size())]; }
  // Returns a leader, or else a random node.
  Node& DrawLeader();
  Node& GetNode(MemberId member) { return nodes_.at(ToInteger(member.node)); }

  std::mt19937_64 random_;
  CoreCoverage& coverage_;
  const LogFault log_fault_;
  HostOptions options_;
  Placement initial_placement_;
  Placement placement_;
  std::deque<Node> nodes_;
  std::deque<Message> messages_;
  std::deque<SnapshotTransfer> transfers_;
  SafetyChecker checker_;
  bool has_faults_ = false;
};

}  // namespace rostrum::raft
