#pragma once

#include <memory>
#include <optional>

#include "base/notifier.h"
#include "node/put/put_services.h"

namespace rostrum {

// The state that the targets of one put share with its coordinator.
struct PutProgress {
  Notifier target_changed;
  Duration max_stall_time;  // A target that answers but stays stalled for this long fails.
  std::shared_ptr<Copy> local_copy;
  // The node to which the client writes. Without a local copy, the first target that reserves.
  std::optional<NodeId> entry_node;
  bool is_written = false;  // The client has sent the whole object.
  bool has_enough_claims = false;
};

// The coordinator's view of one remote copy of an uncommitted object. It polls the copy's node.
class PutTarget {
 public:
  PutTarget(PutServices& services, PutProgress& put, NodeId node, StoreReplicaRequest request);

  NodeId node() const { return node_; }
  DomainId domain() const { return domain_; }
  bool is_for_consumer() const { return request_.is_for_consumer; }
  bool has_reservation() const { return request_.is_renewal; }
  const StoreReplicaReply& state() const { return state_; }
  const Status& failure() const { return failure_; }

  // True if the coordinator's latest commit request has the target's claim.
  bool is_submitted() const { return is_submitted_; }
  void set_is_submitted(bool is_submitted) { is_submitted_ = is_submitted; }

  TargetState DescribeState() const;
  void StartInterval() { interval_start_bytes_ = state_.received_bytes; }
  void set_is_slow(bool is_slow) { is_slow_ = is_slow; }

  // An active target is not failed, stalled, slow or suspect. A reserved or claimed one is also
  // active.
  bool IsActive() const { return DescribeState().IsActive(services_.loop.GetTime()); }
  bool IsReserved() const { return has_reservation() && IsActive(); }
  bool IsClaimed() const { return state_.claim && IsActive(); }

  void MarkFailed(Status failure);
  // Discards a claim that is less durable, and asks the node for another.
  void RequireDurability(Durability durability);

 private:
  Task<> PollUntilClaimed();
  void SetStallTime(TimePoint reply_due_time);
  Status RecordProgress(uint64_t received_bytes);
  uint32_t GetCongestionFactor() const;
  Duration GetProgressTimeout() const {
    return 2 * GetCongestionFactor() * services_.view.settings().GetSuspicionTimeout();
  }
  Duration GetPollInterval() const { return services_.view.settings().GetSuspicionTimeout() / 4; }
  Task<> RenewClaim();

  PutServices& services_;
  PutProgress& put_;
  const NodeId node_;
  const DomainId domain_;
  StoreReplicaRequest request_;
  StoreReplicaReply state_;
  bool is_submitted_ = false;
  bool is_slow_ = false;
  uint64_t interval_start_bytes_ = 0;
  TimePoint progress_deadline_;
  TimePoint stall_time_;  // Without a reply or progress by then, the target is hedged.
  Status failure_;
  TaskGroup polling_;
  TaskGroup peer_watch_;
};

}  // namespace rostrum
