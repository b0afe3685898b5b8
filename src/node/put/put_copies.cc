#include "node/put/put_copies.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "base/errors.h"
#include "base/future.h"
#include "base/scope_exit.h"
#include "node/put/local_admission.h"
#include "protocol/flush_roles.h"
#include "store/copy_completion.h"

namespace rostrum {
namespace {

// After this many refusals in a row the space counts as full, which bounds the cost of a put in a
// large, full space.
constexpr size_t kMaxFailedNodeCount = 2 * kPeerSetSize;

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
  if (state_.is_racing) EndRace();
  for (const PutTarget& target : targets_)
    services_.rpc.Send(target.node(), MakeEndNotice(target.node()));
  if (progress_.local_copy) services_.holder.EndPut(MakeEndNotice(services_.view.local_node()));
}

Task<> PutCopies::Start(bool may_forward) {
  if (!services_.use_idle_peer_placement) {
    consumer_nodes_ = co_await services_.hints.FindConsumers(object_);
  }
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
  if (!object_.IsInline()) {
    ApplyAction({PutAction::Kind::kStartInterval});
    if (!services_.use_idle_peer_placement)
      state_.consumer_query_time = services_.loop.MakeDeadline(consumer_query_delay_);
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
  std::optional<ReplicaClaim> local_claim;
  if (local_domain_) {
    const Result<ReplicaClaim> claim = co_await ClaimLocalCopy(checksum, deadline);
    if (claim.ok()) {
      local_claim = *claim;
    } else if (progress_.local_copy->GetChecksum() == checksum) {
      // The copy is still a source, for one more remote replica.
      local_domain_.reset();
      progress_.target_changed.NotifyAll();
    } else {
      entry_failure_ = claim.status();
    }
  }
  while (entry_failure_.ok()) {
    for (PutTarget& target : targets_) {
      if (target.state().claim && target.state().checksum != checksum) {
        target.MarkFailed(Status(ErrorCode::kCorruption, "the copy has another checksum"));
      }
      target.RequireDurability(GetProtection().durability);
    }
    if (CoversEnoughDomains(&PutTarget::IsClaimed)) {
      std::vector<ReplicaClaim> claims = SubmitTargetClaims();
      if (local_claim) claims.insert(claims.begin(), *local_claim);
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
    if (GetProtection().replica_count != state_.replica_count) progress_.target_changed.NotifyAll();
    co_await targets_updated_.Wait(deadline);
  }
  co_return DescribeFailure();
}

void PutCopies::DiscardClaimsExcept(std::span<const ReplicaId> valid_replicas) {
  for (PutTarget& target : targets_) {
    if (target.is_submitted() && !Contains(valid_replicas, target.state().claim->id)) {
      target.MarkFailed(Status(ErrorCode::kUnavailable, "the shard refused the replica"));
    }
  }
  const NodeEntry* local_entry = services_.view.map().FindNode(services_.view.local_node());
  if (local_entry == nullptr || local_entry->state == NodeState::kDraining) local_domain_.reset();
  progress_.target_changed.NotifyAll();  // The stream's protection may have changed.
}

void PutCopies::MarkCommitted(Version version, std::vector<ReplicaId> replicas) {
  committed_version_ = version;
  committed_replicas_ = std::move(replicas);
}

bool PutCopies::IsDomainCovered(DomainId domain) const {
  return domain == local_domain_ || std::ranges::any_of(targets_, [&](const PutTarget& target) {
           return target.domain() == domain && target.IsActive();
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
    co_await progress_.target_changed.Wait(std::min(retry_time_, plan.expiry_time));
  }
}

Task<> PutCopies::ForwardViewChanges() {
  while (true) {
    co_await services_.view.WaitForChange();
    // The shard moves a name within milliseconds of a suspicion or an election.
    consumer_query_delay_ = GetMaxConsumerQueryDelay() / 64;
    if (state_.consumer_query_time != kNoDeadline)
      state_.consumer_query_time = services_.loop.GetTime();
    progress_.target_changed.NotifyAll();
  }
}

void PutCopies::UpdateState() {
  state_.size = object_.size;
  state_.chunk_size = object_.chunk_size;
  state_.is_inline = object_.IsInline();
  state_.replica_count = GetProtection().replica_count;
  state_.has_local_copy = progress_.local_copy != nullptr;
  state_.local_domain = local_domain_;
  state_.entry_node = progress_.entry_node;
  state_.may_add_target &= entry_failure_.ok();
  state_.targets.clear();
  for (const PutTarget& target : targets_) state_.targets.push_back(target.DescribeState());
}

void PutCopies::ApplyAction(const PutAction& action) {
  using enum PutAction::Kind;
  const auto target = std::ranges::find(targets_, action.node, &PutTarget::node);
  switch (action.kind) {
    case kRemoveFailedTarget:
      RecordFailure(*target);
      return RemoveTarget(target);
    case kFailSuspectTarget:
      return target->MarkFailed(Status(ErrorCode::kUnavailable, "the node is suspect"));
    case kCancelTarget:
      return RemoveTarget(target);
    case kAddTarget:
      if (AddConsumerTarget() || AddStandbyTarget()) return;
      state_.may_add_target = false;
      retry_time_ =
          std::min(retry_time_, services_.loop.MakeDeadline(services_.hedge.GetTimeout()));
      return;
    case kAddConsumerTarget:
      state_.has_new_consumers = false;
      AddConsumerTarget();
      return;
    case kQueryConsumers:
      state_.consumer_query_time = kNoDeadline;
      return maintenance_.Spawn(QueryConsumers());
    case kRaceTarget:
      state_.is_racing = true;
      services_.rates.next_race_time = kNoDeadline;
      return target->set_is_slow(true);
    case kEndRace:
      return EndRace();
    case kStartInterval:
      state_.could_receive =
          progress_.is_written && std::ranges::all_of(targets_, &PutTarget::has_reservation);
      state_.interval_end_time = services_.loop.MakeDeadline(services_.rates.measurement_interval);
      for (PutTarget& measured_target : targets_) measured_target.StartInterval();
      return;
  }
}

void PutCopies::EndRace() {
  constexpr int kMinBackoffIntervals = 5;
  constexpr int kMaxBackoffIntervals = 20;
  PutRates& rates = services_.rates;
  rates.race_backoff =
      progress_.has_enough_claims
          ? Duration::zero()
          : std::clamp(2 * rates.race_backoff, kMinBackoffIntervals * rates.measurement_interval,
                       kMaxBackoffIntervals * rates.measurement_interval);
  rates.next_race_time = services_.loop.MakeDeadline(rates.race_backoff);
  state_.is_racing = false;
  for (PutTarget& target : targets_) target.set_is_slow(false);
}

void PutCopies::RemoveTarget(std::list<PutTarget>::iterator target) {
  services_.rpc.Send(target->node(), MakeEndNotice(target->node()));
  targets_.erase(target);
}

void PutCopies::RecordFailure(const PutTarget& target) {
  if (object_.IsInline() && target.is_for_consumer() &&
      target.failure().code() == ErrorCode::kBackpressure) {
    return services_.hints.SuspendInlineDeliveries(object_.name);
  }
  services_.placer.RecordFailure(target.node());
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

bool PutCopies::IsCandidate(NodeId node, DomainId domain) const {
  return !IsDomainCovered(domain) && !Contains(failed_nodes_, node) &&
         std::ranges::find(targets_, node, &PutTarget::node) == targets_.end();
}

RackSpread::NodeList PutCopies::ListHolders() const {
  RackSpread::NodeList holders;
  if (local_domain_) holders.push_back(services_.view.local_node());
  for (const PutTarget& target : targets_) {
    if (target.IsActive()) holders.push_back(target.node());
  }
  return holders;
}

bool PutCopies::AddConsumerTarget() {
  const auto consumer = std::ranges::find_if(consumer_nodes_, [&](NodeId node) {
    return !Contains(tried_consumer_nodes_, node) &&
           services_.placer.IsInPreferredRack(node, ListHolders()) &&
           services_.placer.IsEligible(node, std::bind_front(&PutCopies::IsCandidate, this));
  });
  if (consumer == consumer_nodes_.end()) return false;
  tried_consumer_nodes_.push_back(*consumer);
  AddTarget(*consumer, /*is_for_consumer=*/true);
  return true;
}

bool PutCopies::AddStandbyTarget() {
  if (failed_nodes_.size() >= kMaxFailedNodeCount) return false;
  // A restore begins with the largest objects, which leave the disks unevenly filled.
  const bool balances_disks =
      admission_.is_restored && GetProtection().durability == Durability::kDisk;
  const std::optional<NodeId> node = services_.placer.ChooseTarget(
      object_.size, std::bind_front(&PutCopies::IsCandidate, this), ListHolders(), balances_disks);
  if (node) AddTarget(*node, /*is_for_consumer=*/false);
  return node.has_value();
}

void PutCopies::AddTarget(NodeId node, bool is_for_consumer) {
  StoreReplicaRequest request{.object = object_,
                              .durability = GetProtection().durability,
                              .coordinator = services_.view.local_node(),
                              .coordinator_incarnation = services_.view.local_incarnation(),
                              .inline_data = CopyBytes(inline_data_),
                              .sources = ListSources(),
                              .is_for_consumer = is_for_consumer,
                              .admission = admission_};
  targets_.emplace_back(services_, progress_, node, std::move(request));
}

Task<> PutCopies::QueryConsumers() {
  const Duration max_delay = GetMaxConsumerQueryDelay();
  consumer_nodes_ = co_await services_.hints.RefreshConsumers(object_, 4 * max_delay);
  state_.has_new_consumers = true;
  state_.consumer_query_time = services_.loop.MakeDeadline(consumer_query_delay_);
  consumer_query_delay_ = std::min(consumer_query_delay_ * 5 / 4, max_delay);
  progress_.target_changed.NotifyAll();
}

std::vector<NodeId> PutCopies::ListSources() const {
  if (object_.IsInline() || !progress_.entry_node) return {};
  std::vector<NodeId> sources = {*progress_.entry_node};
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
    progress_.target_changed.NotifyAll();
  });
  progress_.target_changed.NotifyAll();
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
    claims.push_back(*target.state().claim);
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
                     "no capacity for {:?} ({} bytes) in {} failure domains: {}", object_.name,
                     object_.size, replica_count, last_refusal_.message());
  }
  std::string details;
  for (const PutTarget& target : targets_) {
    const NodeEntry* entry = services_.view.map().FindNode(target.node());
    if (entry == nullptr) continue;
    details += fmt::format("; node {:?} has {} of {} bytes", entry->contact.name,
                           target.state().received_bytes, object_.size);
  }
  if (!last_failure_.ok()) details += "; the last failure: " + last_failure_.message();
  return MakeError(ErrorCode::kUnavailable,
                   "nodes in {} failure domains did not store {:?} before the timeout{}",
                   replica_count, object_.name, details);
}

PutEndedNotice PutCopies::MakeEndNotice(NodeId holder) const {
  const auto replica = std::ranges::find(committed_replicas_, holder, &ReplicaId::node);
  if (replica == committed_replicas_.end()) return {.object = object_.id};
  return {.object = object_.id,
          .committed_replica = *replica,
          .version = committed_version_,
          .flush_role = ChooseFlushRole(object_.id, committed_replicas_, holder)};
}

}  // namespace rostrum
