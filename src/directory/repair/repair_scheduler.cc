#include "directory/repair/repair_scheduler.h"

#include <algorithm>
#include <chrono>
#include <utility>
#include <vector>

#include "base/future.h"
#include "protocol/admission_messages.h"

namespace rostrum {
namespace {

constexpr int kTargetSampleCount = 3;
// Compaction moves more bytes than the repair, so other nodes are tried first.
constexpr uint32_t kRefusalCountBeforeCompaction = 8;
// Bounds the time for which scheduling delays commits.
constexpr int kMaxStepsPerCallback = 256;
// A transfer that is slower than this is given to another target.
constexpr uint64_t kMinBytesPerSecond = 256 * kKiB;

}  // namespace

RepairScheduler::RepairScheduler(const LeaderContext& context,
                                 const ShardSubscriptions& subscriptions)
    : context_(context),
      state_(context.state()),
      subscriptions_(subscriptions),
      work_added_(context.loop()) {
  tasks_.Spawn(DispatchRepairs());
  tasks_.Spawn(CancelTransfersToFailedTargets());
}

void RepairScheduler::EnqueueVersion(VersionId id) {
  if (!NeedsRepair(id)) return;
  // Until it is overdue, a repair only uses spare bandwidth and the background's minimum share.
  const TimePoint overdue_time = context_.loop().MakeDeadline(3 * context_.GetFailureTimeout() / 2);
  const VersionRow& row = state_.catalog().GetVersion(id);
  RepairBacklog::NodeList former_holders;
  for (const Replica& replica : row.replicas) {
    if (!replica.IsLive(state_.map())) former_holders.push_back(replica.node);
  }
  backlog_.AddRepair(id, row.size, std::move(former_holders), overdue_time);
  if (reservation_task_.GetTaskCount() == 0) reservation_task_.Spawn(ReserveOnFormerHolders());
  unassigned_versions_.push_back(id);
  work_added_.NotifyAll();
}

bool RepairScheduler::NeedsRepair(VersionId id) const {
  const Health health = state_.replicas().GetHealth(id);
  return health == Health::kUnderProtected || health == Health::kDraining;
}

bool RepairScheduler::ReassessRepair(VersionId id) {
  const RepairBacklog::Repair* repair = backlog_.FindRepair(id);
  if (repair == nullptr || repair->is_active) return false;
  if (NeedsRepair(id)) return true;
  backlog_.RemoveRepair(id);
  return false;
}

bool RepairScheduler::IsUsableSource(const Replica& replica) const {
  return replica.IsLive(state_.map()) && context_.view().IsResponsive(replica.node);
}

DomainList RepairScheduler::ListProtectingDomains(VersionId id) const {
  return ListCoveredDomains(state_.catalog().GetVersion(id).replicas, state_.map(),
                            state_.replicas().GetRequiredProtection(id).durability,
                            DrainingNodes::kExcluded);
}

bool RepairScheduler::CanAddProtection(NodeId node, const DomainList& covered_domains) const {
  const NodeEntry* entry = state_.map().FindNode(node);
  return entry != nullptr && entry->state == NodeState::kUp &&
         std::ranges::count(covered_domains, entry->domain) == 0;
}

bool RepairScheduler::IsUsableTarget(NodeId node, const DomainList& covered_domains) const {
  if (!CanAddProtection(node, covered_domains) || !context_.view().IsResponsive(node)) return false;
  const auto target = targets_.find(node);
  return target == targets_.end() || context_.loop().HasPassed(target->second.excluded_until);
}

std::optional<NodeId> RepairScheduler::ChooseTarget(VersionId id) {
  const ReplicaList& replicas = state_.catalog().GetVersion(id).replicas;
  const DomainList covered_domains = ListProtectingDomains(id);
  // No bytes move if a live holder only has to sync its copy, or if a holder is still reading its
  // disk after a cold start. The latter is awaited however slow it is. Live holders that keep
  // failing would take turns for ever, so after a failure one has no priority for a long time.
  bool awaits_holder = false;
  for (const Replica& replica : replicas) {
    const bool is_live = replica.IsLive(state_.map());
    const bool is_rereading =
        !is_live && context_.IsColdStart() && CanAddProtection(replica.node, covered_domains);
    const bool has_priority =
        is_rereading ||
        (is_live && context_.loop().HasPassed(targets_[replica.node].demoted_until));
    if (has_priority && IsUsableTarget(replica.node, covered_domains)) return replica.node;
    awaits_holder |= is_rereading;
  }
  if (awaits_holder) return std::nullopt;
  const uint64_t size = state_.catalog().GetVersion(id).size;
  std::optional<NodeId> best_node;
  for (int sample_index = 0; sample_index < kTargetSampleCount; ++sample_index) {
    const std::optional<NodeId> node = SampleTarget(covered_domains);
    if (!node) break;
    if (!best_node || EstimateTargetLoad(*node, size) < EstimateTargetLoad(*best_node, size)) {
      best_node = node;
    }
  }
  return best_node;
}

uint64_t RepairScheduler::EstimateTargetLoad(NodeId node, uint64_t size) {
  // Hand-offs converge on the downlinks of subscribers' nodes, while most others are idle.
  constexpr uint64_t kTransfersPerSubscriberNode = 4;
  if (context_.loop().HasPassed(subscriber_nodes_expiry_time_)) {
    subscriber_nodes_ = subscriptions_.ListSubscriberNodes();
    subscriber_nodes_expiry_time_ = context_.loop().MakeDeadline(context_.GetFailureTimeout() / 4);
  }
  return targets_[node].active_bytes +
         (subscriber_nodes_.contains(node) ? kTransfersPerSubscriberNode * size : 0);
}

std::optional<NodeId> RepairScheduler::SampleTarget(const DomainList& covered_domains) {
  // A scan alone would favor the nodes that follow unusable ones.
  constexpr size_t kRandomAttemptCount = 8;
  const auto& nodes = state_.map().nodes;
  size_t index = 0;
  for (size_t attempt = 0; attempt < kRandomAttemptCount + nodes.size(); ++attempt) {
    index = (attempt < kRandomAttemptCount ? context_.loop().GenerateRandom() : index + 1) %
            nodes.size();
    const NodeId node = nodes.nth(index)->first;
    if (IsUsableTarget(node, covered_domains)) return node;
  }
  return std::nullopt;
}

Task<> RepairScheduler::DispatchRepairs() {
  while (true) {
    if (unassigned_versions_.empty() && ready_sources_.empty()) {
      co_await work_added_.Wait();
    } else {
      co_await Sleep(context_.loop(), Duration::zero());
    }
    for (int step = 0; step < kMaxStepsPerCallback; ++step) {
      if (!unassigned_versions_.empty()) {
        AssignSource(unassigned_versions_.front());
        unassigned_versions_.pop_front();
      } else if (ready_sources_.empty()) {
        break;
      } else if (const NodeId source = *ready_sources_.begin(); !StartNextTransfer(source)) {
        ready_sources_.erase(source);
      }
    }
  }
}

void RepairScheduler::AssignSource(VersionId id) {
  if (!ReassessRepair(id)) return;
  const ReplicaList& replicas = state_.catalog().GetVersion(id).replicas;
  std::optional<NodeId> best_node;
  for (const Replica& replica : replicas) {
    if (!IsUsableSource(replica)) continue;
    if (!best_node || sources_[replica.node].queued_count < sources_[*best_node].queued_count) {
      best_node = replica.node;
    }
  }
  if (!best_node || state_.map().phase != SpacePhase::kRunning) {
    DeferVersion(id);
    return;
  }
  const DomainList domains =
      ListCoveredDomains(replicas, state_.map(), Durability::kMemory, DrainingNodes::kIncluded);
  Source& source = sources_[*best_node];
  source.queues[domains.size()].push_back(id);
  ++source.queued_count;
  ready_sources_.insert(*best_node);
}

bool RepairScheduler::CanStartTransfer(const Source& source) const {
  // The window allows one large transfer, so a slow target would leave the source's link idle.
  constexpr size_t kMinOverdueTransferCount = 3;
  if (source.queues.empty()) return false;
  if (!source.window.IsFull()) return true;
  const RepairBacklog::Repair* repair = backlog_.FindRepair(source.queues.begin()->second.front());
  return source.active_count < kMinOverdueTransferCount &&
         (repair == nullptr || context_.loop().HasPassed(repair->overdue_time));
}

bool RepairScheduler::StartNextTransfer(NodeId source_node) {
  Source& source = sources_[source_node];
  if (!CanStartTransfer(source)) return false;
  std::deque<VersionId>& queue = source.queues.begin()->second;
  const VersionId id = queue.front();
  queue.pop_front();
  --source.queued_count;
  if (queue.empty()) source.queues.erase(source.queues.begin());
  if (!ReassessRepair(id)) return true;

  const VersionRow& row = state_.catalog().GetVersion(id);
  const auto replica = std::ranges::find(row.replicas, source_node, &Replica::node);
  if (replica == row.replicas.end() || !IsUsableSource(*replica)) {
    AssignSource(id);
  } else if (const std::optional<NodeId> target = ChooseTarget(id)) {
    const Transfer transfer{id, source_node, *target, row.size, context_.loop().GetTime()};
    active_transfers_.emplace(id, transfer);
    backlog_.SetActive(id, true);
    ++source.active_count;
    source.window.StartTransfer(transfer.size);
    targets_[*target].active_bytes += transfer.size;
    targets_[*target].transfers.Spawn(RunTransfer(transfer));
  } else {
    DeferVersion(id);
  }
  return true;
}

ReplicateVersionRequest RepairScheduler::MakeRequest(const Transfer& transfer) {
  ReplicateVersionRequest request;
  request.record = state_.catalog().MakeRecord(transfer.version);
  request.durability = state_.replicas().GetRequiredProtection(transfer.version).durability;
  std::vector<ReplicaId>& holders = request.record.replicas;
  std::erase_if(holders, [this](const ReplicaId& holder) {
    return !state_.map().IsLive(holder.node, holder.incarnation);
  });
  std::iter_swap(holders.begin(), std::ranges::find(holders, transfer.source, &ReplicaId::node));
  const RepairBacklog::Repair& repair = *backlog_.FindRepair(transfer.version);
  request.may_compact = repair.refusal_count >= kRefusalCountBeforeCompaction;
  request.reserved_bytes =
      backlog_.GetBytesPerTarget(state_.map(), ListProtectingDomains(transfer.version));
  // A drain endangers no version, so it is never overdue.
  if (state_.replicas().GetHealth(transfer.version) == Health::kUnderProtected) {
    request.time_until_overdue = context_.loop().GetTimeUntil(repair.overdue_time);
  }
  return request;
}

Task<> RepairScheduler::RunTransfer(Transfer transfer) {
  const ReplicateVersionRequest request = MakeRequest(transfer);
  EventLoop& loop = context_.loop();
  const Duration timeout = 4 * context_.GetFailureTimeout() +
                           std::chrono::seconds(request.record.object.size / kMinBytesPerSecond);
  const TimePoint deadline = loop.MakeDeadline(timeout);
  const Future<Result<LoadReport>> first_reply(loop);
  TaskGroup attempts;
  // A repeated request joins the target's running fetch, so a lost one does not cost the whole
  // timeout.
  for (Duration interval = context_.GetFailureTimeout() / 2; !first_reply.IsReady();
       interval *= 2) {
    attempts.Spawn(
        ResolveFuture(context_.rpc().Call(transfer.target, request, deadline), first_reply));
    co_await first_reply.Wait(loop.MakeDeadline(interval));
    MarkSourceReady(transfer.source);  // Its queue may have become overdue.
  }
  const Result<LoadReport>& reply = first_reply.GetValue();
  FinishTransfer(transfer);
  if (reply.ok())
    backlog_.RecordTargetResult(state_.map(), transfer.target, /*has_succeeded=*/true);
  if (!ReassessRepair(transfer.version)) co_return;
  // kAlreadyExists means that the target may still find the copy on its disk.
  if (!reply.ok() && reply.code() != ErrorCode::kAlreadyExists) {
    RecordTargetFailure(transfer, reply.code());
  }
  DeferVersion(transfer.version);
}

void RepairScheduler::RecordTargetFailure(const Transfer& transfer, ErrorCode code) {
  Target& target = targets_[transfer.target];
  target.demoted_until = context_.loop().MakeDeadline(4 * context_.GetFailureTimeout());
  target.excluded_until = context_.loop().MakeDeadline(4 * context_.GetRetryDelay());
  backlog_.RecordTargetResult(state_.map(), transfer.target, /*has_succeeded=*/false);
  if (code == ErrorCode::kBackpressure) backlog_.RecordRefusal(transfer.version);
}

void RepairScheduler::FinishTransfer(const Transfer& transfer) {
  backlog_.SetActive(transfer.version, false);
  active_transfers_.erase(transfer.version);
  --sources_[transfer.source].active_count;
  sources_[transfer.source].window.FinishTransfer(transfer.size,
                                                  context_.loop().GetTime() - transfer.start_time);
  targets_[transfer.target].active_bytes -= transfer.size;
  MarkSourceReady(transfer.source);
}

void RepairScheduler::MarkSourceReady(NodeId source_node) {
  ready_sources_.insert(source_node);
  work_added_.NotifyAll();
}

void RepairScheduler::DeferVersion(VersionId id) {
  const bool is_first = deferred_versions_.empty();
  deferred_versions_.insert(id);
  if (is_first) tasks_.Spawn(RetryDeferredVersions());
}

Task<> RepairScheduler::RetryDeferredVersions() {
  // Keeps the cost of retrying versions that have no target at a few percent of a core.
  constexpr Duration kDelayPerVersion = std::chrono::microseconds(10);
  co_await Sleep(context_.loop(), context_.GetRetryDelay());
  co_await Sleep(context_.loop(), std::ssize(deferred_versions_) * kDelayPerVersion);
  for (const VersionId id : std::exchange(deferred_versions_, {})) EnqueueVersion(id);
}

// In a full space, only a returned node has capacity for what it held. An equal share of the
// backlog would leave most of that to puts, until every other node has refused a repair.
Task<> RepairScheduler::ReserveOnFormerHolders() {
  while (!backlog_.IsEmpty()) {
    co_await Sleep(context_.loop(), context_.view().settings().GetSuspicionTimeout() / 2);
    for (const auto& [node, byte_count] : backlog_.bytes_by_former_holder()) {
      if (byte_count == 0 || !backlog_.IsAcceptingTarget(state_.map(), node)) continue;
      context_.rpc().Send(node, ReserveForRepairNotice{context_.shard(), byte_count});
    }
  }
}

Task<> RepairScheduler::CancelTransfersToFailedTargets() {
  while (true) {
    co_await context_.view().WaitForChange();
    std::vector<Transfer> cancelled_transfers;
    for (const auto& [id, transfer] : active_transfers_) {
      if (!context_.view().IsResponsive(transfer.target)) cancelled_transfers.push_back(transfer);
    }
    for (const Transfer& transfer : cancelled_transfers) {
      targets_[transfer.target].transfers.CancelAll();
      FinishTransfer(transfer);
      EnqueueVersion(transfer.version);
    }
  }
}

}  // namespace rostrum
