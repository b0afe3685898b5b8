#include "node/put/put_operation.h"

#include <algorithm>

#include "base/errors.h"
#include "base/units.h"
#include "node/get/version_info.h"
#include "node/put/put_lineage.h"
#include "protocol/admission_messages.h"
#include "protocol/attribute_text.h"
#include "protocol/deletion_tag.h"
#include "protocol/names.h"
#include "protocol/usable_capacity.h"

namespace rostrum {
namespace {

using std::chrono::milliseconds;

// Each query is a log entry. The last one follows the put's timeout.
constexpr Duration kDecisionQueryInterval = milliseconds(4000);
constexpr Duration kDecisionQueryTimeout = milliseconds(400);
constexpr Duration kMinRetryDelay = milliseconds(5);
constexpr Duration kMaxRetryDelay = milliseconds(200);
constexpr Duration kMinCommitRetryTimeout = milliseconds(1000);

// See CommitRequest.
bool IsFinalRefusal(ErrorCode code) {
  return code == ErrorCode::kAlreadyExists || code == ErrorCode::kStaleSequence ||
         code == ErrorCode::kInvalidArgument || code == ErrorCode::kFenced ||
         code == ErrorCode::kCancelled;
}

}  // namespace

Task<Status> PutOperation::Reserve(TimePoint deadline) {
  object_ = {
      .name = header_.name, .size = header_.size, .chunk_size = ChooseChunkSize(header_.size)};
  ROSTRUM_CO_RETURN_IF_ERROR(ValidateDescriptor(object_));
  ROSTRUM_CO_RETURN_IF_ERROR(ValidateStoredAttributes(header_.metadata.attributes));
  if (header_.lineage) ROSTRUM_CO_RETURN_IF_ERROR(ValidateLineage(*header_.lineage));
  if (header_.lineage && header_.single_replica) {
    const RecipeAssessment assessment =
        co_await AssessRecipe(services_, header_.name, header_.lineage->recipe, header_.id.client);
    relies_on_lineage_ = assessment != RecipeAssessment::kInsufficient;
    awaits_sample_ = assessment == RecipeAssessment::kAwaitsSample;
  } else if (header_.regenerated_object) {
    relies_on_lineage_ = header_.regeneration.pinned_replica_count > 0;
  }
  auto reservation = RetryWhileRefused(&PutOperation::AttemptReservation, deadline);
  const Status status = co_await reservation;
  if (status.ok() || header_.regenerated_object) co_return status;
  co_return co_await services_.admission.ExplainBackpressure(status);
}

Task<Status> PutOperation::RetryWhileRefused(Task<Status> (PutOperation::*attempt)(TimePoint),
                                             TimePoint deadline) {
  EventLoop& loop = services_.loop;
  Status failure;
  TimePoint query_time = loop.MakeDeadline(kMaxRetryDelay);
  for (Duration delay = kMinRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
    auto task = (this->*attempt)(deadline);
    const Status status = co_await task;
    if (status.ok() && ticket_) ticket_->MarkReserved();
    if (status.ok() || status.code() == ErrorCode::kInvalidArgument) co_return status;
    // The worker must not wait, because only its next job may let a consumer free capacity.
    if (header_.regenerated_object && status.code() == ErrorCode::kBackpressure) co_return status;
    // An attempt that the deadline cut short says less than the refusals before it.
    if (failure.ok() || !loop.HasPassed(deadline)) failure = status;
    if (ticket_) ticket_->MarkRefused(failure);
    if (IsWaitCancelled(failure)) deadline = loop.MakeDeadline(Duration::zero());

    const Duration jitter(loop.GenerateRandom() % delay.count());
    if (ticket_ && ticket_->TakeDecisionHint()) {
      query_time = loop.MakeDeadline(Duration::zero());
    } else {
      co_await Sleep(loop, std::min(delay / 2 + jitter, loop.GetTimeUntil(deadline)));
    }
    if (loop.HasPassed(std::min(query_time, deadline)) && !header_.regenerated_object &&
        failure.code() == ErrorCode::kBackpressure) {
      co_await QueryDecision();
      if (decision_ && ticket_) ticket_->MarkDecided();
      if (decision_) co_return Status();
      ROSTRUM_CO_RETURN_IF_ERROR(CheckObjectCanFit());
      query_time = loop.MakeDeadline(kDecisionQueryInterval);
    }
    if (loop.HasPassed(deadline)) co_return failure;
  }
}

Status PutOperation::CheckObjectCanFit() const {
  if (object_.IsInline()) return {};
  const ClusterMap& map = services_.view.map();
  const bool may_exceed_limits =
      header_.restored_version || map.GetStream(header_.name).options.keep_last;
  const uint64_t max_bytes = ComputeMaxObjectBytes(map, may_exceed_limits);
  if (object_.size <= max_bytes) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "object size {} exceeds the {} that any node could take even if it were "
                   "empty; split the object, or raise --disk or --ram",
                   FormatSize(object_.size), FormatSize(max_bytes));
}

