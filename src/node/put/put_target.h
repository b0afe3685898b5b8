#pragma once

#include <memory>
#include <optional>

#include "base/notifier.h"
#include "node/put/put_plan.h"
#include "node/put/put_services.h"

namespace rostrum {

// The state that the targets of one put share with its coordinator.
struct PutProgress {
  Notifier changed;
  Duration max_stall_time;  // A target that answers but stays stalled for this long fails.
  std::shared_ptr<Copy> local_copy;
  // The node to which the client writes. Without a local copy, the first target that reserves.
  std::optional<NodeId> entry_node;
  bool is_written = false;  // The client has sent the whole object.
  bool has_enough_claims = false;
  uint32_t transfer_count = 0;  // This put's part of PutRates::transfer_count.
  uint64_t sent_bytes = 0;      // This put's part of PutRates::sent_bytes.
  boost::container::small_vector<NodeId, 2> complete_nodes;  // The targets that have every chunk.
};

// The coordinator's link to one remote copy of an uncommitted object. It polls the copy's node and
// measures the transfer, and takes no decision.
class PutTarget {
 public:
  struct Role {
    bool is_hedge = false;            // Its bytes are beyond those that protection needs.
    std::optional<NodeId> slow_node;  // If set, it starts as a trial.
  };

  PutTarget(PutServices& services, PutProgress& put, NodeId node, StoreReplicaRequest request,
            Role role);
  ~PutTarget();

  NodeId node() const { return state_.node; }
  DomainId domain() const { return state_.domain; }
  bool is_for_consumer() const { return request_.is_for_consumer; }
  bool has_reservation() const { return request_.is_renewal; }
  bool is_busy() const { return is_busy_; }  // It has failed only for that reason.
  uint64_t received_bytes() const { return state_.received_bytes; }
  const std::optional<ReplicaClaim>& claim() const { return claim_; }
  uint64_t checksum() const { return checksum_; }  // Of the claimed copy.
  const Status& failure() const { return failure_; }
  std::optional<NodeId> slow_node() const { return state_.slow_node; }

  // True if the coordinator's latest commit request has the target's claim.
  bool is_submitted() const { return is_submitted_; }
  void set_is_submitted(bool is_submitted) { is_submitted_ = is_submitted; }

  // Takes the time and the node's suspicion into account.
  const TargetState& UpdateState();
  // A reserved or claimed target is also active.
  bool IsActive() const { return state_.IsActive(services_.loop.GetTime()); }
  bool IsReserved() const { return has_reservation() && IsActive(); }
  bool IsClaimed() const { return claim_ && IsActive(); }

  void set_is_slow(bool is_slow) { state_.is_slow = is_slow; }
  void ClearSlowNode() { state_.slow_node.reset(); }
  void SetMode(TargetMode mode);
  void SetSource(NodeId source);
  void MarkFailed(Status failure);
  // Discards a claim that is less durable, and asks the node for another.
  void RequireDurability(Durability durability);

 private:
  void RestartPolling();
  Task<> PollUntilClaimed();
  Status RecordReply(const StoreReplicaReply& reply);
  void RecordProgress(const ReplicaProgress& progress);
  bool IsSourceComplete() const;
  Duration GetSilenceTimeout() const;
  Duration GetStallTimeout(const ReplicaProgress& progress) const;
  Duration GetPollInterval() const { return services_.view.settings().GetSuspicionTimeout() / 4; }
  Task<> RenewClaim();

  PutServices& services_;
  PutProgress& put_;
  const bool is_hedge_;
  const TimePoint start_time_;
  StoreReplicaRequest request_;
  TargetState state_;
  TransferMeter meter_;
  std::optional<ReplicaClaim> claim_;
  uint64_t checksum_ = 0;
  bool is_submitted_ = false;
  bool is_busy_ = false;
  uint64_t link_bytes_ = 0;  // The last sum of the counters of the links at both ends.
  TimePoint progress_time_;  // When the copy, or a queue that it waits in, last advanced.
  uint64_t activity_count_ = 0;
  TimePoint activity_time_;           // When its fetch was last active, or had nothing to fetch.
  uint64_t activity_link_bytes_ = 0;  // What its node had received then.
  Status failure_;
  std::shared_ptr<void> progress_registration_;
  TaskGroup polling_;
  TaskGroup peer_watch_;
};

}  // namespace rostrum
