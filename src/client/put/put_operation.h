#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string_view>

#include "client/memory/object_encoding.h"
#include "client/put/put_reservation.h"
#include "client/session.h"
#include "protocol/names.h"

namespace rostrum::client {

// One put, through all of its attempts. They share a PutId, so at most one commits (I2).
// One thread at a time may use it.
class PutOperation {
 public:
  // Empty while the put is unfinished.
  using Outcome = std::optional<Result<VersionInfo>>;

  // Validates the arguments.
  static Result<std::unique_ptr<PutOperation>> Create(std::shared_ptr<Session> session,
                                                      std::string_view name,
                                                      const EncodedPayload& payload,
                                                      const PutOptions& options);

  // For an allocation: reserves the first copy before EnterOrder. Returns null if it is inline.
  Result<const PutReservation*> Reserve(CallContext& call);
  void SetSource(ObjectMemory source) { source_ = std::move(source); }
  // For an import, whose attributes need not satisfy the rules for new ones.
  void SetStoredAttributes(std::string text) { header_.metadata.attributes = std::move(text); }
  // The put fails with kNotFound if its stream was deleted after `call_epoch`.
  void SetRestoredVersion(Version version, Epoch call_epoch) {
    header_.restored_version = version;
    restore_epoch_ = call_epoch;
  }
  // Makes the put restore the version of `object` instead of publishing a new one.
  void SetRegeneratedObject(ObjectId object, const RegenerationOptions& options) {
    header_.regenerated_object = object;
    header_.regeneration = options;
    header_.metadata.run = 0;  // Its node must not count the worker as a rank of that run.
  }

  // Fixes the put's position among the puts of its name. The methods below require it.
  void EnterOrder() {
    ticket_ = std::make_shared<PutSequencer::Ticket>(
        header_.regenerated_object ? session_->regeneration_sequencer : session_->put_sequencer,
        header_.name, GetRunStep());
  }

  // An interruption check, such as a Python signal handler, can put to the name of the put that it
  // has suspended. The later put must not overtake that one and cannot wait for its call, so a
  // continuation replaces the suspended attempt. Each call advances that until its own deadline.
  // Runs `function(call)` that way. If it is replaced, success means that the put has its outcome.
  Status RunSuspendably(CallContext& call, const std::function<Status(CallContext&)>& function);

  // Writes the object and sends its commit, unless that is outstanding or the put has its outcome.
  // An error ends the put. An inline put that would wait for the retry of an earlier one only
  // copies its payload, and Advance or Finish sends it.
  Status SendAttempt(CallContext& call);
  // After SendAttempt, makes a private copy of an uploaded payload, unless that is large.
  void CopyUploadedSource();
  // True if further attempts do not need the memory of the payload.
  bool OwnsSource() const { return source_checksum_.has_value(); }

  // Runs the put to its end.
  Result<VersionInfo> Finish(CallContext& call);
  // Like Finish, but waits neither for a connection or a reply nor for other puts.
  Outcome Advance(CallContext& call);

  // Has the node refuse the outstanding request, if there is one, instead of waiting for capacity.
  void CancelCapacityWait() const;
  // True if no request is outstanding, and the next one waits for an earlier put of the name.
  bool IsRetryBlocked() const { return !commit_ && !reservation_ && ticket_->HasPredecessor(); }
  bool may_have_committed() const { return may_have_committed_; }
  // Asks the shard to refuse the unanswered attempts, unless no node is connected. Advance handles
  // the reply like that to a commit. Requires IsRetryBlocked.
  void SendCancellation(const CallContext& call);

  const std::string& name() const { return header_.name; }
  std::optional<int64_t> step() const { return header_.metadata.step; }
  bool HasOutcome() const { return outcome_.has_value(); }
  // The outstanding commit, if there is one.
  const std::optional<PendingReply<session::PutReply>>& commit() const { return commit_; }

 private:
  PutOperation(std::shared_ptr<Session> session, session::PutHeader header, ObjectMemory source);
  PutOperation(const PutOperation&) = default;

