// The soft state that spreads without the controller: suspicions, leaders and conditions. Merging
// is commutative and idempotent, so nodes converge whatever the order of messages.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <vector>

#include "cluster/cluster_view.h"
#include "raft/group.h"

namespace rostrum {

enum class SuspicionLevel : uint8_t {
  kRefuted,     // The node has answered the reports of the previous round.
  kReported,    // One observer reports that the node is silent.
  kUnanswered,  // It has not answered the probes of a waiting node and of a witness.
  kConfirmed,   // At least two observers report it.
};

struct SuspicionRecord {
  NodeId node{};
  Incarnation incarnation{};
  uint32_t round = 0;  // Only `node` increments it, which voids the earlier reports.
  SuspicionLevel level = SuspicionLevel::kRefuted;
  NodeId observer{};  // Set for kReported.

  bool operator==(const SuspicionRecord&) const = default;
};

struct LeaderRecord {
  RaftGroupId group{};
  raft::Term term{};
  NodeId leader{};
};

struct ConditionRecord {
  NodeId node{};
  Incarnation incarnation{};
  uint64_t revision = 0;  // Only `node` increments it.
  NodeCondition condition;
};

struct GossipRecords {
  std::vector<SuspicionRecord> suspicions;
  std::vector<LeaderRecord> leaders;
  std::vector<ConditionRecord> conditions;

  bool IsEmpty() const { return suspicions.empty() && leaders.empty() && conditions.empty(); }
};

// Has at most one record of each kind per live node, and one per group.
class GossipState {
 public:
  explicit GossipState(const SpaceSettings& settings) : settings_(settings) {}

  // Returns the records that changed. Ignores those about incarnations that are not live in `map`.
  GossipRecords Merge(const GossipRecords& records, const ClusterMap& map, TimePoint now);
  void RemoveEndedIncarnations(const ClusterMap& map);

  // These return a record to merge. There is no refutation unless `node` is reported.
  SuspicionRecord MakeReport(NodeId node, Incarnation incarnation, NodeId observer) const;
  std::optional<SuspicionRecord> MakeRefutation(NodeId node) const;

  GossipRecords ListRecords() const;
  // Equal on two nodes that have the same records.
  uint64_t digest() const { return digest_; }

  // Sets the leaders, suspects and conditions of `snapshot`, and returns the time at which they
  // next change.
  TimePoint FillSnapshot(ClusterSnapshot& snapshot, TimePoint now) const;

 private:
  struct Suspicion {
    SuspicionRecord record;
    TimePoint report_time;  // When this node learned of the round's first report.
  };

  bool MergeSuspicion(SuspicionRecord record, TimePoint now);

  SpaceSettings settings_;
  std::map<NodeId, Suspicion> suspicions_;
  std::set<NodeId> reported_nodes_;  // Those of `suspicions_` that have not refuted.
  std::map<RaftGroupId, LeaderRecord> leaders_;
  std::map<NodeId, ConditionRecord> conditions_;
  uint64_t digest_ = 0;
};

}  // namespace rostrum
