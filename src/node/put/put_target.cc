#include "node/put/put_target.h"

#include <algorithm>
#include <functional>

#include "base/scope_exit.h"

namespace rostrum {
namespace {

// A target reports no progress while it syncs. It is hedged if its disk is slower than this.
constexpr uint64_t kMinSyncBytesPerSecond = 100 * kMiB;

// Returns the factor by which a timeout grows on a link that `transfer_count` transfers share.
uint32_t ComputeCongestionFactor(uint32_t transfer_count) {
  constexpr uint32_t kTransfersPerStep = 4;
  constexpr uint32_t kMaxFactor = 16;
  return std::clamp(transfer_count / kTransfersPerStep, 1U, kMaxFactor);
}

}  // namespace

PutTarget::PutTarget(PutServices& services, PutProgress& put, NodeId node,
                     StoreReplicaRequest request, Role role)
    : services_(services),
      put_(put),
      is_hedge_(role.is_hedge),
      start_time_(services.loop.GetTime()),
      request_(std::move(request)),
      state_{.node = node,
             .domain = services.view.map().FindNode(node)->domain,
             .slow_node = role.slow_node},
      meter_(request_.object.chunk_size),
      progress_time_(start_time_),
      activity_time_(start_time_) {
  const ObjectDescriptor& object = request_.object;
  if (!request_.sources.empty()) state_.source = request_.sources.front();
  if (role.slow_node) {
    state_.mode = TargetMode::kTrial;
    request_.chunk_limit =
        GetTrialChunkCount(object.size, object.chunk_size, services_.rates.tunables);
    ++services_.rates.trial_count;
  }
  if (object.IsInline()) {
    request_.wait_time = GetPollInterval();  // Otherwise the first reply confirms the reservation.
  } else {
    progress_registration_ = services_.progress_router.AddListener(
        object.id, node, std::bind_front(&PutTarget::RecordProgress, this));
  }
  state_.due_time = start_time_ + request_.wait_time + GetSilenceTimeout();
  polling_.Spawn(PollUntilClaimed());
  peer_watch_.Spawn(services.leaders.watcher().WatchPeer(node));
}

PutTarget::~PutTarget() {
  if (state_.mode == TargetMode::kTrial) --services_.rates.trial_count;
}

const TargetState& PutTarget::UpdateState() {
  const TimePoint now = services_.loop.GetTime();
  if (services_.view.IsResponsive(node())) {
    state_.suspicion_end_time = kNoDeadline;
  } else if (!state_.IsSuspect()) {
    state_.suspicion_end_time = now + 2 * services_.view.settings().GetSuspicionTimeout();
  }
  state_.estimate = meter_.GetEstimate(services_.rates.tunables, now);
  return state_;
}

void PutTarget::SetMode(TargetMode mode) {
  if (state_.mode == TargetMode::kTrial) --services_.rates.trial_count;
  state_.mode = mode;
  request_.chunk_limit = mode == TargetMode::kPaused ? std::optional(0U) : std::nullopt;
  RestartPolling();
}

void PutTarget::SetSource(NodeId source) {
  state_.source = source;
  request_.sources = {source};
  RestartPolling();
}

void PutTarget::MarkFailed(Status failure) {
  state_.phase = TargetPhase::kFailed;
  failure_ = std::move(failure);
  put_.changed.NotifyAll();
}

void PutTarget::RequireDurability(Durability durability) {
  if (!claim_ || claim_->durability >= durability || !failure_.ok()) return;
  request_.durability = durability;
  claim_.reset();
  is_submitted_ = false;
  state_.phase = TargetPhase::kReceiving;  // The next reply then allows for the sync.
  state_.due_time = services_.loop.MakeDeadline(GetPollInterval() + GetSilenceTimeout());
  RestartPolling();
  put_.changed.NotifyAll();
}

// A repeated first request could create a second lease, so the request after it has the change.
void PutTarget::RestartPolling() {
  meter_.Stop();
  progress_time_ = activity_time_ = services_.loop.GetTime();
  if (state_.phase != TargetPhase::kReceiving) return;
  polling_.CancelAll();
  polling_.Spawn(PollUntilClaimed());
}

Task<> PutTarget::PollUntilClaimed() {
  EventLoop& loop = services_.loop;
  const bool is_inline = request_.object.IsInline();
  while (!claim_ && failure_.ok()) {
    const uint32_t transfer_count = is_inline ? 0 : 1;
    services_.rates.transfer_count += transfer_count;
    put_.transfer_count += transfer_count;
    const ScopeExit end_poll([&] {
      services_.rates.transfer_count -= transfer_count;
      put_.transfer_count -= transfer_count;
    });
    const TimePoint reply_due_time = loop.MakeDeadline(request_.wait_time);
    const TimePoint deadline = loop.MakeDeadline(services_.view.settings().failure_timeout);
    const Result<StoreReplicaReply> reply = co_await services_.rpc.Call(node(), request_, deadline);
    if (!failure_.ok()) co_return;
    if (!reply.ok()) co_return MarkFailed(reply.status());
    services_.hedge.RecordReplyTime(GetRemainingTime(reply_due_time, loop.GetTime()));
    if (Status status = RecordReply(*reply); !status.ok()) co_return MarkFailed(std::move(status));
  }
  if (!is_inline && failure_.ok()) co_await RenewClaim();
}

Status PutTarget::RecordReply(const StoreReplicaReply& reply) {
  is_busy_ = reply.is_busy;
  if (is_busy_) return {ErrorCode::kUnavailable, "deliveries use the node's link"};
  services_.placer.RecordLoad(node(), reply.load);
  if (!request_.object.IsInline()) {
    if (!put_.entry_node) put_.entry_node = node();
    if (request_.sources.empty() && node() != put_.entry_node)
      return {ErrorCode::kUnavailable, "a hedge took the upload"};
  }
  request_.wait_time = GetPollInterval();
  request_.is_renewal = true;
  if (state_.phase == TargetPhase::kReserving) state_.phase = TargetPhase::kReceiving;
  RecordProgress(reply.progress);
  if (reply.claim) {
    claim_ = reply.claim;
    checksum_ = reply.checksum;
    state_.phase = TargetPhase::kClaimed;
  }
  // The other targets stall with the first copy, which must not extend its timeout.
  const Duration max_stall_time =
      node() == put_.entry_node ? services_.view.settings().failure_timeout : put_.max_stall_time;
  if (state_.phase != TargetPhase::kReceiving ||
      !services_.loop.HasPassed(progress_time_ + 2 * GetSilenceTimeout() + max_stall_time)) {
    return {};
  }
  put_.max_stall_time *= 2;  // A put must also finish on a link that is slower than this.
  return {ErrorCode::kUnavailable, "the copy has received nothing for seconds"};
}

void PutTarget::RecordProgress(const ReplicaProgress& progress) {
  // A notice has a connection of its own, so it can overtake the reply with the reservation.
  if (progress.trial_time) state_.trial_time = progress.trial_time;
  if (state_.phase != TargetPhase::kReceiving && state_.phase != TargetPhase::kSyncing) return;
  put_.changed.NotifyAll();
  if (state_.phase == TargetPhase::kSyncing) return;
  PutRates& rates = services_.rates;
  const TimePoint now = services_.loop.GetTime();
  const uint64_t size = request_.object.size;
  const uint64_t new_bytes = SubtractSaturating(progress.received_bytes, state_.received_bytes);
  state_.received_bytes += new_bytes;
  if (is_hedge_) rates.hedged_bytes += new_bytes;
  if (state_.mode == TargetMode::kRunning) rates.RefillTrialBudget(new_bytes);
  if (state_.source == services_.view.local_node()) {
    rates.sent_bytes += new_bytes;
    put_.sent_bytes += new_bytes;
  }

  const TransferMeter::Sample sample{
      .time = now,
      .copy_bytes = state_.received_bytes,
      .receiver_bytes = progress.link_bytes,
      .sender_bytes = rates.sent_bytes - put_.sent_bytes,
      .receiver_transfer_count = progress.transfer_count,
      .sender_transfer_count = rates.transfer_count - put_.transfer_count};
  // A copy that follows its source is as fast as it can be.
  const bool may_advance = IsSourceComplete() && state_.mode != TargetMode::kPaused;
  // A client may begin its upload long after the reservation.
  const bool is_uploading = node() == put_.entry_node && state_.received_bytes > 0;
  if (may_advance || is_uploading) rates.RecordRate(meter_.RecordSample(sample, rates));
  const uint64_t link_bytes = sample.receiver_bytes + sample.sender_bytes;
  const bool has_queue_advanced =
      std::exchange(link_bytes_, link_bytes) < link_bytes && node() != put_.entry_node;
  if (!may_advance || new_bytes > 0 || has_queue_advanced) progress_time_ = now;

  if (!may_advance || new_bytes > 0 || progress.activity_count > activity_count_ ||
      node() == put_.entry_node) {
    activity_time_ = now;
    activity_link_bytes_ = progress.link_bytes;
  }
  activity_count_ = std::max(activity_count_, progress.activity_count);

  // A target whose fetch gets nothing is silent although it reports, whatever the hedges' budget.
  const TimePoint stall_time = activity_time_ + GetStallTimeout(progress);
  state_.due_time = std::min(now + GetPollInterval(), stall_time) + GetSilenceTimeout();
  if (state_.received_bytes < size) return;
  state_.phase = TargetPhase::kSyncing;
  const bool is_durable = request_.durability == Durability::kDisk;
  const std::chrono::seconds sync_time(is_durable ? size / kMinSyncBytesPerSecond : 0);
  state_.due_time = now + 2 * GetSilenceTimeout() + sync_time;
  if (request_.object.IsInline()) return;
  put_.complete_nodes.push_back(node());
  if (now > start_time_) rates.RecordRate(static_cast<double>(size) / ToSeconds(now - start_time_));
}

// On a slow, full link a healthy fetch can show no byte for seconds, and a hedge would add to the
// load. That excuses it only until the link has carried several chunks for each of its transfers.
Duration PutTarget::GetStallTimeout(const ReplicaProgress& progress) const {
  constexpr uint64_t kBytesPerTransfer = 4 * kMiB;
  const Duration timeout = services_.view.settings().failure_timeout / 2;
  const uint64_t other_bytes = SubtractSaturating(progress.link_bytes, activity_link_bytes_);
  if (other_bytes >= progress.transfer_count * kBytesPerTransfer) return timeout;
  return timeout * ComputeCongestionFactor(progress.transfer_count);
}

bool PutTarget::IsSourceComplete() const {
  if (state_.source && state_.source != put_.entry_node)
    return std::ranges::count(put_.complete_nodes, state_.source) > 0;
  if (put_.local_copy) return put_.local_copy->GetReadyBytes() == request_.object.size;
  return put_.is_written;
}

// A late message usually means that the node was descheduled, or that the message queued behind
// chunks. A hedge would then repeat a transfer, or make the consumer fetch the object after the
// commit. A node that has failed is suspect much sooner. See journal/replica-placement.md.
Duration PutTarget::GetSilenceTimeout() const {
  const Duration suspicion_timeout = services_.view.settings().GetSuspicionTimeout();
  if (request_.object.IsInline())
    return state_.phase == TargetPhase::kSyncing ? suspicion_timeout : services_.hedge.GetTimeout();
  if (!has_reservation() && !is_for_consumer()) return services_.hedge.GetTimeout();
  return suspicion_timeout * ComputeCongestionFactor(services_.rates.transfer_count);
}

// While other copies are incomplete, a claimed one must keep its lease. It may also be their only
// source, so its failure cannot wait for the shard's check of the claims.
Task<> PutTarget::RenewClaim() {
  EventLoop& loop = services_.loop;
  request_.wait_time = Duration::zero();
  while (true) {
    co_await Sleep(loop, GetPollInterval());
    if (put_.has_enough_claims) continue;
    if (!services_.view.IsResponsive(node())) break;
    const Result<StoreReplicaReply> reply =
        co_await services_.rpc.Call(node(), request_, loop.MakeDeadline(GetPollInterval()));
    const bool is_unanswered =
        reply.code() == ErrorCode::kUnavailable || reply.code() == ErrorCode::kOutcomeUnknown;
    if (!is_unanswered && !(reply.ok() && reply->claim)) break;
  }
  MarkFailed(Status(ErrorCode::kUnavailable, "the node is suspect or has lost the copy"));
}

}  // namespace rostrum
