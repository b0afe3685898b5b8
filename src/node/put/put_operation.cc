#include "node/put/put_operation.h"

#include <algorithm>

#include "base/errors.h"
#include "node/get/version_info.h"
#include "node/put/put_lineage.h"
#include "protocol/attribute_text.h"
#include "protocol/names.h"

namespace rostrum {
namespace {

using std::chrono::milliseconds;

// Up to this size, the round trip for the reservations is a noticeable part of the put.
constexpr uint64_t kMaxOptimisticBytes = 32 * kMiB;
constexpr Duration kMinRetryDelay = milliseconds(5);
constexpr Duration kMaxRetryDelay = milliseconds(200);
constexpr Duration kMinCommitRetryTimeout = milliseconds(1000);

// See CommitRequest.
bool IsFinalRefusal(ErrorCode code) {
  return code == ErrorCode::kAlreadyExists || code == ErrorCode::kStaleSequence ||
         code == ErrorCode::kInvalidArgument || code == ErrorCode::kFenced;
}

}  // namespace

Task<Status> PutOperation::Reserve(TimePoint deadline) {
  EventLoop& loop = services_.loop;
  ObjectDescriptor object{
      .name = header_.name, .size = header_.size, .chunk_size = ChooseChunkSize(header_.size)};
  ROSTRUM_CO_RETURN_IF_ERROR(ValidateDescriptor(object));
  ROSTRUM_CO_RETURN_IF_ERROR(ValidateStoredAttributes(header_.metadata.attributes));
  // A version that is regenerated already counts as live.
  if (services_.view.map().GetStream(object.name).options.max_bytes &&
      !header_.regenerated_object) {
    quota_charge_.emplace(services_, header_.name, header_.size);
    ROSTRUM_CO_RETURN_IF_ERROR(co_await quota_charge_->Acquire(deadline));
  }
  bool relies_on_lineage = false;
  if (header_.lineage) {
    ROSTRUM_CO_RETURN_IF_ERROR(ValidateLineage(*header_.lineage));
    relies_on_lineage = co_await CanRelyOnRecipe(services_, header_.name, header_.lineage->recipe,
                                                 header_.id.client);
  } else if (header_.regenerated_object) {
    relies_on_lineage = header_.regeneration.pinned_replica_count > 0;
  }

  Status failure;
  for (Duration delay = kMinRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
    object.id = services_.GenerateObjectId();
    copies_.emplace(services_, object, inline_data_);
    copies_->SetReliesOnLineage(relies_on_lineage);
    if (header_.regenerated_object) copies_->set_regeneration(header_.regeneration);
    copies_->set_is_restored(header_.restored_version.has_value());
    co_await copies_->Start(/*may_forward=*/failure.ok());
    // While the space has capacity, the client writes without waiting for the remote reservations.
    if (copies_->local_copy() && !object.IsInline() && object.size <= kMaxOptimisticBytes &&
        loop.HasPassed(services_.capacity_shortage_end)) {
      co_return Status();
    }
    const Status status = co_await copies_->AwaitReservations(deadline);
    if (status.ok()) co_return status;
    // The worker must not wait, because only its next job may let a consumer free capacity.
    if (header_.regenerated_object && status.code() == ErrorCode::kBackpressure) co_return status;
    // An attempt that the deadline cut short says less than the refusals before it.
    if (failure.ok() || !loop.HasPassed(deadline)) failure = status;

    // Puts that each kept a part of their reservations could wait for one another forever.
    copies_.reset();
    const Duration jitter(loop.GenerateRandom() % delay.count());
    co_await Sleep(loop, std::min(delay / 2 + jitter, loop.GetTimeUntil(deadline)));
    if (loop.HasPassed(deadline))
      co_return co_await services_.admission.ExplainBackpressure(failure);
  }
}

Task<Result<session::PutReply>> PutOperation::Commit(uint64_t checksum, TimePoint deadline) {
  CommitOrder::Ticket& ticket = ticket_.value();
  // The shard keeps the order even if the preceding commit fails or is delayed. The client then
  // repeats this put, which is cheap only if it is inline.
  const bool is_pipelined = header_.predecessor_timestamp && copies_->object().IsInline();
  while (!ticket.CanCommit(is_pipelined) && !services_.loop.HasPassed(deadline)) {
    co_await ticket.WaitForPredecessor(deadline);
  }
  if (!ticket.CanCommit(is_pipelined)) {
    co_return MakeError(ErrorCode::kUnavailable,
                        "an earlier put of {:?} by this client had not finished at the timeout",
                        header_.name);
  }
  Result<CommitReply> reply = co_await CommitClaims(checksum, deadline);
  if (quota_charge_) {
    quota_charge_->SetCommitPending(!reply.ok() && !is_refused_ && has_unanswered_commit_);
  }
  quota_charge_.reset();
  if (is_refused_) co_return session::PutReply{.refusal = reply.status()};
  if (!reply.ok()) {
    co_return co_await services_.admission.ExplainBackpressure(
        TranslateCommitError(reply.status()));
  }
  if (reply->outcome == CommitOutcome::kExpired) {
    if (!has_unanswered_commit_) co_return session::PutReply{.min_timestamp = reply->min_timestamp};
    co_return TranslateCommitError(Status(ErrorCode::kUnavailable, "the put is too old to check"));
  }
  services_.hints.RecordConsumers(header_.name, std::move(reply->consumer_nodes));
  copies_->MarkCommitted(reply->version, reply->replicas);
  const VersionRecord record{.object = copies_->object(),
                             .version = reply->version,
                             .checksum = checksum,
                             .metadata = header_.metadata,
                             .replicas = std::move(reply->replicas),
                             .lineage = header_.lineage,
                             .relies_on_lineage = reply->relies_on_lineage};
  OfferSample(services_, record, header_.id.client, header_.input_checksums);
  co_return session::PutReply{.info = MakeVersionInfo(services_.view.map(), record)};
}

Task<Result<CommitReply>> PutOperation::CommitClaims(uint64_t checksum, TimePoint deadline) {
  ClusterView& view = services_.view;
  CommitRequest request{.shard = view.map().GetShard(header_.name),
                        .put = header_.id,
                        .coordinator = view.local_node(),
                        .object = copies_->object(),
                        .checksum = checksum,
                        .metadata = header_.metadata,
                        .sequence = header_.sequence,
                        .lineage = header_.lineage,
                        .regenerated_object = header_.regenerated_object,
                        .predecessor_timestamp = header_.predecessor_timestamp,
                        .sequence_source = header_.sequence_source};
  request.restored_version = header_.restored_version;
  std::optional<ReplicaId> pinning_claim;
  // A commit that the deadline cuts short would turn backpressure into an unknown outcome.
  const TimePoint last_retry_time =
      deadline - std::min(services_.loop.GetTimeUntil(deadline) / 2, kMinCommitRetryTimeout);
  Duration delay = kMinRetryDelay;
  while (true) {
    Result<std::vector<ReplicaClaim>> claims = co_await copies_->AwaitClaims(checksum, deadline);
    ROSTRUM_CO_RETURN_IF_ERROR(claims);
    if (quota_charge_) {
      ROSTRUM_CO_RETURN_IF_ERROR(co_await quota_charge_->Acquire(deadline));
      quota_charge_->SetCommitPending(true);
    }
    if (services_.loop.HasPassed(deadline)) {
      co_return MakeError(ErrorCode::kUnavailable, "the put of {:?} timed out before its commit",
                          header_.name);
    }
    request.pins.reset();
    if (copies_->relies_on_lineage() && header_.regenerated_object) {
      request.pins = {.replica_count = header_.regeneration.pinned_replica_count};
    } else if (copies_->relies_on_lineage()) {
      pinning_claim = claims->front().id;
      request.pins =
          co_await PinInputs(services_, request, claims->front().id, header_.input_checksums);
      copies_->SetReliesOnLineage(request.pins.has_value());
      if (!request.pins) continue;
    }
    request.epoch = view.map().epoch;
    request.claims = std::move(*claims);
    ticket_.value().MarkCommitSent();
    Result<CommitReply> reply =
        co_await services_.leaders.Call(request.shard, request, deadline, &has_unanswered_commit_);
    is_refused_ = IsFinalRefusal(reply.code());
    // A full shard gains room as versions retire and their names are reclaimed (P4).
    if (reply.code() == ErrorCode::kBackpressure && !header_.regenerated_object &&
        services_.loop.MakeDeadline(delay) < last_retry_time) {
      co_await Sleep(services_.loop, delay);
      delay = std::min(2 * delay, kMaxRetryDelay);
      continue;
    }
    if (!reply.ok() || reply->outcome != CommitOutcome::kUnprotected) co_return reply;
    if (pinning_claim && std::ranges::count(reply->replicas, *pinning_claim) == 0) {
      co_return Status(ErrorCode::kUnavailable, "the release of a pin has fenced the first copy");
    }
    copies_->SetReliesOnLineage(false);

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
