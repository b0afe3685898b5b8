#include "node/put/put_target.h"

#include <algorithm>

#include "base/scope_exit.h"

namespace rostrum {
namespace {

// A target reports no progress while it syncs. It is hedged if its disk is slower than this.
constexpr uint64_t kMinSyncBytesPerSecond = 100 * kMiB;
// From this size, sending an object twice costs more than waiting for its consumer's node.
constexpr uint64_t kMinGraceBytes = 16 * kMiB;

}  // namespace

PutTarget::PutTarget(PutServices& services, PutProgress& put, NodeId node,
                     StoreReplicaRequest request)
    : services_(services),
      put_(put),
      node_(node),
      domain_(services.view.map().FindNode(node)->domain),
      request_(std::move(request)),
      progress_deadline_(services.loop.MakeDeadline(GetProgressTimeout())) {
  polling_.Spawn(PollUntilClaimed());
  peer_watch_.Spawn(services.leaders.watcher().WatchPeer(node));
}

TargetState PutTarget::DescribeState() const {
  TargetPhase phase = has_reservation() ? TargetPhase::kReceiving : TargetPhase::kReserving;
  if (state_.claim) phase = TargetPhase::kClaimed;
  if (!failure_.ok()) phase = TargetPhase::kFailed;
  return {.node = node_,
          .domain = domain_,
          .is_for_consumer = is_for_consumer(),
          .phase = phase,
          .is_suspect = !services_.view.IsResponsive(node_),
          .is_slow = is_slow_,
          .received_bytes = state_.received_bytes,
          .interval_bytes = SubtractSaturating(state_.received_bytes, interval_start_bytes_),
          .stall_time = stall_time_};
}

void PutTarget::MarkFailed(Status failure) {
  failure_ = std::move(failure);
  put_.target_changed.NotifyAll();
}

void PutTarget::RequireDurability(Durability durability) {
  if (!state_.claim || state_.claim->durability >= durability || !failure_.ok()) return;
  request_.durability = durability;
  state_.claim.reset();
  state_.received_bytes = 0;  // The next reply then counts as progress, and allows for the sync.
  is_submitted_ = false;
  progress_deadline_ = services_.loop.MakeDeadline(GetProgressTimeout());
  polling_.CancelAll();
  polling_.Spawn(PollUntilClaimed());
  put_.target_changed.NotifyAll();
}

Task<> PutTarget::PollUntilClaimed() {
  EventLoop& loop = services_.loop;
  const bool is_inline = request_.object.IsInline();
  // For other objects, the first reply only confirms the reservation.
  if (is_inline) request_.wait_time = GetPollInterval();
  while (!state_.claim) {
    if (!is_inline) ++services_.transfer_count;
    const ScopeExit end_poll([&] {
      if (!is_inline) --services_.transfer_count;
    });
    const TimePoint reply_due_time = loop.MakeDeadline(request_.wait_time);
    SetStallTime(reply_due_time);
    const TimePoint deadline = loop.MakeDeadline(services_.view.settings().failure_timeout);
    const Result<StoreReplicaReply> reply = co_await services_.rpc.Call(node_, request_, deadline);
    if (!reply.ok()) co_return MarkFailed(reply.status());

    services_.hedge.RecordReplyTime(GetRemainingTime(reply_due_time, loop.GetTime()));
    services_.placer.RecordLoad(node_, reply->load);
    const Status progress = RecordProgress(reply->received_bytes);
    if (!progress.ok()) co_return MarkFailed(progress);
    if (!is_inline && !put_.entry_node) put_.entry_node = node_;
    if (!is_inline && request_.sources.empty() && node_ != put_.entry_node) {
      co_return MarkFailed(Status(ErrorCode::kUnavailable, "a hedge took the upload"));
    }
    state_ = *reply;
    request_.wait_time = GetPollInterval();
    request_.is_renewal = true;
    put_.target_changed.NotifyAll();
  }
  if (!is_inline) co_await RenewClaim();
}

// Transfers that share this node's link are all slow, and hedging them would double its load. A
// target that has failed is replaced at its suspicion.
uint32_t PutTarget::GetCongestionFactor() const {
  constexpr uint32_t kTransfersPerStep = 4;
  constexpr uint32_t kMaxFactor = 16;
  if (request_.object.IsInline()) return 1;
  return std::clamp(services_.transfer_count / kTransfersPerStep, 1U, kMaxFactor);
}

void PutTarget::SetStallTime(TimePoint reply_due_time) {
  // A late reply usually means that the node was descheduled, or that the request queued behind
  // chunks. A hedge would then repeat a transfer, or make the consumer fetch the object after the
  // commit. See journal/replica-placement.md.
  const bool is_costly_to_hedge = (has_reservation() && !request_.object.IsInline()) ||
                                  (is_for_consumer() && request_.object.size >= kMinGraceBytes);
  const Duration timeout =
      is_costly_to_hedge ? GetCongestionFactor() * services_.view.settings().GetSuspicionTimeout()
                         : services_.hedge.GetTimeout();
  stall_time_ = std::min(reply_due_time + timeout, progress_deadline_);
}

Status PutTarget::RecordProgress(uint64_t received_bytes) {
  const uint64_t size = request_.object.size;
  const bool awaits_client =
      put_.local_copy ? put_.local_copy->GetReadyBytes() < size : !put_.is_written;
  // The other targets stall with the first copy, which must not extend its timeout.
  const Duration max_stall_time =
      node_ == put_.entry_node ? services_.view.settings().failure_timeout : put_.max_stall_time;
  if (awaits_client || received_bytes > state_.received_bytes) {
    const bool is_syncing = request_.durability == Durability::kDisk && received_bytes == size;
    const std::chrono::seconds sync_time(is_syncing ? size / kMinSyncBytesPerSecond : 0);
    progress_deadline_ = services_.loop.MakeDeadline(GetProgressTimeout() + sync_time);
  } else if (received_bytes < size &&
             services_.loop.HasPassed(progress_deadline_ + max_stall_time)) {
    put_.max_stall_time *= 2;  // A put must also finish on a link that is slower than this.
    return {ErrorCode::kUnavailable, "the copy has received nothing for seconds"};
  }
  return {};
}

// While other copies are incomplete, a claimed one must keep its lease. It may also be their only
// source, so its failure cannot wait for the shard's check of the claims.
Task<> PutTarget::RenewClaim() {
  EventLoop& loop = services_.loop;
  request_.wait_time = Duration::zero();
  while (true) {
    co_await Sleep(loop, GetPollInterval());
    if (put_.has_enough_claims) continue;
    if (!services_.view.IsResponsive(node_)) break;
    const Result<StoreReplicaReply> reply =
        co_await services_.rpc.Call(node_, request_, loop.MakeDeadline(GetPollInterval()));
    const bool is_unanswered =
        reply.code() == ErrorCode::kUnavailable || reply.code() == ErrorCode::kOutcomeUnknown;
    if (!is_unanswered && !(reply.ok() && reply->claim)) break;
  }
  MarkFailed(Status(ErrorCode::kUnavailable, "the node is suspect or has lost the copy"));
}

}  // namespace rostrum
