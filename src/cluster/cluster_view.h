#pragma once

#include <algorithm>
#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>
#include <memory>
#include <optional>
#include <utility>

#include "base/notifier.h"
#include "protocol/cluster_map.h"
#include "protocol/node_condition.h"

namespace rostrum {

// What a node believes about the cluster at one moment. Only `map` is authoritative.
struct ClusterSnapshot {
  std::shared_ptr<const ClusterMap> map = std::make_shared<ClusterMap>();
  Incarnation local_incarnation{};  // If it is not 0, it is live in `map`.
  boost::container::flat_set<NodeId> suspects;
  boost::container::flat_map<RaftGroupId, NodeId> leaders;
  bool is_isolated = false;  // This node cannot reach most of the nodes that it probes.
  // The suspects that have been silent for long enough to be declared dead.
  boost::container::flat_set<NodeId> expired_suspects;
  bool is_overloaded = false;                                    // See OverloadDetector.
  boost::container::flat_map<NodeId, NodeCondition> conditions;  // Without the default ones.

  NodeCondition GetCondition(NodeId node) const {
    const auto entry = conditions.find(node);
    return entry == conditions.end() ? NodeCondition() : entry->second;
  }
  bool operator==(const ClusterSnapshot&) const = default;
};

// One event loop's copy of the latest ClusterSnapshot. References into it are invalid after a
// suspension.
class ClusterView {
 public:
  ClusterView(EventLoop& loop, NodeId local_node, const SpaceSettings& settings)
      : local_node_(local_node), settings_(settings), changed_(loop) {}

  NodeId local_node() const { return local_node_; }
  Incarnation local_incarnation() const { return snapshot_.local_incarnation; }
  const SpaceSettings& settings() const { return settings_; }
  const ClusterSnapshot& snapshot() const { return snapshot_; }
  const ClusterMap& map() const { return *snapshot_.map; }

  // True while the space is initialized and this process is a live member of it.
  bool IsReady() const { return map().is_ready && local_incarnation() != Incarnation{}; }

  // True during this process's last flush.
  bool is_exiting() const { return is_exiting_; }
  void BeginExit() { is_exiting_ = true; }

  // See MtuMonitor. It is set only on the data plane.
  bool is_quarantined() const { return is_quarantined_; }
  void set_quarantined(bool is_quarantined) { is_quarantined_ = is_quarantined; }

  // True if `node` is neither unknown, dead nor suspect.
  bool IsResponsive(NodeId node) const {
    const NodeEntry* entry = map().FindNode(node);
    return entry != nullptr && entry->state != NodeState::kDead &&
           !snapshot_.suspects.contains(node);
  }

  // True if `node` works, but much slower than others. Choose it only if no other node will do.
  bool IsDegraded(NodeId node) const { return snapshot_.GetCondition(node).IsDegraded(); }

  // True if the local node may declare itself degraded. A fault of many nodes must leave most in
  // use.
  bool AllowsDegradation() const {
    constexpr size_t kNodesPerDegradedNode = 5;
    const size_t count = std::ranges::count_if(snapshot_.conditions, [this](const auto& entry) {
      return entry.first != local_node_ && entry.second.IsDegraded();
    });
    return IsReady() && count < std::max<size_t>(1, map().nodes.size() / kNodesPerDegradedNode);
  }

  // Returns the most recently announced leader.
  std::optional<NodeId> FindLeader(RaftGroupId group) const {
    const auto entry = snapshot_.leaders.find(group);
    return entry == snapshot_.leaders.end() ? std::nullopt : std::optional(entry->second);
  }

  Notifier::Waiter WaitForChange(TimePoint deadline = kNoDeadline) {
    return changed_.Wait(deadline);
  }

  void Update(ClusterSnapshot snapshot) {
    snapshot_ = std::move(snapshot);
    changed_.NotifyAll();
  }

 private:
  NodeId local_node_;
  SpaceSettings settings_;
  ClusterSnapshot snapshot_;
  bool is_exiting_ = false;
  bool is_quarantined_ = false;
  Notifier changed_;
};

}  // namespace rostrum
