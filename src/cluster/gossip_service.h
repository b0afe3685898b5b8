#pragma once

#include <functional>
#include <optional>
#include <set>
#include <utility>

#include "cluster/condition_monitor.h"
#include "cluster/discovery.h"
#include "cluster/failure_detector.h"
#include "cluster/map_history.h"
#include "cluster/overlay.h"
#include "cluster/overload_detector.h"
#include "cluster/peer_prober.h"

namespace rostrum {

// Drives the overlay: exchanges heartbeats with the neighbors, floods map deltas and gossip records
// to them, repairs missed floods by anti-entropy, and publishes the resulting snapshots. An idle
// node sends only heartbeats, whatever the size of the space (I10).
class GossipService {
 public:
  // Each snapshot goes to `view` and to `publish_snapshot`. Maps before `min_epoch` are ignored.
  GossipService(Rpc& rpc, ClusterView& view, Discovery& discovery, Epoch min_epoch,
                std::function<void(const ClusterSnapshot&)> publish_snapshot);

  void AnnounceLeader(RaftGroupId group, raft::Term term);
  // Exchanges state with `node`, and returns whether it answered in time.
  Task<bool> SyncWithNode(NodeId node, Duration timeout);
  // Fetches the map from `node` in the background, if `epoch` is newer than this node's map.
  void CatchUp(NodeId node, Epoch epoch);

 private:
  const ClusterMap& map() const { return *history_.map(); }
  Incarnation GetLocalIncarnation() const;

  Task<> RunHeartbeats();
  void SendHeartbeat(NodeId node, bool is_receiving, bool is_reply);
  void CheckLinks(TimePoint scheduled_time);
  void ReportUnansweredProbes(NodeId node);
  void AnnounceCondition();
  bool MayBeIsolated() const;
  Task<> ProbeForIsolation();

  void StartSync(NodeId node);
  Task<> FetchMap(NodeId node, Epoch epoch);
  void ApplyDeltas(const std::vector<MapDelta>& deltas, NodeId sender);
  void OnMapChanged(NodeId sender);
  void MergeRecords(const GossipRecords& records, NodeId sender);
  void ScheduleFlood(NodeId sender);
  Task<> RunFloods();
  void PublishSnapshot();

  void HandleHeartbeat(const HeartbeatNotice& heartbeat);
  void HandleGossip(const GossipNotice& notice);
  Result<SyncReply> HandleSync(const SyncRequest& request);
  void HandlePublishMap(PublishMapNotice notice);

  Rpc& rpc_;
  EventLoop& loop_;
  ClusterView& view_;
  Discovery& discovery_;
  const Epoch min_epoch_;
  std::function<void(const ClusterSnapshot&)> publish_snapshot_;
  NodeDescription local_node_;
  Duration suspicion_timeout_;

  MapHistory history_;
  DomainSizes domain_sizes_;
  GossipState state_;
  FailureDetector detector_;
  PeerProber prober_;
  ConditionMonitor condition_monitor_{rpc_, view_, detector_, [this] { AnnounceCondition(); }};
  uint64_t condition_revision_ = 0;
  OverloadDetector overload_{view_.settings()};
  bool is_isolated_ = false;
  TimePoint next_publish_time_ = kNoDeadline;
  std::set<std::pair<NodeId, Epoch>> pending_fetches_;

  std::optional<GossipNotice> pending_flood_;
  NodeId flood_origin_{};  // The neighbor that already has all of `pending_flood_`, or this node.

  TaskGroup heartbeat_task_;
  TaskGroup probe_task_;
  TaskGroup flood_task_;
  TaskGroup call_tasks_;
  RpcHandlers handlers_;
};

}  // namespace rostrum