  Status FinishSuspendedPredecessors(CallContext& call);
  void CreateContinuation();
  // An error is that of `call`, and leaves the put running.
  Status FinishContinuation(CallContext& call);
  Status SendUnlessOutstanding(CallContext& call);

  std::optional<RunStep> GetRunStep() const {
    if (header_.metadata.run == 0 || !step() || header_.restored_version) return std::nullopt;
    return RunStep{header_.metadata.run, *header_.metadata.step};
  }
  // True if this put may have to wait for `earlier`, which belongs to the same session.
  bool MayFollow(const PutOperation& earlier) const {
    return earlier.name() == name() ||
           (GetRunStep() && earlier.GetRunStep() && earlier.step() < step() &&
            GetStreamName(earlier.name()) == GetStreamName(name()));
  }
  bool IsInline() const { return header_.size <= kMaxInlineBytes; }
  // Runs `attempt` with the current connection until it succeeds or fails permanently.
  template <typename Attempt>
  Status RunWithFailover(CallContext& call, Attempt attempt);
  Status BeginAttempt(const Connection& connection, CallContext& call);
  Status RequestCopy(const std::shared_ptr<Connection>& connection, CallContext& call);
  Status ReserveCopy(const std::shared_ptr<Connection>& connection, CallContext& call);
  Status SendOnConnection(const std::shared_ptr<Connection>& connection, CallContext& call);
  Status SendInline(const std::shared_ptr<Connection>& connection, CallContext& call);
  Status SendInlineOrDefer(const std::shared_ptr<Connection>& connection, CallContext& call);
  // Makes the request's data the source of further attempts.
  Result<std::shared_ptr<session::PutInlineRequest>> CopyInlineSource();
  // Requires BeginAttempt.
  Status SendInlineRequest(const std::shared_ptr<Connection>& connection, const CallContext& call);
  Status AdvanceAttempt(const std::shared_ptr<Connection>& connection, CallContext& call);
  Status WriteCopy(CallContext& call);
  Status WriteAndCommit(CallContext& call);
  Status SendCommit(PutReservation reservation, const CallContext& call);
  Status VerifySource(uint64_t checksum) const;
  // Ends an attempt that failed before its commit was sent. Returns true if another may follow.
  bool AbortAttempt(const Status& error, const Connection& connection, const CallContext& call);
  // Ends the attempt whose commit has a reply, or has none because of `wait_status`. After a stale
  // epoch, a put that is not inline only repeats its commit.
  Outcome EndAttempt(const Status& wait_status, const CallContext& call);
  void ReleasePinnedSource();
  void MarkAttemptEnded();
  bool CanRetry(const Status& error, const CallContext& call) const;
  Status MakeFinalError(const Status& error) const;

  const std::shared_ptr<Session> session_;
  session::PutHeader header_;
  std::optional<Epoch> restore_epoch_;
  ObjectMemory source_;
  std::optional<uint64_t> source_checksum_;  // Set once `source_` is an immutable copy.
  uint64_t commit_checksum_ = 0;             // Of the last CommitPut.
  std::function<Status(uint64_t)> verify_source_;
  std::optional<PutReservation> reservation_;
  std::optional<PendingReply<session::PutReply>> commit_;
  std::optional<PutReservation> commit_reservation_;  // Set if `commit_` is a CommitPut.
  TimePoint commit_deadline_;
  std::shared_ptr<PutSequencer::Ticket> ticket_;
  uint32_t attempt_count_ = 0;
  TimePoint retry_time_;  // No attempt begins before it.
  bool is_refused_by_order_ = false;
  bool may_have_committed_ = false;
  PutOperation* suspended_put_ = nullptr;  // The put from within which this one runs.
  TimePoint deadline_;                     // Of the call that runs the put.
  std::shared_ptr<PutOperation> continuation_;
  Outcome outcome_;
};

}  // namespace rostrum::client