Task<Status> PutOperation::AttemptReservation(TimePoint deadline) {
  EventLoop& loop = services_.loop;
  Status order_error;
  while (ticket_ && !ticket_->CanReserve(object_.IsInline())) {
    quota_charge_.reset();
    // The limit lets it notice CancelCapacityWait.
    const TimePoint check_time = std::min(deadline, loop.MakeDeadline(kMaxRetryDelay));
    co_await ticket_->WaitForPredecessor(check_time);
    order_error = MakeOrderError();
    if (loop.HasPassed(deadline) || IsWaitCancelled(order_error)) co_return order_error;
  }
  Status status = co_await AttemptQuotaCharge(deadline);
  if (status.ok()) status = co_await AttemptCopyReservation(deadline);
  // The wait for the earlier puts may have left too little time for an answer.
  const bool is_cut_short = status.code() == ErrorCode::kUnavailable && loop.HasPassed(deadline);
  co_return is_cut_short && !order_error.ok() ? order_error : status;
}

Task<Status> PutOperation::AttemptCopyReservation(TimePoint deadline) {
  object_.id = AddDeletionTag(services_.GenerateObjectId(), object_.name, services_.view.map());
  AdmissionClass admission{.is_restored = header_.restored_version.has_value()};
  admission.may_exceed_limit = admission.is_restored && was_refused_;
  if (header_.regenerated_object) admission.regeneration = header_.regeneration;
  bool relies_on_lineage = relies_on_lineage_;
  if (relies_on_lineage && !header_.regenerated_object)
    relies_on_lineage = co_await HasCapacityForLineage(services_, object_);
  missing_replica_count_ =
      relies_on_lineage ? services_.view.map().GetProtection(object_.name).replica_count - 1 : 0;
  admission.missing_replica_count = missing_replica_count_;
  copies_.emplace(services_, object_, inline_data_);
  copies_->SetReliesOnLineage(relies_on_lineage);
  copies_->set_admission(admission);
  // Each attempt has another object id, so the plan of a refused one is work that never arrives.
  const bool defers_plan = std::exchange(has_attempted_reservation_, true);
  if (!defers_plan) copies_->RequestPlan();
  co_await copies_->Start(std::exchange(may_forward_, false));
  // While the space has capacity, the client writes without waiting for the remote reservations. An
  // allocation, which has no ticket yet, could not release its memory if they were refused.
  const bool is_optimistic = copies_->local_copy() && ticket_ && !object_.IsInline() &&
                             object_.size <= session::kMaxOptimisticBytes &&
                             services_.loop.HasPassed(services_.capacity_shortage_end);
  Status status;
  if (!is_optimistic) status = co_await copies_->AwaitReservations(deadline);
  // Puts that each kept a part of their reservations could wait for one another forever.
  if (!status.ok()) copies_.reset();
  if (status.ok() && defers_plan) copies_->RequestPlan();
  was_refused_ |= status.code() == ErrorCode::kBackpressure;
  co_return status;
}

