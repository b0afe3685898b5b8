#pragma once

#include <optional>

#include "node/put/commit_order.h"
#include "node/put/put_copies.h"
#include "node/put/quota_charge.h"
#include "protocol/directory_messages.h"
#include "protocol/session_messages.h"

namespace rostrum {

// Coordinates one attempt of a put: the bytes first, then the record, then the acknowledgement
// (I1). Destroying it at any point is safe, because the shard decides on every claimed copy (I3).
class PutOperation {
 public:
  PutOperation(PutServices& services, session::PutHeader header, Bytes inline_data)
      : services_(services), header_(std::move(header)), inline_data_(std::move(inline_data)) {}

  // The first call fixes the put's position in `order`.
  void EnterOrder(CommitOrder& order) {
    // A regeneration creates no version, so it has a queue of its own. No name contains '*'.
    if (!ticket_) ticket_.emplace(order, header_.name + (header_.regenerated_object ? "*" : ""));
  }
  void SetId(PutId id, std::optional<uint64_t> predecessor_timestamp) {
    header_.id = id;
    header_.predecessor_timestamp = predecessor_timestamp;
  }

  // See CommitRequest.
  void set_call_epoch(std::optional<Epoch> epoch) { call_epoch_ = epoch; }

  // Makes a refusal with kBackpressure final, as if the deadline had passed.
  void CancelCapacityWait() {
    may_wait_for_capacity_ = false;
    if (ticket_) ticket_->InterruptWait();
  }

  // Reserves the copies and starts their replication. Must succeed before the calls below.
  Task<Status> Reserve(TimePoint deadline);

  // True if the shard had decided the put while it lacked capacity or quota. It then has no copies,
  // and Commit returns that decision.
  bool is_decided() const { return decision_.has_value(); }
  Status GetRefusal() const { return decision_ ? decision_->status() : Status(); }
  // Makes this node's next uploads avoid the entry node. Requires Reserve.
  void RecordFailedUpload();
  // Null if the stream has no quota. Requires Reserve.
  QuotaCharge* FindQuotaCharge() { return quota_charge_ ? &*quota_charge_ : nullptr; }
  const PutCopies& copies() const { return copies_.value(); }

  // Waits for the session's earlier puts to the name and for complete copies with `checksum`, and
  // commits the version. Requires EnterOrder.
  Task<Result<session::PutReply>> Commit(uint64_t checksum, TimePoint deadline);

 private:
  // Repeats `attempt` until it succeeds, fails permanently, or the put is decided.
  Task<Status> RetryWhileRefused(Task<Status> (PutOperation::*attempt)(TimePoint),
                                 TimePoint deadline);
  // Fails with kInvalidArgument if no retirement could make room for the object.
  Status CheckObjectCanFit() const;
  Task<Status> AttemptReservation(TimePoint deadline);
  Task<Status> AttemptCopyReservation(TimePoint deadline);
  void TakeReplicas();
  Task<Status> AttemptQuotaCharge(TimePoint deadline);
  Task<> QueryDecision();
  // True if the commit may be sent before the reply to that of the preceding put.
  bool IsPipelined() const;
  // Waits until the put may send its commit.
  Task<Status> AwaitPredecessors(TimePoint deadline);
  Status MakeOrderError() const;
  bool IsWaitCancelled(const Status& refusal) const {
    return !may_wait_for_capacity_ && refusal.code() == ErrorCode::kBackpressure;
  }
  CommitRequest MakeCommitRequest(uint64_t checksum) const;
  Task<Result<CommitReply>> CommitClaims(uint64_t checksum, TimePoint deadline);
  Status TranslateCommitError(const Status& error) const;

  PutServices& services_;
  session::PutHeader header_;
  const Bytes inline_data_;
  std::optional<Epoch> call_epoch_;
  ObjectDescriptor object_;
  bool awaits_sample_ = false;     // The producer was unverified at the reservation.
  bool was_out_of_order_ = false;  // The shard has refused a pipelined commit.
  bool relies_on_lineage_ = false;
  bool may_forward_ = true;
  bool has_attempted_reservation_ = false;
  bool was_refused_ = false;            // An attempt has lacked capacity.
  uint32_t missing_replica_count_ = 0;  // With which the first copy was admitted.
  bool may_wait_for_capacity_ = true;
  std::optional<CommitOrder::Ticket> ticket_;
  std::optional<QuotaCharge> quota_charge_;
  std::optional<PutCopies> copies_;
  std::optional<Result<CommitReply>> decision_;
  bool has_unanswered_commit_ = false;
  bool is_refused_ = false;  // The shard has decided that no attempt of the put commits.
};

}  // namespace rostrum
