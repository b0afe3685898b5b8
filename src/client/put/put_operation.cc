#include "client/put/put_operation.h"

#include <algorithm>
#include <thread>
#include <vector>

#include "base/scope_exit.h"
#include "client/runs.h"
#include "protocol/lineage_messages.h"
#include "protocol/names.h"
#include "protocol/put_messages.h"

namespace rostrum::client {
namespace {

// A put that used up its timeout on earlier attempts, or while it waited for capacity, still gets
// this long to commit, which avoids an unknown outcome.
constexpr Duration kMinCommitTimeout = kReplyMargin / 2;

constexpr Duration kContinuationPollInterval = std::chrono::milliseconds(1);

// Up to this size, a copy of an uploaded payload takes less time than the wait for its commit.
constexpr uint64_t kMaxCopiedUploadBytes = kMiB;

thread_local PutOperation* running_put = nullptr;

}  // namespace

Result<std::unique_ptr<PutOperation>> PutOperation::Create(std::shared_ptr<Session> session,
                                                           std::string_view name,
                                                           const EncodedPayload& payload,
                                                           const PutOptions& options) {
  ROSTRUM_RETURN_IF_ERROR(ValidateName(name));
  ROSTRUM_RETURN_IF_ERROR(ValidateAttributes(options.attributes));
  if (options.lineage) ROSTRUM_RETURN_IF_ERROR(ValidateLineage(*options.lineage));
  if (options.single_replica && !options.lineage)
    return Status(ErrorCode::kInvalidArgument, "single_replica requires lineage");
  if (payload.size > kMaxObjectBytes) {
    return MakeError(ErrorCode::kInvalidArgument, "data has {} bytes; the limit is {}",
                     payload.size, kMaxObjectBytes);
  }
  const Result<RunId> run = ResolveRun(name, options.run);
  ROSTRUM_RETURN_IF_ERROR(run);
  session::PutHeader header{.name = std::string(name),
                            .size = payload.size,
                            .metadata = {payload.kind, options.step, options.attributes, *run},
                            .lineage = options.lineage,
                            .single_replica = options.single_replica};
  if (options.lineage && options.single_replica) {
    header.input_checksums = session->version_checksums.FindInputChecksums(*options.lineage);
  }
  if (options.sequence) {
    header.sequence = options.sequence->number;
    header.sequence_source = options.sequence->source;
  }
  std::unique_ptr<PutOperation> put(
      new PutOperation(std::move(session), std::move(header), payload.memory));
  put->verify_source_ = options.verify_source;
  return put;
}

PutOperation::PutOperation(std::shared_ptr<Session> session, session::PutHeader header,
                           ObjectMemory source)
    : session_(std::move(session)), header_(std::move(header)), source_(std::move(source)) {}

template <typename Attempt>
Status PutOperation::RunWithFailover(CallContext& call, Attempt attempt) {
  while (true) {
    const Result<std::shared_ptr<Connection>> connection =
        reservation_ ? reservation_->connection() : session_->connections->GetConnection(call);
    if (!connection.ok()) return MakeFinalError(connection.status());
    const Status status = attempt(*connection);
    if (status.ok()) return {};
    if (!AbortAttempt(status, **connection, call)) return MakeFinalError(status);
  }
}

Result<const PutReservation*> PutOperation::Reserve(CallContext& call) {
  if (IsInline()) return nullptr;
  ROSTRUM_RETURN_IF_ERROR(
      RunWithFailover(call, [&](const auto& connection) { return ReserveCopy(connection, call); }));
  return &reservation_.value();
}

Status PutOperation::RunSuspendably(CallContext& call,
                                    const std::function<Status(CallContext&)>& function) {
  if (outcome_) return {};
  deadline_ = call.deadline();
  suspended_put_ = std::exchange(running_put, this);
  const ScopeExit restore_running_put([this] { running_put = suspended_put_; });
  bool is_cancelled = false;
  CallContext suspendable_call = call.WithInterruption([&](bool is_interrupted) {
    is_cancelled |= is_interrupted;
    return is_cancelled || continuation_;
  });
  Status status = FinishSuspendedPredecessors(suspendable_call);
  if (status.ok() && !continuation_) status = function(suspendable_call);
  if (continuation_ && !is_cancelled) {
    CallContext unlimited_call = call.WithDeadline(kNoDeadline);  // The put ends at `deadline_`.
    status = FinishContinuation(unlimited_call);
  }
  return outcome_ ? Status() : status;
}

Status PutOperation::FinishSuspendedPredecessors(CallContext& call) {
  std::vector<PutOperation*> predecessors;  // In call order.
  for (PutOperation* put = suspended_put_; put != nullptr; put = put->suspended_put_) {
    if (put->session_ == session_ && MayFollow(*put)) {
      predecessors.insert(predecessors.begin(), put);
    }
  }
  for (PutOperation* predecessor : predecessors) {
    if (!predecessor->continuation_) predecessor->CreateContinuation();
    ROSTRUM_RETURN_IF_ERROR(predecessor->FinishContinuation(call));
  }
  return {};
}

void PutOperation::CreateContinuation() {
  continuation_.reset(new PutOperation(*this));
  if (reservation_) {
    reservation_->Abort();
    continuation_->reservation_.reset();
    continuation_->MarkAttemptEnded();
    // Helper threads may still announce chunks of the aborted attempt under its id.
    if (!may_have_committed_) ticket_->DiscardTimestamp(0);
  }
}

Status PutOperation::FinishContinuation(CallContext& call) {
  while (!outcome_) {
    // The interruption check of `call` runs only between steps, because it may advance the put too.
    bool is_write_cancelled = false;
    CallContext put_call(deadline_, [&] { return is_write_cancelled = call.HasExpired(); });
    Outcome outcome = continuation_->Advance(put_call);
    if (outcome && !(is_write_cancelled && outcome->code() == ErrorCode::kCancelled)) {
      outcome_ = std::move(outcome);
      ticket_->Release();
      break;
    }
    if (call.HasExpired()) return MakeOrderTimeoutError(name());
    if (const auto& commit = continuation_->commit()) {
      commit->connection()->ProcessReplies([&] { return commit->HasReply(); }, kCheckInterval);
    } else {
      std::this_thread::sleep_for(kContinuationPollInterval);
    }
    ROSTRUM_RETURN_IF_ERROR(call.CheckInterruption());
  }
  return {};
}

Status PutOperation::SendAttempt(CallContext& call) {
  return RunSuspendably(call, [this](CallContext& put_call) {
    if (!IsInline()) return SendUnlessOutstanding(put_call);
    return RunWithFailover(
        put_call, [&](const auto& connection) { return SendInlineOrDefer(connection, put_call); });
  });
}

Status PutOperation::SendUnlessOutstanding(CallContext& call) {
  if (commit_) return {};
  return RunWithFailover(
      call, [&](const auto& connection) { return SendOnConnection(connection, call); });
}

Result<VersionInfo> PutOperation::Finish(CallContext& call) {
  // pthread_cancel skips EndAttempt, and later puts to the name wait for this one.
  const ScopeExit cancel_abandoned_wait([this] {
    if (!outcome_) (continuation_ ? *continuation_ : *this).CancelCapacityWait();
  });
  ROSTRUM_RETURN_IF_ERROR(RunSuspendably(call, [this](CallContext& put_call) -> Status {
    while (!outcome_) {
      ROSTRUM_RETURN_IF_ERROR(SendUnlessOutstanding(put_call));
      CallContext commit_call = put_call.WithDeadline(commit_deadline_);
      Status wait_status = commit_.value().Wait(commit_call);
      if (continuation_) return wait_status;
      outcome_ = EndAttempt(wait_status, put_call);
    }
    return {};
  }));
  return std::move(outcome_).value();
}

PutOperation::Outcome PutOperation::Advance(CallContext& call) {
  if (commit_) {
    const Status progress = commit_->CheckProgress(commit_deadline_);
    if (progress.ok() && !commit_->HasReply()) return std::nullopt;
    if (Outcome outcome = EndAttempt(progress, call); outcome || commit_) return outcome;
  }
  CallContext poll_call = call.WithDeadline(Clock::now());
  const Result<std::shared_ptr<Connection>> connection =
      reservation_ ? reservation_->connection() : session_->connections->GetConnection(poll_call);
  if (!connection.ok()) {
    if (connection.code() != ErrorCode::kCancelled && !call.HasExpired()) return std::nullopt;
    return MakeFinalError(connection.status());
  }
  const Status status = AdvanceAttempt(*connection, call);
  if (status.ok() || AbortAttempt(status, **connection, call)) return std::nullopt;
  return MakeFinalError(status);
}

void PutOperation::CancelCapacityWait() const {
  const session::CancelCapacityWaitNotice notice{header_.id};
  if (commit_) commit_->connection()->Send(notice);
  if (reservation_) reservation_->connection()->Send(notice);
}

void PutOperation::SendCancellation(const CallContext& call) {
  CallContext poll_call(Clock::now(), {});
  const auto connection = session_->connections->GetConnection(poll_call);
  if (!connection.ok()) return;
  auto cancellation = PendingReply<session::PutReply>::Start(
      *connection, session::CancelPutRequest{header_.id, header_.name});
  if (!cancellation.ok()) return;
  commit_ = std::move(*cancellation);
  commit_deadline_ = call.deadline();
}

Status PutOperation::AdvanceAttempt(const std::shared_ptr<Connection>& connection,
                                    CallContext& call) {
  if (!reservation_) {
    if (Clock::now() < retry_time_) return {};
    if (!ticket_->CanBeginAttempt(connection.get()) && !call.HasExpired()) return {};
    if (IsInline()) return SendInlineOrDefer(connection, call);
    ROSTRUM_RETURN_IF_ERROR(RequestCopy(connection, call));
  }
  if (reservation_->IsPending(call.deadline())) return {};
  ROSTRUM_RETURN_IF_ERROR(reservation_->Wait(call));
  return WriteAndCommit(call);
}

Status PutOperation::BeginAttempt(const Connection& connection, CallContext& call) {
  if (attempt_count_ > 0) {
    std::this_thread::sleep_until(retry_time_);
    ROSTRUM_RETURN_IF_ERROR(call.CheckInterruption());
  }
  const Result<PutId> id = ticket_->BeginAttempt(&connection, call);
  is_refused_by_order_ = !id.ok();
  ROSTRUM_RETURN_IF_ERROR(id);
  header_.id = *id;
  ++attempt_count_;
  return {};
}

Status PutOperation::RequestCopy(const std::shared_ptr<Connection>& connection, CallContext& call) {
  const bool is_allocation = ticket_ == nullptr;
  if (is_allocation) {
    header_.id = session_->put_sequencer.CreateId();
  } else {
    ROSTRUM_RETURN_IF_ERROR(BeginAttempt(*connection, call));
    header_.predecessor_timestamp = ticket_->GetPredecessorTimestamp();
  }
  Result<PutReservation> reservation =
      PutReservation::Request(connection, {header_, call.GetRemainingTime(), is_allocation});
  ROSTRUM_RETURN_IF_ERROR(reservation);
  if (!is_allocation) ticket_->MarkRequestSent(connection.get());
  reservation_ = std::move(*reservation);
  return {};
}

Status PutOperation::ReserveCopy(const std::shared_ptr<Connection>& connection, CallContext& call) {
  ROSTRUM_RETURN_IF_ERROR(RequestCopy(connection, call));
  return reservation_.value().Wait(call);
}

Status PutOperation::SendOnConnection(const std::shared_ptr<Connection>& connection,
                                      CallContext& call) {
  if (IsInline()) return SendInline(connection, call);
  // The first attempt of an allocation has its reservation already.
  ROSTRUM_RETURN_IF_ERROR(reservation_ ? BeginAttempt(*connection, call)
                                       : ReserveCopy(connection, call));
  return WriteAndCommit(call);
}

Status PutOperation::SendInline(const std::shared_ptr<Connection>& connection, CallContext& call) {
  ROSTRUM_RETURN_IF_ERROR(BeginAttempt(*connection, call));
  return SendInlineRequest(connection, call);
}

Status PutOperation::SendInlineOrDefer(const std::shared_ptr<Connection>& connection,
                                       CallContext& call) {
  if (call.HasExpired() || !ticket_->CanDefer()) return SendInline(connection, call);
  CallContext poll_call(Clock::now(), {});
  if (BeginAttempt(*connection, poll_call).ok()) return SendInlineRequest(connection, call);
  ticket_->MarkDeferred();
  return CopyInlineSource().status();
}

Result<std::shared_ptr<session::PutInlineRequest>> PutOperation::CopyInlineSource() {
  auto request = std::make_shared<session::PutInlineRequest>();
  request->data.resize(header_.size);
  request->checksum = source_.ReadWithChecksum(0, request->data);
  ROSTRUM_RETURN_IF_ERROR(VerifySource(request->checksum));
  source_ = ObjectMemory(request->data);
  source_.SetOwner(request);
  source_checksum_ = request->checksum;
  return request;
}

Status PutOperation::SendInlineRequest(const std::shared_ptr<Connection>& connection,
                                       const CallContext& call) {
  const Result<std::shared_ptr<session::PutInlineRequest>> copy = CopyInlineSource();
  ROSTRUM_RETURN_IF_ERROR(copy);
  const std::shared_ptr<session::PutInlineRequest>& request = *copy;
  request->header = header_;
  request->header.predecessor_timestamp = ticket_->GetPredecessorTimestamp();
  request->timeout =
      std::max(call.GetRemainingTime(), attempt_count_ > 1 ? kMinCommitTimeout : Duration::zero());
  request->call_epoch = restore_epoch_.value_or(connection->known_epoch());

  connection->DetectClosure();
  auto commit = PendingReply<session::PutReply>::Start(connection, *request);
  ROSTRUM_RETURN_IF_ERROR(commit);
  ticket_->MarkRequestSent(connection.get());
  commit_ = std::move(*commit);
  commit_deadline_ = AddTimeout(Clock::now(), request->timeout);
  return {};
}

Status PutOperation::WriteCopy(CallContext& call) {
  PutReservation& reservation = reservation_.value();
  const Result<uint64_t> checksum =
      reservation.WriteObject(source_, *session_, attempt_count_, call);
  ROSTRUM_RETURN_IF_ERROR(checksum);
  ROSTRUM_RETURN_IF_ERROR(VerifySource(*checksum));
  if (source_checksum_.value_or(*checksum) != *checksum) {
    return MakeError(ErrorCode::kUnavailable,
                     "the copy of {:?} in the failed node's arena does not match its checksum",
                     header_.name);
  }
  if (const std::optional<ObjectMemory>& copy = reservation.shared_memory()) {
    // The pinned copy stays readable even if its node dies.
    source_ = *copy;
    source_checksum_ = *checksum;
  }
  commit_checksum_ = *checksum;
  return {};
}

Status PutOperation::WriteAndCommit(CallContext& call) {
  if (!reservation_.value().is_decided()) ROSTRUM_RETURN_IF_ERROR(WriteCopy(call));
  return SendCommit(std::exchange(reservation_, std::nullopt).value(), call);
}

Status PutOperation::SendCommit(PutReservation reservation, const CallContext& call) {
  const Duration timeout = std::max(call.GetRemainingTime(), kMinCommitTimeout);
  // The wait for capacity and the write can outlast the shard's deduplication window.
  if (!may_have_committed_) header_.id = ticket_->RenewId();
  reservation.connection()->DetectClosure();
  const Epoch call_epoch = restore_epoch_.value_or(reservation.connection()->known_epoch());
  auto commit = reservation.SendCommit(header_.id, ticket_->GetPredecessorTimestamp(),
                                       commit_checksum_, call_epoch, timeout);
  ROSTRUM_RETURN_IF_ERROR(commit);
  ticket_->MarkRequestSent(reservation.connection().get());
  commit_ = std::move(*commit);
  commit_deadline_ = AddTimeout(Clock::now(), timeout);
  commit_reservation_ = std::move(reservation);
  return {};
}

Status PutOperation::VerifySource(uint64_t checksum) const {
  return verify_source_ && !OwnsSource() ? verify_source_(checksum) : Status();
}

bool PutOperation::AbortAttempt(const Status& error, const Connection& connection,
                                const CallContext& call) {
  reservation_.reset();
  if (continuation_) return false;
  if (ticket_) MarkAttemptEnded();
  if (is_refused_by_order_) return false;
  return IsConnectionFailure(error, connection) || CanRetry(error, call);
}

PutOperation::Outcome PutOperation::EndAttempt(const Status& wait_status, const CallContext& call) {
  PendingReply<session::PutReply> commit = std::exchange(commit_, std::nullopt).value();
  std::optional<PutReservation> reservation = std::exchange(commit_reservation_, std::nullopt);
  if (!commit.HasReply()) {
    if (reservation) reservation->Abort();
    MarkAttemptEnded();
    may_have_committed_ = true;
    if (wait_status.code() == ErrorCode::kCancelled) {  // Later puts to the name wait for this one.
      commit.connection()->Send(session::CancelCapacityWaitNotice{header_.id});
    }
    if (IsConnectionFailure(wait_status, *commit.connection())) return std::nullopt;
    return MakeFinalError(wait_status);
  }
  Result<Received<session::PutReply>> reply = commit.TakeReply();
  const bool needs_newer_epoch = reply.ok() && reply->message.is_epoch_stale;
  if (reservation && needs_newer_epoch) {
    if (!restore_epoch_ && !call.HasExpired() && SendCommit(*reservation, call).ok())
      return std::nullopt;
    reservation->Abort();
  } else if (reservation) {
    reservation->MarkClosed();
  }
  reservation.reset();
  MarkAttemptEnded();
  if (needs_newer_epoch && restore_epoch_) {
    return MakeFinalError(MakeError(
        ErrorCode::kNotFound, "the stream of {:?} was deleted during the import", header_.name));
  }
  if (needs_newer_epoch) {
    reply =
        MakeError(ErrorCode::kUnavailable,
                  "the put of {:?} met a deletion of its stream, and had no time left for a retry",
                  header_.name);
  }
  if (!reply.ok()) {
    may_have_committed_ |= reply.code() == ErrorCode::kOutcomeUnknown;
    if (!CanRetry(reply.status(), call)) return MakeFinalError(reply.status());
    ReleasePinnedSource();
    return std::nullopt;
  }
  auto& [info, min_timestamp, refusal, map_epoch, is_epoch_stale] = reply->message;
  if (info) {
    session_->version_checksums.RecordVersion(*info);
    return std::move(*info);
  }
  if (!refusal.ok()) return refusal;
  if (may_have_committed_) {
    return MakeFinalError({ErrorCode::kUnavailable, "its id is too old to check"});
  }
  ticket_->DiscardTimestamp(min_timestamp);
  return std::nullopt;
}

void PutOperation::CopyUploadedSource() {
  if (OwnsSource() || outcome_ || header_.size > kMaxCopiedUploadBytes) return;
  const auto data = std::make_shared<Bytes>(header_.size);
  // It differs if the put was decided without an upload, or if the caller has changed the bytes.
  if (source_.ReadWithChecksum(0, *data) != commit_checksum_) return;
  source_ = ObjectMemory(*data);
  source_.SetOwner(data);
  source_checksum_ = commit_checksum_;
}

// The node may have ended the attempt because other puts need the memory of its first copy.
void PutOperation::ReleasePinnedSource() {
  if (IsInline() || !OwnsSource() || header_.size > session::kMaxOptimisticBytes) return;
  const auto data = std::make_shared<Bytes>(header_.size);
  source_.Read(0, *data);
  source_ = ObjectMemory(*data);
  source_.SetOwner(data);
}

void PutOperation::MarkAttemptEnded() {
  ticket_->EndAttempt();
  retry_time_ = Clock::now() + CallContext::GetRetryDelay(attempt_count_);
}

// An attempt ends early if a node that it cannot do without fails, if the attempt of the preceding
// put has failed, or if the shard is full. The last is an answer only if nothing may have
// committed.
bool PutOperation::CanRetry(const Status& error, const CallContext& call) const {
  const ErrorCode code = error.code();
  return (code == ErrorCode::kUnavailable || code == ErrorCode::kOutcomeUnknown ||
          (code == ErrorCode::kBackpressure && may_have_committed_)) &&
         !call.HasExpired();
}

Status PutOperation::MakeFinalError(const Status& error) const {
  // These two codes do not state that the put has not committed.
  const bool is_accurate =
      error.code() == ErrorCode::kCancelled || error.code() == ErrorCode::kOutcomeUnknown;
  if (is_accurate) return error;
  if (!may_have_committed_) return ticket_ ? ticket_->ShareBackpressure(error) : error;
  return MakeError(ErrorCode::kOutcomeUnknown, "the put of {:?} may have committed: {}",
                   header_.name, error.message());
}

}  // namespace rostrum::client