void PutOperation::RecordFailedUpload() {
  if (copies_ && !copies_->local_copy())
    services_.rates.RecordUnreachableEntryNode(copies_->GetEntryNode(), services_.loop.GetTime());
}

void PutOperation::TakeReplicas() {
  AdmissionClass admission = copies_->admission();
  admission.missing_replica_count = 0;
  copies_->set_admission(admission);
  copies_->SetReliesOnLineage(false);
}

Task<Status> PutOperation::AttemptQuotaCharge(TimePoint deadline) {
  const auto max_bytes = services_.view.map().GetStream(header_.name).options.max_bytes;
  // A version that is regenerated already counts as live.
  if (!max_bytes || header_.regenerated_object) co_return Status();
  // The quota table renews a charge without a check, so a lowered quota needs a new one.
  if (!quota_charge_ || quota_charge_->max_bytes() > max_bytes)
    quota_charge_.emplace(services_, header_.name, header_.size);
  co_return co_await quota_charge_->Acquire(deadline);
}

// A request without claims never commits, but the shard repeats or makes any other decision on it.
Task<> PutOperation::QueryDecision() {
  CommitRequest request = MakeCommitRequest(/*checksum=*/0);
  request.object.id = services_.GenerateObjectId();
  request.metadata.attributes.clear();
  request.lineage.reset();
  request.cancels_put = !may_wait_for_capacity_;
  // The refusal of an allocation must not make the ids of the client's unfinished puts expire.
  if (!ticket_) request.put.client = ClientId{~ToInteger(request.put.client)};
  Result<CommitReply> reply = co_await services_.leaders.Call(
      request.shard, request, services_.loop.MakeDeadline(kDecisionQueryTimeout));
  is_refused_ = IsFinalRefusal(reply.code());
  if (is_refused_ || (reply.ok() && reply->outcome == CommitOutcome::kCommitted))
    decision_ = std::move(reply);
}

Status PutOperation::MakeOrderError() const {
  const Status& refusal = ticket_.value().last_refusal();
  if (refusal.code() == ErrorCode::kBackpressure) return refusal;
  return MakeError(ErrorCode::kUnavailable,
                   "an earlier put of {:?} by this client had not finished at the timeout",
                   header_.name);
}

// The shard keeps the order even if the preceding commit fails or is delayed. The client then
// repeats an inline put. Of a larger one, this node repeats only the commit.
bool PutOperation::IsPipelined() const {
  if (!header_.predecessor_timestamp) return false;
  return object_.IsInline() || (!was_out_of_order_ && !quota_charge_ && !header_.lineage);
}

Task<Status> PutOperation::AwaitPredecessors(TimePoint deadline) {
  CommitOrder::Ticket& ticket = ticket_.value();
  ticket.MarkReserved();
  while (!decision_ && !ticket.CanCommit(IsPipelined())) {
    if (services_.loop.HasPassed(deadline)) co_return MakeOrderError();
    if (!may_wait_for_capacity_ && ticket.HasPredecessorWithFullShard()) {
      co_return MakeError(ErrorCode::kUnavailable,
                          "an earlier put of {:?} by this client waits for a full shard",
                          header_.name);
    }
    if (!ticket.HasRefusedPredecessor()) {
      co_await ticket.WaitForPredecessor(deadline);
      continue;
    }
    if (!object_.IsInline()) {
      co_return MakeError(ErrorCode::kUnavailable,
                          "an earlier put of {:?} by this client waits: {}", header_.name,
                          ticket.last_refusal().message());
    }
    copies_.reset();
    ticket.MarkReleased();
    ROSTRUM_CO_RETURN_IF_ERROR(co_await Reserve(deadline));
  }
  co_return Status();
}

