#pragma once

#include <cstdint>
#include <deque>
#include <list>
#include <map>
#include <optional>
#include <set>
#include <type_traits>
#include <vector>

#include "cluster/rack_spread.h"
#include "directory/leader_context.h"
#include "directory/repair/fixed_repair_window.h"
#include "directory/repair/repair_backlog.h"
#include "directory/repair/repair_race.h"
#include "directory/repair/repair_window.h"
#include "directory/subscription/subscription_service.h"

namespace rostrum {

// Restores the protection of a shard's versions, and moves replicas off draining nodes. Each
// surviving holder has its own queue and window, so all of them send at once, each to many targets.
// The state is soft: a new leader rebuilds it from the health of the versions.
class RepairScheduler {
 public:
  RepairScheduler(const LeaderContext& context, const ShardSubscriptions& subscriptions);

  // Repairs the version until it is protected, retired or without a live replica.
  void EnqueueVersion(VersionId id);

 private:
  // The fixed window needs no ramp-up, and overlaps a large transfer with the previous one's
  // commit. It is off because on slow links it delays foreground transfers by seconds. Try it on
  // fast links with few shards. See journal/repair-scheduling.md.
  static constexpr bool kUsesFixedWindow = false;

  struct Source {
    // By the number of domains that have a replica, so the least protected versions come first.
    std::map<size_t, std::deque<VersionId>> queues;
    size_t queued_count = 0;
    size_t batched_count = 0;   // The versions of its running batches.
    TimePoint next_hedge_time;  // Postponed by each transfer that ends, and by each hedge.
    Duration hedge_backoff{};
    TimePoint backoff_end_time;
    double spare_bytes_per_second = 0;  // Of its link. It is 0 unless over half of that is idle.
    size_t monitored_count = 0;         // The transfers that move chunks. `monitor` runs for them.
    TaskGroup monitor;
    std::multimap<double, NodeId> fast_targets;  // Of its fastest transfers, by bytes per second.
    std::conditional_t<kUsesFixedWindow, FixedRepairWindow, AdaptiveRepairWindow> window;
  };

  struct Target {
    uint64_t active_bytes = 0;
    TimePoint demoted_until;
    TimePoint excluded_until;  // Set when a request fails.
    TimePoint slow_until;      // Set when another target was faster.
    std::list<Future<Result<Bytes>>> pending_replies;
  };

  struct Transfer {
    VersionId version{};
    NodeId source{};
    NodeId target{};  // A hedge is a copy of the transfer with another target.
    uint64_t size = 0;
    TimePoint start_time;
  };

  bool NeedsRepair(VersionId id) const;
  // Returns true if the version needs a new transfer. Ends its repair if it needs none at all.
  bool ReassessRepair(VersionId id);
  bool IsUsableSource(const Replica& replica) const;
  bool HasUsableReplica(VersionId id, NodeId node) const;
  DomainList ListProtectingDomains(VersionId id) const;
  bool CanAddProtection(NodeId node, const DomainList& covered_domains) const;
  bool IsUsableTarget(NodeId node, const DomainList& covered_domains) const;
  // Takes `batch_target` instead of a random node if it is suitable.
  std::optional<NodeId> ChooseTarget(VersionId id, std::optional<NodeId> batch_target = {});
  std::optional<NodeId> TakeFastTarget(const Transfer& transfer);
  RackSpread::RackList ListAvoidedRacks(VersionId id);
  uint64_t EstimateTargetLoad(NodeId node, uint64_t size);
  std::optional<NodeId> SampleTarget(const DomainList& covered_domains,
                                     const RackSpread::RackList& avoided_racks);

  Task<> DispatchRepairs();
  void AssignSource(VersionId id);
  // Starts one transfer, or the batches of one slice of the queue. Returns the number of versions
  // that it took, which is 0 if the source has an empty queue or a full window.
  size_t StartNextTransfers(NodeId source_node);
  static VersionId PopVersion(Source& source);
  ReplicateVersionRequest MakeRequest(const Transfer& transfer);
  Task<> RunTransfer(Transfer transfer);
  Task<Status> RequestReplica(Transfer transfer, ReplicateVersionRequest request);
  // Fails with kCancelled if the target becomes unresponsive.
  Task<Result<Bytes>> CallTarget(Transfer transfer, MessageType type, Bytes request);

  static size_t GetBatchSizeLimit(const Source& source);
  bool CanJoinBatch(VersionId id) const;
  // `transfers` have one source and one target.
  void StartBatch(std::vector<Transfer> transfers);
  Task<> RunBatch(Transfer batch, std::vector<Transfer> transfers, Bytes request);

  Task<> MonitorSource(NodeId source_node);
  Task<> HedgeSlowTransfer(Transfer transfer, RepairRace& race);
  bool IsSlow(const Transfer& transfer, std::optional<double> remaining_seconds) const;
  Duration GetHedgeInterval() const { return context_.GetFailureTimeout() / 8; }
  void FinishTransfer(const Transfer& transfer);
  void RecordRate(const Transfer& transfer, double bytes_per_second);
  void RecordOutcome(const Transfer& transfer, ErrorCode code);
  // Repeats the version's repair if it still needs one.
  void EndAttempt(VersionId id, ErrorCode code);

  void DeferVersion(VersionId id);
  Task<> RetryDeferredVersions();
  Task<> CancelTransfersToFailedTargets();

  const LeaderContext& context_;
  const ShardState& state_;
  const ShardSubscriptions& subscriptions_;
  std::set<NodeId> subscriber_nodes_;
  TimePoint subscriber_nodes_expiry_time_;
  RackSpread racks_{context_.view()};
  RepairBacklog backlog_;
  // Queues may contain an id more than once, or after its version has retired. Each id is checked
  // when it is taken, and DeferVersion merges the duplicates that remain.
  std::deque<VersionId> unassigned_versions_;
  std::deque<VersionId> deferred_versions_;
  double max_bytes_per_second_ = 0;   // Of the completed transfers.
  double link_bytes_per_second_ = 0;  // The most that any source has sent, for two intervals.
  std::map<NodeId, Source> sources_;
  std::set<NodeId> ready_sources_;  // These may be able to start a transfer.
  Notifier work_added_;
  std::map<NodeId, Target> targets_;
  TaskGroup retry_task_;
  TaskGroup tasks_;
};

}  // namespace rostrum
