#include "node/put/put_copies.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <functional>

#include "base/errors.h"
#include "base/future.h"
#include "base/scope_exit.h"
#include "node/put/local_admission.h"
#include "protocol/domain_capacities.h"
#include "protocol/flush_roles.h"
#include "store/copy_completion.h"

namespace rostrum {
namespace {

// After this many refusals in a row the space counts as full, which bounds the cost of a put in a
// large, full space.
constexpr size_t kMaxFailedNodeCount = 2 * kPeerSetSize;

// A standby replica of at least this size avoids this many busy links, at a round trip each.
constexpr uint64_t kMinBusyLinkBytes = kMiB;
constexpr uint32_t kMaxBusyNodeCount = 3;

// A client gives its commit up to this long after its own timeout, and does not retry then.
constexpr Duration kMinRetryTime = std::chrono::seconds(1);

template <typename Range, typename Value>
bool Contains(const Range& range, const Value& value) {
  return std::find(range.begin(), range.end(), value) != range.end();
}

}  // namespace

PutCopies::PutCopies(PutServices& services, ObjectDescriptor object, ByteView inline_data)
    : services_(services),
      object_(std::move(object)),
      inline_data_(inline_data),
      progress_{Notifier(services.loop), services.view.settings().failure_timeout},
      targets_updated_(services.loop) {}

PutCopies::~PutCopies() {
  for (const PutTarget& target : targets_)
    services_.rpc.Send(target.node(), MakeEndNotice(target.node()));
  if (progress_.local_copy) services_.holder.EndPut(MakeEndNotice(services_.view.local_node()));
}

void PutCopies::RequestPlan() {
  if (services_.use_idle_peer_placement) return;
  state_.consumer_query_time = services_.loop.MakeDeadline(consumer_query_delay_);
  if (const std::optional<Duration> wait_time = services_.hints.BeginPut(object_)) {
    state_.consumer_wait_end_time = services_.loop.MakeDeadline(*wait_time);
    maintenance_.Spawn(QueryConsumers(*wait_time));
    consumer_change_listener_ = services_.consumer_changes.AddListener(
        object_.id, [this] { maintenance_.Spawn(QueryConsumers(GetMaxConsumerQueryDelay())); });
  }
}

Task<> PutCopies::Start(bool may_forward) {
  if (!object_.IsInline()) {
    avoided_entry_nodes_ = services_.rates.ListAvoidedEntryNodes(services_.loop.GetTime());
    state_.may_restart_upload = !services_.rates.GetSlowEntryNode(services_.loop.GetTime());
  }
  if (!services_.use_idle_peer_placement) consumer_nodes_ = services_.hints.GetConsumers(object_);
  co_await UpdateAdmissionClass(services_, object_, admission_);
  const bool is_forwarded = may_forward && services_.store.ShouldForward(object_) &&
                            services_.view.map().nodes.size() > GetProtection().replica_count;
  const NodeEntry* local_entry = services_.view.map().FindNode(services_.view.local_node());
  const Status admission = AdmitPut(services_, object_, admission_);
  if (!admission.ok()) {
    RecordRefusal(services_.view.local_node(), admission);
  } else if (!is_forwarded && local_entry != nullptr && local_entry->state == NodeState::kUp) {
    const DomainId domain = local_entry->domain;
    auto creation = CreateLocalCopy(services_, object_, inline_data_, admission_);
    Result<std::shared_ptr<Copy>> copy = co_await creation;
    if (copy.ok()) {
      progress_.local_copy = std::move(*copy);
      local_domain_ = domain;
      progress_.entry_node = services_.view.local_node();
    } else if (copy.code() == ErrorCode::kBackpressure) {
      RecordRefusal(services_.view.local_node(), copy.status());
    }
  }
  maintenance_.Spawn(MaintainTargets());
  maintenance_.Spawn(ForwardViewChanges());
}

Task<Status> PutCopies::AwaitReservations(TimePoint deadline) {
  while (entry_failure_.ok()) {
    has_reserved_ = CoversEnoughDomains(&PutTarget::IsReserved);
    if (has_reserved_) co_return Status();
    if (HasNoCandidate() || services_.loop.HasPassed(deadline)) break;
    co_await targets_updated_.Wait(deadline);
  }
  co_return DescribeFailure();
}

Task<Result<std::vector<ReplicaClaim>>> PutCopies::AwaitClaims(uint64_t checksum,
                                                               TimePoint deadline) {
  progress_.is_written = true;
  state_.may_restart_upload = false;
  state_.deadline = deadline;
  if (!claim_wait_start_time_) claim_wait_start_time_ = services_.loop.GetTime();
  std::optional<ReplicaClaim> local_claim;
  if (local_domain_) {
    const Result<ReplicaClaim> claim = co_await ClaimLocalCopy(checksum, deadline);
    if (claim.ok()) {
      local_claim = *claim;
    } else if (progress_.local_copy->GetChecksum() == checksum) {
      // The copy is still a source, for one more remote replica.
      local_domain_.reset();
      progress_.changed.NotifyAll();
    } else {
      entry_failure_ = claim.status();
    }
  }
  while (entry_failure_.ok()) {
    for (PutTarget& target : targets_) {
      if (target.claim() && target.checksum() != checksum) {
        target.MarkFailed(Status(ErrorCode::kCorruption, "the copy has another checksum"));
      }
      target.RequireDurability(GetProtection().durability);
    }
    if (CoversEnoughDomains(&PutTarget::IsClaimed)) {
      std::vector<ReplicaClaim> claims = SubmitTargetClaims();
      if (local_claim) claims.insert(claims.begin(), *local_claim);
      claim_time_ = services_.loop.GetTime();
      co_return claims;
    }
    if (services_.loop.HasPassed(deadline)) break;
    // Only the client's next attempt can place a copy on this node.
    if (!progress_.local_copy && HasNoCandidate() && LacksReservations()) {
      co_return MakeError(ErrorCode::kUnavailable, "no other node replaced a failed copy of {:?}",
                          object_.name);
    }
    // Other puts may wait for the local copy's capacity. The next attempt reserves all copies
    // first.
    if (!has_reserved_ && !last_refusal_.ok() && HasNoCandidate() && LacksReservations() &&
        services_.loop.GetTimeUntil(deadline) > kMinRetryTime) {
      co_return Status(ErrorCode::kUnavailable, DescribeFailure().message());
    }
    if (GetProtection().replica_count != state_.replica_count) progress_.changed.NotifyAll();
    co_await targets_updated_.Wait(deadline);
  }
  co_return DescribeFailure();
}

void PutCopies::DiscardClaimsExcept(std::span<const ReplicaId> valid_replicas) {
  for (PutTarget& target : targets_) {
    if (target.is_submitted() && !Contains(valid_replicas, target.claim()->id)) {
      target.MarkFailed(Status(ErrorCode::kUnavailable, "the shard refused the replica"));
    }
  }
  const NodeEntry* local_entry = services_.view.map().FindNode(services_.view.local_node());
  if (local_entry == nullptr || local_entry->state == NodeState::kDraining) local_domain_.reset();
  progress_.changed.NotifyAll();  // The stream's protection may have changed.
}

void PutCopies::MarkCommitted(Version version, std::vector<ReplicaId> replicas) {
  committed_version_ = version;
  committed_replicas_ = std::move(replicas);
}

bool PutCopies::IsDomainCovered(DomainId domain, std::optional<NodeId> ignored_node) const {
  return domain == local_domain_ || std::ranges::any_of(targets_, [&](const PutTarget& target) {
           return target.domain() == domain && target.IsActive() && target.node() != ignored_node;
         });
}

bool PutCopies::CoversEnoughDomains(TargetFilter filter) const {
  boost::container::small_vector<DomainId, 4> domains;
  if (local_domain_) domains.push_back(*local_domain_);
  for (const PutTarget& target : targets_) {
    if ((target.*filter)() && !Contains(domains, target.domain()))
      domains.push_back(target.domain());
  }
  return domains.size() >= GetProtection().replica_count;
}

bool PutCopies::HasNoCandidate() const {
  return retry_time_ != kNoDeadline && std::ranges::all_of(targets_, &PutTarget::has_reservation);
}

bool PutCopies::LacksReservations() const {
  const size_t reservation_count =
      std::ranges::count_if(targets_, &PutTarget::has_reservation) + (local_domain_ ? 1 : 0);
  return reservation_count < GetProtection().replica_count;
}

void PutCopies::RecordRefusal(NodeId node, const Status& refusal) {
  last_refusal_ = MakeError(refusal.code(), "on {:?}, {}", services_.view.map().GetNodeName(node),
                            refusal.message());
  refusal_expiry_time_ = services_.capacity_shortage_end =
      services_.loop.MakeDeadline(services_.view.settings().failure_timeout);
}

Task<> PutCopies::MaintainTargets() {
  while (true) {
    if (services_.loop.HasPassed(retry_time_)) {
      failed_nodes_.clear();
      retry_time_ = kNoDeadline;
      co_await UpdateAdmissionClass(services_, object_, admission_);
    }
    state_.may_add_target = entry_failure_.ok();
    PutPlan plan;
    do {
      UpdateState();
      plan = PlanTargets(state_, services_.rates, services_.loop.GetTime());
      for (const PutAction& action : plan.actions) ApplyAction(action);
    } while (!plan.actions.empty());
    state_.has_new_consumers = false;
    if (plan.is_covered) retry_time_ = kNoDeadline;
    progress_.has_enough_claims = CoversEnoughDomains(&PutTarget::IsClaimed);
    targets_updated_.NotifyAll();
    co_await progress_.changed.Wait(std::min(retry_time_, plan.expiry_time));
  }
}

Task<> PutCopies::ForwardViewChanges() {
  while (true) {
    co_await services_.view.WaitForChange();
    // The shard moves a name within milliseconds of a suspicion or an election.
    consumer_query_delay_ = GetMaxConsumerQueryDelay() / 64;
    if (state_.consumer_query_time != kNoDeadline)
      state_.consumer_query_time = services_.loop.GetTime();
    progress_.changed.NotifyAll();
  }
}

void PutCopies::UpdateState() {
  state_.size = object_.size;
  state_.chunk_size = object_.chunk_size;
  state_.is_inline = object_.IsInline();
  state_.replica_count = GetProtection().replica_count;
  state_.local_domain = local_domain_;
  state_.entry_node = progress_.entry_node;
  state_.may_add_target &= entry_failure_.ok();
  state_.targets.clear();
  for (PutTarget& target : targets_) {
    state_.targets.push_back(target.UpdateState());
    state_.targets.back().is_for_consumer = Contains(consumer_nodes_, target.node());
  }
  if (services_.loop.HasPassed(state_.consumer_wait_end_time)) return;
  // The transfer should overlap an election.
  const ClusterView& view = services_.view;
  const std::optional<NodeId> leader = view.FindLeader(view.map().GetShard(object_.name));
  if (!leader || !view.IsResponsive(*leader)) state_.consumer_wait_end_time = TimePoint::min();
}

void PutCopies::ApplyAction(const PutAction& action) {
  using enum PutAction::Kind;
  const auto target = std::ranges::find(targets_, action.node, &PutTarget::node);
  switch (action.kind) {
    case kRemoveTarget:
      if (target->failure().ok())
        target->MarkFailed(Status(ErrorCode::kUnavailable, "the node is suspect"));
      RecordFailure(*target);
      return RemoveTarget(target);
    case kAddTarget: {
      const PutTarget::Role role{
          .is_hedge = std::ranges::any_of(targets_, std::not_fn(&PutTarget::IsActive))};
      if (const auto node = ChooseConsumerNode()) return AddTarget(*node, true, role);
      if (const auto node = ChooseStandbyNode({})) return AddTarget(*node, false, role);
      if (!std::exchange(avoided_entry_nodes_, {}).empty()) return;
      state_.may_add_target = false;
      retry_time_ =
          std::min(retry_time_, services_.loop.MakeDeadline(services_.hedge.GetTimeout()));
      return;
    }
    case kAddConsumerTarget:
      state_.has_new_consumers = false;
      if (const auto node = ChooseConsumerNode()) AddTarget(*node, true, {});
      return;
    case kQueryConsumers:
      return maintenance_.Spawn(QueryConsumers(GetMaxConsumerQueryDelay()));
    case kStartTrial:
      if (const auto node = ChooseStandbyNode(action.node))
        return AddTarget(*node, false, {.is_hedge = true, .slow_node = action.node});
      return DelayNextTrial(*target);
    case kAcceptHedge:
    case kRejectHedge:
      return DecideHedge(target, action);
    case kPauseTarget:
      return target->SetMode(TargetMode::kPaused);
    case kResumeTarget:
      target->ClearSlowNode();
      return target->SetMode(TargetMode::kRunning);
    case kFetchFromEntry:
      return target->SetSource(progress_.entry_node.value());
    case kRestartUpload:
      services_.rates.RecordSlowEntryNode(action.node, services_.loop.GetTime());
      return target->MarkFailed(Status(ErrorCode::kUnavailable, "the upload was too slow"));
  }
}

void PutCopies::DecideHedge(TargetList::iterator hedge, const PutAction& action) {
  PutTarget& slow_target = *std::ranges::find(targets_, hedge->slow_node(), &PutTarget::node);
  if (action.reference_rate)
    services_.rates.ConfirmRate(*action.reference_rate, services_.loop.GetTime());
  const bool is_accepted = action.kind == PutAction::Kind::kAcceptHedge;
  slow_target.set_is_slow(is_accepted);
  if (is_accepted) return hedge->SetMode(TargetMode::kRunning);

  if (hedge->has_reservation()) {
    services_.rates.excess_trial_bytes +=
        std::max<uint64_t>(hedge->received_bytes(), object_.chunk_size);
  }
  DelayNextTrial(slow_target);
  hedge->ClearSlowNode();
  // A paused trial would reserve the whole object for the sake of a few chunks.
  if (hedge->UpdateState().mode != TargetMode::kTrial) return;
  if (hedge->received_bytes() < object_.size) return RemoveTarget(hedge);
  hedge->SetMode(TargetMode::kRunning);
}

// The delay doubles the put's age, so its number of trials is logarithmic.
void PutCopies::DelayNextTrial(PutTarget& slow_target) {
  state_.next_trial_time =
      services_.loop.MakeDeadline(std::max(slow_target.UpdateState().estimate.elapsed_time,
                                           services_.rates.tunables.min_measurement_time));
}

void PutCopies::RemoveTarget(TargetList::iterator target) {
  services_.rpc.Send(target->node(), MakeEndNotice(target->node()));
  targets_.erase(target);
}

void PutCopies::RecordFailure(const PutTarget& target) {
  if (object_.IsInline() && target.is_for_consumer() &&
      target.failure().code() == ErrorCode::kBackpressure) {
    return services_.hints.SuspendInlineDeliveries(object_.name);
  }
  services_.placer.RecordFailure(target.node());
  if (target.is_busy()) {
    ++busy_node_count_;
    return;
  }
  last_failure_ = target.failure();
  if (target.node() == progress_.entry_node) entry_failure_ = target.failure();
  if (target.failure().code() == ErrorCode::kBackpressure) {
    // A consumer's node that declines a delivery can still take a standby replica.
    if (target.is_for_consumer()) return;
    RecordRefusal(target.node(), target.failure());
  } else if (progress_.local_copy && local_copy_check_.GetTaskCount() == 0) {
    local_copy_check_.Spawn(CheckLocalCopy());
  }
  failed_nodes_.push_back(target.node());
}

// Every target fails if the disk cannot return the first copy. The client then sends it again.
Task<> PutCopies::CheckLocalCopy() {
  const std::shared_ptr<Copy>& copy = progress_.local_copy;
  if (object_.IsInline() || !copy->GetChecksum() || copy->PinMemory()) co_return;
  const VerificationScope scope;
  const Status status = co_await services_.store.VerifyCopy(copy, scope);
  if (status.ok() || progress_.has_enough_claims) co_return;
  entry_failure_ = status;
  targets_updated_.NotifyAll();
}

Task<> PutCopies::QueryConsumers(Duration wait_time) {
  state_.consumer_query_time = kNoDeadline;
  Result<std::vector<NodeId>> nodes = co_await services_.hints.QueryConsumers(object_, wait_time);
  // The shard omits a suspect node, whose copy stays the best delivery if it recovers.
  if (nodes.ok() && (!nodes->empty() || targets_.empty())) consumer_nodes_ = std::move(*nodes);
  state_.consumer_wait_end_time = TimePoint::min();
  state_.has_new_consumers = true;
  state_.consumer_query_time = services_.loop.MakeDeadline(consumer_query_delay_);
  consumer_query_delay_ = std::min(consumer_query_delay_ * 5 / 4, GetMaxConsumerQueryDelay());
  progress_.changed.NotifyAll();
}

bool PutCopies::IsCandidate(std::optional<NodeId> slow_node, NodeId node, DomainId domain) const {
  return !IsDomainCovered(domain, slow_node) && !Contains(failed_nodes_, node) &&
         (progress_.entry_node || !Contains(avoided_entry_nodes_, node)) &&
         std::ranges::find(targets_, node, &PutTarget::node) == targets_.end();
}

RackSpread::NodeList PutCopies::ListHolders(std::optional<NodeId> slow_node) const {
  RackSpread::NodeList holders;
  if (local_domain_) holders.push_back(services_.view.local_node());
  for (const PutTarget& target : targets_) {
    if (target.IsActive() && target.node() != slow_node) holders.push_back(target.node());
  }
  return holders;
}

std::optional<NodeId> PutCopies::ChooseConsumerNode() {
  // The copy for a new consumer replaces that for a former one, so it may share its domain.
  std::optional<NodeId> former_node;
  for (const NodeId node : tried_consumer_nodes_) {
    if (!Contains(consumer_nodes_, node)) former_node = node;
  }
  const auto is_allowed = [&](NodeId node, DomainId domain) {
    return IsCandidate(former_node, node, domain);
  };
  const auto consumer = std::ranges::find_if(consumer_nodes_, [&](NodeId node) {
    return !Contains(tried_consumer_nodes_, node) &&
           services_.placer.IsInPreferredRack(node, ListHolders(former_node)) &&
           services_.placer.IsEligible(node, is_allowed);
  });
  if (consumer == consumer_nodes_.end()) return std::nullopt;
  tried_consumer_nodes_.push_back(*consumer);
  return *consumer;
}

std::optional<NodeId> PutCopies::ChooseStandbyNode(std::optional<NodeId> slow_node) {
  if (failed_nodes_.size() >= kMaxFailedNodeCount) return std::nullopt;
  // A restore begins with the largest objects, which leave the disks unevenly filled.
  const bool balances_disks =
      admission_.is_restored && GetProtection().durability == Durability::kDisk;
  return services_.placer.ChooseTarget(object_.size,
                                       std::bind_front(&PutCopies::IsCandidate, this, slow_node),
                                       ListHolders(slow_node), balances_disks);
}

void PutCopies::AddTarget(NodeId node, bool is_for_consumer, PutTarget::Role role) {
  StoreReplicaRequest request{.object = object_,
                              .durability = GetProtection().durability,
                              .coordinator = services_.view.local_node(),
                              .coordinator_incarnation = services_.view.local_incarnation(),
                              .inline_data = CopyBytes(inline_data_),
                              .sources = ListSources(),
                              .is_for_consumer = is_for_consumer,
                              .admission = admission_};
  request.avoids_busy_link =
      !is_for_consumer && object_.size >= kMinBusyLinkBytes && busy_node_count_ < kMaxBusyNodeCount;
  targets_.emplace_back(services_, progress_, node, std::move(request), role);
}

// A target that completes the protection continues the pipeline. Any other competes with it.
std::vector<NodeId> PutCopies::ListSources() const {
  if (object_.IsInline() || !progress_.entry_node) return {};
  std::vector<NodeId> sources = {*progress_.entry_node};
  if (CoversEnoughDomains(&PutTarget::IsActive)) return sources;
  for (const PutTarget& target : targets_) {
    if (target.node() != progress_.entry_node && target.IsReserved()) {
      sources.insert(sources.begin(), target.node());
    }
  }
  return sources;
}

Task<Result<ReplicaClaim>> PutCopies::ClaimLocalCopy(uint64_t checksum, TimePoint deadline) {
  ROSTRUM_CO_RETURN_IF_ERROR(
      co_await AwaitCompletion(services_.loop, progress_.local_copy, deadline));
  if (progress_.local_copy->GetChecksum() != checksum) {
    co_return Status(ErrorCode::kCorruption, "the chunks do not match the object's checksum");
  }
  const Durability durability = GetProtection().durability;
  auto claiming = durability == Durability::kDisk
                      ? ClaimDurableLocalCopy()
                      : services_.holder.ClaimCopy(progress_.local_copy, durability);
  const auto claim = co_await RunWithDeadline(services_.loop, std::move(claiming), deadline);
  if (claim) co_return *claim;
  co_return Status(ErrorCode::kUnavailable, "the local disk did not sync the copy in time");
}

Task<Result<ReplicaClaim>> PutCopies::ClaimDurableLocalCopy() {
  const Future<Result<ReplicaClaim>> claim(services_.loop);
  TaskGroup tasks;
  tasks.Spawn(
      ResolveFuture(services_.holder.ClaimCopy(progress_.local_copy, Durability::kDisk), claim));
  tasks.Spawn(ResolveFuture(HedgeLocalSync(), claim));
  co_await claim.Wait();
  co_return claim.GetValue();
}

// The sync continues meanwhile, because the disk may be only slow, and no other domain may be left.
Task<Result<ReplicaClaim>> PutCopies::HedgeLocalSync() {
  co_await services_.store.AwaitHungDisk(object_);
  const std::optional<DomainId> domain = std::exchange(local_domain_, std::nullopt);
  const ScopeExit restore_domain([&] {
    local_domain_ = domain;
    progress_.changed.NotifyAll();
  });
  progress_.changed.NotifyAll();
  while (entry_failure_.ok() && !CoversEnoughDomains(&PutTarget::IsClaimed))
    co_await targets_updated_.Wait();
  co_return Status(ErrorCode::kUnavailable, "the local disk did not sync the copy in time");
}

// Claims beyond the protection stay out of the record, so their holders delete them.
std::vector<ReplicaClaim> PutCopies::SubmitTargetClaims() {
  const size_t required_count = GetProtection().replica_count - (local_domain_ ? 1 : 0);
  boost::container::small_vector<DomainId, 4> domains;
  if (local_domain_) domains.push_back(*local_domain_);  // A hedge of its sync can share it.
  std::vector<ReplicaClaim> claims;
  for (PutTarget& target : targets_) {
    target.set_is_submitted(claims.size() < required_count && target.IsClaimed() &&
                            !Contains(domains, target.domain()));
    if (!target.is_submitted()) continue;
    domains.push_back(target.domain());
    claims.push_back(*target.claim());
  }
  return claims;
}

Status PutCopies::DescribeFailure() const {
  if (!entry_failure_.ok()) {
    return MakeError(ErrorCode::kUnavailable, "the first copy of {:?} failed: {}", object_.name,
                     entry_failure_.message());
  }
  const uint32_t replica_count = GetProtection().replica_count;
  // A full disk refuses a durable replica only after its reservation.
  if (!services_.loop.HasPassed(refusal_expiry_time_) &&
      (LacksReservations() || GetProtection().durability == Durability::kDisk)) {
    return MakeError(ErrorCode::kBackpressure,
                     "no capacity for {:?} ({} bytes) in {} failure domains: {}{}", object_.name,
                     object_.size, replica_count, last_refusal_.message(),
                     DescribeLimitingDomain(services_.view.map(), services_.view.local_node(),
                                            GetProtection().durability));
  }
  std::string details;
  for (const PutTarget& target : targets_) {
    const NodeEntry* entry = services_.view.map().FindNode(target.node());
    if (entry == nullptr) continue;
    details += fmt::format("; node {:?} has {} of {} bytes", entry->contact.name,
                           target.received_bytes(), object_.size);
  }
  if (!last_failure_.ok()) details += "; the last failure: " + last_failure_.message();
  return MakeError(ErrorCode::kUnavailable,
                   "nodes in {} failure domains did not store {:?} before the timeout{}",
                   replica_count, object_.name, details);
}

PutEndedNotice PutCopies::MakeEndNotice(NodeId holder) const {
  const auto replica = std::ranges::find(committed_replicas_, holder, &ReplicaId::node);
  if (replica == committed_replicas_.end())
    return {.object = object_.id, .version = committed_version_};
  return {.object = object_.id,
          .committed_replica = *replica,
          .version = committed_version_,
          .flush_role = ChooseFlushRole(object_.id, committed_replicas_, holder)};
}

}  // namespace rostrum