Task<Result<session::PutReply>> PutOperation::Commit(uint64_t checksum, TimePoint deadline) {
  ROSTRUM_CO_RETURN_IF_ERROR(co_await AwaitPredecessors(deadline));
  if (awaits_sample_ && !decision_ && copies_->relies_on_lineage()) {
    auto verification =
        VerifyProducer(services_, MakeSample(services_, header_, object_, checksum), deadline);
    const bool is_verified = co_await verification;
    if (!is_verified) TakeReplicas();
  }
  Result<CommitReply> reply = co_await CommitClaims(checksum, deadline);
  if (quota_charge_) {
    quota_charge_->SetCommitPending(!reply.ok() && !is_refused_ && has_unanswered_commit_);
  }
  quota_charge_.reset();
  if (is_refused_ && reply.code() == ErrorCode::kCancelled) {
    co_return session::PutReply{
        .refusal =
            MakeError(ErrorCode::kBackpressure,
                      "the put of {:?} lacked capacity or quota, and its client ended the wait",
                      header_.name)};
  }
  if (is_refused_) co_return session::PutReply{.refusal = reply.status()};
  if (!reply.ok()) {
    co_return co_await services_.admission.ExplainBackpressure(
        TranslateCommitError(reply.status()));
  }
  if (reply->outcome == CommitOutcome::kExpired) {
    if (!has_unanswered_commit_) co_return session::PutReply{.min_timestamp = reply->min_timestamp};
    co_return TranslateCommitError(Status(ErrorCode::kUnavailable, "the put is too old to check"));
  }
  if (reply->outcome == CommitOutcome::kStaleEpoch) {
    if (!has_unanswered_commit_)
      co_return session::PutReply{.map_epoch = reply->map_epoch, .is_epoch_stale = true};
    co_return TranslateCommitError(Status(ErrorCode::kUnavailable, "its stream was deleted"));
  }
  services_.hints.RecordConsumers(header_.name, std::move(reply->consumer_nodes));
  if (copies_) copies_->MarkCommitted(reply->version, reply->replicas);
  if (missing_replica_count_ > 0 && reply->replicas.size() > 1) {
    for (const ReplicaId& replica : reply->replicas)
      services_.rpc.Send(replica.node, MissingReplicasNotice{object_.id});
  }
  const VersionRecord record{.object = object_,
                             .version = reply->version,
                             .checksum = checksum,
                             .metadata = header_.metadata,
                             .replicas = std::move(reply->replicas),
                             .lineage = header_.lineage,
                             .relies_on_lineage = reply->relies_on_lineage};
  if (header_.lineage && header_.single_replica)
    OfferSample(services_, MakeSample(services_, header_, object_, checksum));
  co_return session::PutReply{.info = MakeVersionInfo(services_.view.map(), record),
                              .map_epoch = services_.view.map().epoch};
}

CommitRequest PutOperation::MakeCommitRequest(uint64_t checksum) const {
  const ClusterView& view = services_.view;
  CommitRequest request{.shard = view.map().GetShard(header_.name),
                        .epoch = view.map().epoch,
                        .put = header_.id,
                        .coordinator = view.local_node(),
                        .object = object_,
                        .checksum = checksum,
                        .metadata = header_.metadata,
                        .sequence = header_.sequence,
                        .lineage = header_.lineage,
                        .regenerated_object = header_.regenerated_object,
                        .predecessor_timestamp = header_.predecessor_timestamp,
                        .sequence_source = header_.sequence_source};
  request.restored_version = header_.restored_version;
  request.call_epoch = call_epoch_;
  return request;
}

