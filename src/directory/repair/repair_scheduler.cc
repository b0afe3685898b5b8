#include "directory/repair/repair_scheduler.h"

#include <algorithm>
#include <chrono>
#include <utility>
#include <vector>

#include "base/future.h"
#include "base/scope_exit.h"
#include "directory/forwarded_call.h"
#include "protocol/repair_messages.h"

namespace rostrum {
namespace {

constexpr int kTargetSampleCount = 3;
// Compaction moves more bytes than the repair, so other nodes are tried first.
constexpr uint32_t kRefusalCountBeforeCompaction = 8;
// Bounds the time for which scheduling delays commits.
constexpr size_t kMaxStepsPerCallback = 256;
// Of one source. More would only queue ahead of the targets' puts and gets.
constexpr size_t kMaxBatchedVersionCount = 512;
// A transfer that is slower than this is given to another target.
constexpr uint64_t kMinBytesPerSecond = 256 * kKiB;
// A transfer is slow if its remainder needs this many times as long as a restart at the best rate.
constexpr double kMinHedgeSpeedup = 3;
// The same for a restart at the rate that the source's link has to spare.
constexpr double kMinSpareHedgeSpeedup = 2;

bool MovesChunks(const ReplicateVersionRequest& request, NodeId target) {
  return !request.record.object.IsInline() &&
         std::ranges::count(request.record.replicas, target, &ReplicaId::node) == 0;
}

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
  if (!NeedsRepair(id)) {
    ReassessRepair(id);  // Ends a deferred repair.
    return;
  }
  // Until it is overdue, a repair only uses spare bandwidth and the background's minimum share.
  const TimePoint overdue_time = context_.loop().MakeDeadline(3 * context_.GetFailureTimeout() / 2);
  backlog_.AddRepair(id, overdue_time);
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
  return GetPermissions(replica, state_.map()).is_readable &&
         context_.view().IsResponsive(replica.node);
}

bool RepairScheduler::HasUsableReplica(VersionId id, NodeId node) const {
  const ReplicaList& replicas = state_.catalog().GetVersion(id).replicas;
  const auto replica = std::ranges::find(replicas, node, &Replica::node);
  return replica != replicas.end() && IsUsableSource(*replica);
}

DomainList RepairScheduler::ListProtectingDomains(VersionId id) const {
  return ListCoveredDomains(state_.catalog().GetVersion(id).replicas, state_.map(),
                            state_.replicas().GetRequiredProtection(id).durability,
                            &ReplicaPermissions::is_permanent);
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

std::optional<NodeId> RepairScheduler::ChooseTarget(VersionId id,
                                                    std::optional<NodeId> batch_target) {
  const ReplicaList& replicas = state_.catalog().GetVersion(id).replicas;
  const DomainList covered_domains = ListProtectingDomains(id);
  // No bytes move if a live holder only has to sync its copy, or if a holder is still reading its
  // disk after a cold start. The latter is awaited however slow it is. Live holders that keep
  // failing would take turns for ever, so after a failure one has no priority for a long time.
  bool awaits_holder = false;
  for (const Replica& replica : replicas) {
    const ReplicaState state = ClassifyReplica(replica, state_.map());
    const bool is_rereading = state == ReplicaState::kUnverified && context_.IsColdStart() &&
                              CanAddProtection(replica.node, covered_domains);
    const bool has_priority =
        is_rereading || (state == ReplicaState::kVerified &&
                         context_.loop().HasPassed(targets_[replica.node].demoted_until));
    if (has_priority && IsUsableTarget(replica.node, covered_domains)) return replica.node;
    awaits_holder |= is_rereading;
  }
  if (awaits_holder) return std::nullopt;
  const uint64_t size = state_.catalog().GetVersion(id).size;
  RackSpread::RackList avoided_racks = ListAvoidedRacks(id);
  if (batch_target && std::ranges::count(replicas, *batch_target, &Replica::node) == 0 &&
      IsUsableTarget(*batch_target, covered_domains) &&
      racks_.IsOutsideRacks(*batch_target, avoided_racks)) {
    return batch_target;
  }
  if (!avoided_racks.empty() && !SampleTarget(covered_domains, avoided_racks)) {
    // No later repair spreads the version over racks. Within the failure timeout, a suspicion is
    // refuted or confirmed, and a target that failed is tried again.
    const TimePoint end_time = context_.loop().MakeDeadline(context_.GetFailureTimeout());
    if (!context_.loop().HasPassed(backlog_.StartRackWait(id, end_time))) return std::nullopt;
    avoided_racks.clear();
  }
  // A node whose own copy has failed replaces it only if no other node is drawn.
  const auto estimate_cost = [&](NodeId node) {
    const auto replica = std::ranges::find(replicas, node, &Replica::node);
    return std::tuple(replica != replicas.end() && replica->condition != CopyCondition::kIntact,
                      context_.view().IsDegraded(node), EstimateTargetLoad(node, size));
  };
  std::optional<NodeId> best_node;
  for (int sample_index = 0; sample_index < kTargetSampleCount; ++sample_index) {
    const std::optional<NodeId> node = SampleTarget(covered_domains, avoided_racks);
    if (!node) break;
    if (!best_node || estimate_cost(*node) < estimate_cost(*best_node)) {
      best_node = node;
    }
  }
  return best_node;
}

// Returns a further target that has been fast from this source, once for each transfer that it has
// completed.
std::optional<NodeId> RepairScheduler::TakeFastTarget(const Transfer& transfer) {
  const DomainList covered_domains = ListProtectingDomains(transfer.version);
  const RackSpread::RackList avoided_racks = ListAvoidedRacks(transfer.version);
  std::multimap<double, NodeId>& fast_targets = sources_[transfer.source].fast_targets;
  while (!fast_targets.empty()) {
    const NodeId node = fast_targets.extract(std::prev(fast_targets.end())).mapped();
    if (node != transfer.target && IsUsableTarget(node, covered_domains) &&
        racks_.IsOutsideRacks(node, avoided_racks)) {
      return node;
    }
  }
  return std::nullopt;
}

RackSpread::RackList RepairScheduler::ListAvoidedRacks(VersionId id) {
  RackSpread::NodeList holders;
  for (const Replica& replica : state_.catalog().GetVersion(id).replicas) {
    if (GetPermissions(replica, state_.map()).is_permanent) holders.push_back(replica.node);
  }
  return racks_.ListAvoidedRacks(holders);
}

uint64_t RepairScheduler::EstimateTargetLoad(NodeId node, uint64_t size) {
  // Hand-offs converge on the downlinks of subscribers' nodes, while most others are idle.
  constexpr uint64_t kTransfersPerBusyNode = 8;
  if (context_.loop().HasPassed(subscriber_nodes_expiry_time_)) {
    subscriber_nodes_ = subscriptions_.ListSubscriberNodes();
    subscriber_nodes_expiry_time_ = context_.loop().MakeDeadline(context_.GetFailureTimeout() / 4);
  }
  const Target& target = targets_[node];
  const bool is_busy =
      subscriber_nodes_.contains(node) || !context_.loop().HasPassed(target.slow_until);
  return target.active_bytes + (is_busy ? kTransfersPerBusyNode * size : 0);
}

std::optional<NodeId> RepairScheduler::SampleTarget(const DomainList& covered_domains,
                                                    const RackSpread::RackList& avoided_racks) {
  // A scan alone would favor the nodes that follow unusable ones.
  constexpr size_t kRandomAttemptCount = 8;
  const auto& nodes = state_.map().nodes;
  size_t index = 0;
  for (size_t attempt = 0; attempt < kRandomAttemptCount + nodes.size(); ++attempt) {
    index = (attempt < kRandomAttemptCount ? context_.loop().GenerateRandom() : index + 1) %
            nodes.size();
    const NodeId node = nodes.nth(index)->first;
    if (IsUsableTarget(node, covered_domains) && racks_.IsOutsideRacks(node, avoided_racks))
      return node;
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
    for (size_t step = 0; step < kMaxStepsPerCallback; ++step) {
      if (!unassigned_versions_.empty()) {
        AssignSource(unassigned_versions_.front());
        unassigned_versions_.pop_front();
      } else if (ready_sources_.empty()) {
        break;
      } else {
        const NodeId source = *ready_sources_.begin();
        const size_t version_count = StartNextTransfers(source);
        if (version_count == 0) ready_sources_.erase(source);
        step += SubtractSaturating(version_count, 1);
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
  if (!best_node || !context_.AllowsRepair()) {
    DeferVersion(id);
    return;
  }
  const DomainList domains = ListCoveredDomains(replicas, state_.map(), Durability::kMemory,
                                                &ReplicaPermissions::is_protection);
  Source& source = sources_[*best_node];
  source.queues[domains.size()].push_back(id);
  ++source.queued_count;
  ready_sources_.insert(*best_node);
}

size_t RepairScheduler::StartNextTransfers(NodeId source_node) {
  Source& source = sources_[source_node];
  if (source.window.IsFull() || source.batched_count >= kMaxBatchedVersionCount) return 0;
  const size_t max_count = GetBatchSizeLimit(source);
  std::map<NodeId, std::vector<Transfer>> batches;  // By target.
  std::optional<NodeId> batch_target;
  size_t version_count = 0;
  // A slice delays other messages about as long as the largest inline object does.
  for (uint64_t byte_count = 0;
       !source.queues.empty() && version_count < max_count && byte_count < kMaxInlineBytes;) {
    const VersionId id = PopVersion(source);
    ++version_count;
    if (!ReassessRepair(id)) continue;
    if (!HasUsableReplica(id, source_node) || !context_.AllowsRepair()) {
      AssignSource(id);
      continue;
    }
    const bool is_batched = max_count > 1 && CanJoinBatch(id);
    const std::optional<NodeId> target = ChooseTarget(id, is_batched ? batch_target : std::nullopt);
    if (!target) {
      DeferVersion(id);
      continue;
    }
    const VersionRow& row = state_.catalog().GetVersion(id);
    const Transfer transfer{id, source_node, *target, row.size, context_.loop().GetTime()};
    backlog_.SetActive(id, true);
    if (!is_batched) {
      source.window.StartTransfer(transfer.size);
      tasks_.Spawn(RunTransfer(transfer));
      break;
    }
    batch_target = target;
    batches[*target].push_back(transfer);
    byte_count += row.size + row.attributes->size();
  }
  for (auto& [target, transfers] : batches) StartBatch(std::move(transfers));
  return version_count;
}

VersionId RepairScheduler::PopVersion(Source& source) {
  std::deque<VersionId>& queue = source.queues.begin()->second;
  const VersionId id = queue.front();
  queue.pop_front();
  --source.queued_count;
  if (queue.empty()) source.queues.erase(source.queues.begin());
  return id;
}

ReplicateVersionRequest RepairScheduler::MakeRequest(const Transfer& transfer) {
  ReplicateVersionRequest request;
  request.record = state_.catalog().MakeRecord(transfer.version);
  request.durability = state_.replicas().GetRequiredProtection(transfer.version).durability;
  std::vector<ReplicaId>& holders = request.record.replicas;
  holders.clear();
  for (const Replica& replica : state_.catalog().GetVersion(transfer.version).replicas) {
    if (GetPermissions(replica, state_.map()).is_readable) holders.push_back(replica.GetId());
  }
  std::iter_swap(holders.begin(), std::ranges::find(holders, transfer.source, &ReplicaId::node));
  const RepairBacklog::Repair& repair = *backlog_.FindRepair(transfer.version);
  request.may_compact = repair.refusal_count >= kRefusalCountBeforeCompaction;
  const ObjectId object = request.record.object.id;
  request.is_conversion = state_.lineage().YieldsToRepairs(object);
  request.record.relies_on_lineage = state_.lineage().FindRegenerableOutput(object) != nullptr;
  // A drain lowers no version's protection, so it is never overdue.
  if (state_.replicas().GetHealth(transfer.version) == Health::kUnderProtected) {
    request.time_until_overdue = context_.loop().GetTimeUntil(repair.overdue_time);
  }
  return request;
}

Task<> RepairScheduler::RunTransfer(Transfer transfer) {
  ReplicateVersionRequest request = MakeRequest(transfer);
  const bool moves_chunks = MovesChunks(request, transfer.target);
  RepairRace race(context_.rpc(), request.record.object, GetHedgeInterval());
  race.StartAttempt(transfer.target, RequestReplica(transfer, std::move(request)));
  TaskGroup hedging;
  Source& source = sources_[transfer.source];
  if (moves_chunks) {
    if (source.monitored_count++ == 0) source.monitor.Spawn(MonitorSource(transfer.source));
    hedging.Spawn(HedgeSlowTransfer(transfer, race));
  }
  const Status status = co_await AwaitValue(race.outcome());
  if (moves_chunks && --source.monitored_count == 0) {
    source.monitor.CancelAll();
    source.spare_bytes_per_second = 0;
  }
  FinishTransfer(transfer);
  EndAttempt(transfer.version, status.code());
}

Task<Status> RepairScheduler::RequestReplica(Transfer transfer, ReplicateVersionRequest request) {
  const TimePoint start_time = context_.loop().GetTime();
  auto call = DecodeReply<LoadReport>(
      CallTarget(transfer, ReplicateVersionRequest::kType, Encode(request)));
  const Result<LoadReport> reply = co_await call;
  if (reply.ok() && MovesChunks(request, transfer.target)) {
    RecordRate(transfer, static_cast<double>(transfer.size) /
                             ToSeconds(context_.loop().GetTime() - start_time));
  }
  RecordOutcome(transfer, reply.code());
  co_return reply.status();
}

Task<Result<Bytes>> RepairScheduler::CallTarget(Transfer transfer, MessageType type,
                                                Bytes request) {
  EventLoop& loop = context_.loop();
  const Duration timeout =
      4 * context_.GetFailureTimeout() + std::chrono::seconds(transfer.size / kMinBytesPerSecond);
  const TimePoint deadline = loop.MakeDeadline(timeout);
  Target& target = targets_[transfer.target];
  const auto first_reply = target.pending_replies.emplace(target.pending_replies.end(), loop);
  target.active_bytes += transfer.size;
  const ScopeExit end_request([&] {
    target.active_bytes -= transfer.size;
    const bool has_lost_race = !first_reply->IsReady();
    if (has_lost_race) target.slow_until = loop.MakeDeadline(4 * context_.GetFailureTimeout());
    target.pending_replies.erase(first_reply);
  });
  TaskGroup calls;
  // A repeated request joins the target's running fetch, so a lost one does not cost the whole
  // timeout.
  for (Duration interval = context_.GetFailureTimeout() / 2; !first_reply->IsReady();
       interval *= 2) {
    calls.Spawn(ResolveFuture(
        CallOrForwardEncoded(context_, transfer.target, type, request, deadline), *first_reply));
    co_await first_reply->Wait(loop.MakeDeadline(interval));
  }
  co_return std::move(first_reply->GetValue());
}

// A slow transfer says little by itself, because the source also serves other shards and its own
// puts. What the source sends in all shows whether its link or the transfers' paths are the limit.
Task<> RepairScheduler::MonitorSource(NodeId source_node) {
  EventLoop& loop = context_.loop();
  Source& source = sources_[source_node];
  std::optional<uint64_t> previous_bytes;
  double previous_rate = 0;
  for (TimePoint previous_time;; previous_time = loop.GetTime()) {
    co_await Sleep(loop, previous_bytes ? GetHedgeInterval() : GetHedgeInterval() / 4);
    const GetSentBytesRequest request;
    const Result<uint64_t> sent_bytes =
        co_await context_.rpc().Call(source_node, request, loop.MakeDeadline(GetHedgeInterval()));
    source.spare_bytes_per_second = 0;
    if (sent_bytes.ok() && previous_bytes) {
      const double rate = static_cast<double>(SubtractSaturating(*sent_bytes, *previous_bytes)) /
                          ToSeconds(loop.GetTime() - previous_time);
      // One interval can include the filling of socket buffers.
      link_bytes_per_second_ = std::max({link_bytes_per_second_, max_bytes_per_second_,
                                         std::min(rate, std::exchange(previous_rate, rate))});
      if (rate < link_bytes_per_second_ / 2) {
        source.spare_bytes_per_second = link_bytes_per_second_ - rate;
        source.window.Widen();
        ready_sources_.insert(source_node);
        work_added_.NotifyAll();
      }
    }
    previous_bytes = sent_bytes.ok() ? std::optional(*sent_bytes) : std::nullopt;
  }
}

// Unless the source's link is mostly idle, a hedge takes bandwidth from its other transfers. It
// then waits until none of them has ended for a while. Each hedge that gains nothing multiplies
// the source's delay.
Task<> RepairScheduler::HedgeSlowTransfer(Transfer transfer, RepairRace& race) {
  EventLoop& loop = context_.loop();
  Source& source = sources_[transfer.source];
  const auto may_hedge = [&] {
    return loop.HasPassed(source.backoff_end_time) &&
           (loop.HasPassed(source.next_hedge_time) || source.spare_bytes_per_second > 0);
  };
  while (true) {
    co_await Sleep(loop, GetHedgeInterval());
    if (!may_hedge() && race.HasProgress()) continue;
    const std::optional<double> remaining_seconds = co_await race.EstimateRemainingSeconds();
    if (race.targets().empty() || !NeedsRepair(transfer.version) ||
        !HasUsableReplica(transfer.version, transfer.source)) {
      co_return;
    }
    if (!IsSlow(transfer, remaining_seconds) || !may_hedge()) continue;
    const NodeId slow_target = race.targets().front();
    transfer.target = slow_target;
    const std::optional<NodeId> fast_target = TakeFastTarget(transfer);
    transfer.target =
        fast_target ? *fast_target : ChooseTarget(transfer.version).value_or(slow_target);
    if (transfer.target == slow_target) continue;

    ReplicateVersionRequest request = MakeRequest(transfer);
    request.may_compact = false;
    source.next_hedge_time = loop.MakeDeadline(GetHedgeInterval());
    // Its outcome shows whether the source is the cause, so further hedges wait for a comparison.
    if (fast_target) source.backoff_end_time = loop.MakeDeadline(2 * GetHedgeInterval());
    const double spare_rate = std::exchange(source.spare_bytes_per_second, 0);
    race.StartAttempt(transfer.target, RequestReplica(transfer, std::move(request)));
    co_await race.CancelSlowerAttempt(spare_rate / kMinHedgeSpeedup);
    // If a target that was fast is slow too, the source is the likely cause.
    const Duration min_backoff = (fast_target ? 8 : 2) * GetHedgeInterval();
    source.hedge_backoff = std::ranges::count(race.targets(), slow_target) == 0
                               ? Duration::zero()
                               : std::clamp((fast_target ? 4 : 2) * source.hedge_backoff,
                                            min_backoff, 4 * context_.GetFailureTimeout());
    source.backoff_end_time = loop.MakeDeadline(source.hedge_backoff);
  }
}

bool RepairScheduler::IsSlow(const Transfer& transfer,
                             std::optional<double> remaining_seconds) const {
  if (remaining_seconds == 0) return false;
  const double spare_rate = sources_.at(transfer.source).spare_bytes_per_second;
  if (remaining_seconds &&
      *remaining_seconds * spare_rate > kMinSpareHedgeSpeedup * static_cast<double>(transfer.size))
    return true;
  // A transfer without any progress may be waiting for the source's older ones.
  if (!remaining_seconds || max_bytes_per_second_ == 0) {
    return context_.loop().HasPassed(transfer.start_time + 2 * context_.GetFailureTimeout());
  }
  return *remaining_seconds >
         kMinHedgeSpeedup * static_cast<double>(transfer.size) / max_bytes_per_second_;
}

void RepairScheduler::RecordRate(const Transfer& transfer, double bytes_per_second) {
  constexpr size_t kMaxFastTargetCount = 4;
  max_bytes_per_second_ = std::max(max_bytes_per_second_, bytes_per_second);
  if (kMinHedgeSpeedup * bytes_per_second < max_bytes_per_second_) return;
  std::multimap<double, NodeId>& fast_targets = sources_[transfer.source].fast_targets;
  fast_targets.emplace(bytes_per_second, transfer.target);
  if (fast_targets.size() > kMaxFastTargetCount) fast_targets.erase(fast_targets.begin());
}

void RepairScheduler::RecordOutcome(const Transfer& transfer, ErrorCode code) {
  // kAlreadyExists means that the target may still find the copy on its disk. The request also
  // fails at a healthy target if the version has retired, or an earlier leader's repair came first.
  if (code == ErrorCode::kOk || code == ErrorCode::kAlreadyExists ||
      code == ErrorCode::kCancelled || !NeedsRepair(transfer.version)) {
    return;
  }
  Target& target = targets_[transfer.target];
  target.demoted_until = context_.loop().MakeDeadline(4 * context_.GetFailureTimeout());
  target.excluded_until = context_.loop().MakeDeadline(4 * context_.GetRetryDelay());
  if (code == ErrorCode::kBackpressure) backlog_.RecordRefusal(transfer.version);
}

void RepairScheduler::EndAttempt(VersionId id, ErrorCode code) {
  backlog_.SetActive(id, false);
  if (!ReassessRepair(id)) return;
  if (code == ErrorCode::kCancelled) {
    EnqueueVersion(id);
  } else {
    DeferVersion(id);
  }
}

void RepairScheduler::FinishTransfer(const Transfer& transfer) {
  Source& source = sources_[transfer.source];
  source.window.FinishTransfer(transfer.size, context_.loop().GetTime() - transfer.start_time);
  source.next_hedge_time =
      std::max(source.next_hedge_time, context_.loop().MakeDeadline(GetHedgeInterval()));
  ready_sources_.insert(transfer.source);
  work_added_.NotifyAll();
}

void RepairScheduler::DeferVersion(VersionId id) {
  if (backlog_.FindRepair(id)->is_deferred) return;
  backlog_.SetDeferred(id, true);
  deferred_versions_.push_back(id);
  if (retry_task_.GetTaskCount() == 0) retry_task_.Spawn(RetryDeferredVersions());
}

Task<> RepairScheduler::RetryDeferredVersions() {
  // Keeps the cost of retrying versions that have no target at a few percent of a core.
  constexpr Duration kDelayPerVersion = std::chrono::microseconds(10);
  while (!deferred_versions_.empty()) {
    co_await Sleep(context_.loop(), context_.GetRetryDelay());
    co_await Sleep(context_.loop(), std::ssize(deferred_versions_) * kDelayPerVersion);
    for (size_t count = deferred_versions_.size(); count > 0; --count) {
      if (count % kScanStepSize == 0) co_await Sleep(context_.loop(), Duration::zero());
      const VersionId id = deferred_versions_.front();
      deferred_versions_.pop_front();
      if (backlog_.FindRepair(id) != nullptr) backlog_.SetDeferred(id, false);
      EnqueueVersion(id);
    }
  }
}

Task<> RepairScheduler::CancelTransfersToFailedTargets() {
  while (true) {
    co_await context_.view().WaitForChange();
    for (const auto& [node, target] : targets_) {
      if (target.pending_replies.empty() || context_.view().IsResponsive(node)) continue;
      for (const auto& reply : target.pending_replies) {
        reply.SetValue(Status(ErrorCode::kCancelled, "the target is unresponsive"));
      }
    }
  }
}

}  // namespace rostrum