Task<Result<CommitReply>> PutOperation::CommitClaims(uint64_t checksum, TimePoint deadline) {
  if (decision_) co_return *decision_;
  ClusterView& view = services_.view;
  CommitRequest request = MakeCommitRequest(checksum);
  std::optional<ReplicaId> pinning_claim;
  // A commit that the deadline cuts short would turn backpressure into an unknown outcome.
  const TimePoint last_retry_time =
      deadline - std::min(services_.loop.GetTimeUntil(deadline) / 2, kMinCommitRetryTimeout);
  Duration delay = kMinRetryDelay;
  while (true) {
    Result<std::vector<ReplicaClaim>> claims = co_await copies_->AwaitClaims(checksum, deadline);
    ROSTRUM_CO_RETURN_IF_ERROR(claims);
    if (view.map().GetStream(header_.name).options.max_bytes) {
      auto charge = RetryWhileRefused(&PutOperation::AttemptQuotaCharge, deadline);
      ROSTRUM_CO_RETURN_IF_ERROR(co_await charge);
      if (decision_) co_return *decision_;
    }
    if (services_.loop.HasPassed(deadline)) {
      co_return MakeError(ErrorCode::kUnavailable, "the put of {:?} timed out before its commit",
                          header_.name);
    }
    request.pins.reset();
    if (copies_->relies_on_lineage() && header_.regenerated_object) {
      request.pins = {.replica_count = header_.regeneration.pinned_replica_count};
    } else if (copies_->relies_on_lineage()) {
      // The workers may have left since the reservation.
      const RecipeAssessment assessment = co_await AssessRecipe(
          services_, header_.name, header_.lineage.value().recipe, header_.id.client);
      if (assessment == RecipeAssessment::kSufficient) {
        pinning_claim = claims->front().id;
        request.pins =
            co_await PinInputs(services_, request, claims->front().id, header_.input_checksums);
      }
      if (!request.pins) {
        TakeReplicas();
        continue;
      }
    }
    request.epoch = view.map().epoch;
    request.claims = std::move(*claims);
    if (quota_charge_) {
      request.charged_max_bytes = quota_charge_->max_bytes();
      request.quota_token = quota_charge_->token();
      quota_charge_->SetCommitPending(true);
    }
    ticket_.value().MarkCommitSent();
    Result<CommitReply> reply =
        co_await services_.leaders.Call(request.shard, request, deadline, &has_unanswered_commit_);
    if (quota_charge_) quota_charge_->SetCommitPending(has_unanswered_commit_);
    is_refused_ = IsFinalRefusal(reply.code());
    if (reply.code() == ErrorCode::kUnavailable && !object_.IsInline() && IsPipelined() &&
        !has_unanswered_commit_ && !services_.loop.HasPassed(deadline)) {
      was_out_of_order_ = true;
      ticket_.value().MarkCommitUnsent();
      ROSTRUM_CO_RETURN_IF_ERROR(co_await AwaitPredecessors(deadline));
      continue;
    }
    // A full shard gains room as versions retire and their names are reclaimed (P4).
    if (reply.code() == ErrorCode::kBackpressure && !header_.regenerated_object &&
        may_wait_for_capacity_ && services_.loop.MakeDeadline(delay) < last_retry_time) {
      ticket_.value().MarkShardFull();
      co_await Sleep(services_.loop, delay);
      delay = std::min(2 * delay, kMaxRetryDelay);
      continue;
    }
    if (IsWaitCancelled(reply.status()) && !header_.regenerated_object) {
      co_await QueryDecision();
      if (decision_) co_return *decision_;
    }
    if (!reply.ok() || reply->outcome != CommitOutcome::kUnprotected) co_return reply;
    if (quota_charge_) quota_charge_->DiscardToken();
    if (pinning_claim && std::ranges::count(reply->replicas, *pinning_claim) == 0) {
      co_return Status(ErrorCode::kUnavailable, "the release of a pin has fenced the first copy");
    }
    TakeReplicas();

    // The shard may have applied a map that has not reached this node yet.
    if (view.map().epoch == request.epoch) {
      const TimePoint retry_time = services_.loop.MakeDeadline(services_.hedge.GetTimeout());
      co_await view.WaitForChange(std::min(deadline, retry_time));
    }
    copies_->DiscardClaimsExcept(reply->replicas);
  }
}

Status PutOperation::TranslateCommitError(const Status& error) const {
  if (has_unanswered_commit_ || error.code() == ErrorCode::kOutcomeUnknown) {
    return MakeError(ErrorCode::kOutcomeUnknown, "the put of {:?} may have committed: {}",
                     header_.name, error.message());
  }
  if (error.code() == ErrorCode::kBackpressure) return error;
  return MakeError(ErrorCode::kUnavailable, "the put of {:?} did not commit: {}", header_.name,
                   error.message());
}

}  // namespace rostrum
