#include "directory/subscription/subscriber_table.h"

#include <algorithm>

#include "base/errors.h"

namespace rostrum {
namespace {

// Several subscriptions for each of the 10,000 clients of the design target.
constexpr size_t kMaxSubscriberCount = 65536;
constexpr size_t kMaxConsumerHintCount = 4;

std::strong_ordering CompareRegistrations(const RegisterSubscriberRequest& request,
                                          const Subscriber& existing) {
  return std::pair(request.spec.attempt, request.sequence) <=>
         std::pair(existing.spec().attempt, existing.registration_sequence());
}

}  // namespace

SubscriberTable::SubscriberTable(EventLoop& loop, ClusterView& view, const EventSource& source,
                                 RaftGroupId shard,
                                 std::function<void(ParkVersionRequest)> log_parking)
    : loop_(loop),
      view_(view),
      source_(source),
      shard_(shard),
      pending_rollbacks_(loop, source, view.settings().failure_timeout / 4,
                         [this] {
                           for (auto& [id, subscriber] : subscribers_)
                             subscriber.OnPendingRollbackEnded();
                         }),
      log_parking_(std::move(log_parking)) {
  StartClaimPeriod();
  if (failures_.HasParkedVersions()) parking_monitor_.Spawn(MonitorParkedVersions());
}

Duration SubscriberTable::GetLease() const { return view_.settings().failure_timeout * 3 / 2; }

// Without this period, the first member to register would receive every version that the others
// are still processing.
Duration SubscriberTable::GetClaimPeriod() const {
  return view_.settings().GetSuspicionTimeout() / 5;
}

void SubscriberTable::StartClaimPeriod() { claim_start_time_ = loop_.GetTime(); }

// The names of a suspect member wait for the period's end. It then ends once the registrations have
// paused for twice as long as they have taken so far.
TimePoint SubscriberTable::ComputeClaimDeadline() const {
  const TimePoint deadline = claim_start_time_ + GetClaimPeriod();
  if (view_.snapshot().suspects.empty()) return deadline;
  const Duration pause = std::max(2 * (loop_.GetTime() - claim_start_time_), GetClaimPeriod() / 5);
  return std::min(deadline, loop_.MakeDeadline(pause));
}

bool SubscriberTable::IsDeletedFor(const SubscriptionSpec& spec, std::string_view pattern) const {
  return source_.GetAppliedMap().GetStream(pattern).deletion_epoch > spec.start_epoch;
}

bool SubscriberTable::IsEventDeleted(std::string_view name, Epoch event_epoch) const {
  return source_.GetAppliedMap().MayBeDeletedAfter(name, event_epoch) &&
         !source_.HasExistedSince(name, event_epoch);
}

FinishedEvents SubscriberTable::FindFinishedEvents(const FindFinishedEventsRequest& request) const {
  FinishedEvents reply;
  for (const InFlightEvent& event : request.events) {
    const auto next = source_.FindNextEvent(event.name, request.group, event.version - 1);
    // Only a version that the group has acknowledged can return.
    if (!next || next->version > event.last_version || (next->is_returned && !event.was_skipped) ||
        IsEventDeleted(event.name, event.epoch)) {
      reply.finished_ids.push_back(event.id);
    } else if (next->kind == EventKind::kRetired && next->last_version >= event.last_version) {
      reply.retired_ids.push_back(event.id);
    }
  }
  return reply;
}

bool SubscriberTable::IsClosed(std::string_view pattern) const {
  return source_.GetAppliedMap().GetStream(pattern).state == StreamState::kClosed;
}

void SubscriberTable::OnVersionCommitted(const ObjectDescriptor& object, NodeId producer) {
  for (const SubscriptionId id : ungrouped_patterns_.FindMatches(object.name)) {
    subscribers_.at(id).GrantName(object.name, {});
  }
  for (auto& [group_name, group] : groups_) group.OnVersionCommitted(object, producer);
}

void SubscriberTable::OnAcknowledged(std::string_view name, std::string_view group,
                                     VersionRange range) {
  const bool was_parked = failures_.ForgetVersions(group, name, range);
  const auto entry = groups_.find(group);
  if (entry == groups_.end()) return;
  if (entry->second.OnAcknowledged(name, range) && IsClosed(name)) entry->second.NotifyMembers();
  if (was_parked) NotifyBacklogChange(group, name);
}

void SubscriberTable::OnVersionReturned(std::string_view name) {
  for (auto& [group_name, group] : groups_) group.OnBacklogChanged(name);
}

void SubscriberTable::RecordFailures(const Subscriber& subscriber,
                                     const std::vector<FailedDelivery>& failures) {
  const SubscriptionSpec& spec = subscriber.spec();
  const auto group = groups_.find(spec.group);
  for (const FailedDelivery& failure : failures) {
    const ParkedVersion version{spec.group, failure.name, failure.version, failure.delivery_count};
    if (IsEventDeleted(failure.name, failure.epoch) ||
        !failures_.RecordFailure(version, /*is_parked=*/false)) {
      continue;
    }
    if (!failure.may_park || spec.max_deliveries == 0 ||
        failure.delivery_count < spec.max_deliveries) {
      continue;
    }
    // The other member's attempt decides.
    if (group != groups_.end() && group->second.IsClaimedByAnother(subscriber, failure.name)) {
      continue;
    }
    if (ParkVersion(version) && log_parking_) {
      log_parking_({shard_, version, source_.GetAppliedMap().epoch});
    }
  }
}

void SubscriberTable::OnVersionParked(const ParkVersionRequest& request) {
  if (source_.GetAppliedMap().MayBeDeletedAfter(request.parked.name, request.call_epoch)) return;
  ParkVersion(request.parked);
}

bool SubscriberTable::ParkVersion(const ParkedVersion& parked) {
  if (!failures_.RecordFailure(parked, /*is_parked=*/true)) return false;
  NotifyBacklogChange(parked.group, parked.name);
  if (parking_monitor_.GetTaskCount() == 0) parking_monitor_.Spawn(MonitorParkedVersions());
  return true;
}

void SubscriberTable::OnParkedVersionsRetried(const RetryParkedRequest& request) {
  for (const ParkedVersion& parked : failures_.ListParkedVersions(request.group)) {
    if (request.name.empty() || parked.name == request.name) ReleaseParkedVersion(parked);
  }
}

void SubscriberTable::ReleaseParkedVersion(const ParkedVersion& parked) {
  failures_.ForgetVersions(parked.group, parked.name, {parked.version, parked.version});
  NotifyBacklogChange(parked.group, parked.name);
}

void SubscriberTable::NotifyBacklogChange(std::string_view group, std::string_view name) {
  const auto entry = groups_.find(group);
  if (entry == groups_.end()) return;
  entry->second.OnBacklogChanged(name);
  if (IsClosed(name)) entry->second.NotifyMembers();
}

Task<> SubscriberTable::MonitorParkedVersions() {
  while (failures_.HasParkedVersions()) {
    co_await Sleep(loop_, view_.settings().GetSuspicionTimeout());
    for (const ParkedVersion& parked : failures_.FindExpiredVersions())
      ReleaseParkedVersion(parked);
  }
}

std::vector<std::string> SubscriberTable::ListProblems() {
  const std::vector<ParkedVersion> versions = failures_.ListParkedVersions("");
  std::vector<std::string> problems;
  for (auto first = versions.begin(); first != versions.end();) {
    const auto end = std::ranges::upper_bound(versions, first->group, {}, &ParkedVersion::group);
    problems.push_back(fmt::format(
        "group {:?} has parked version {} of {:?} after {} deliveries{}; run `rostrum group retry` "
        "or `rostrum ack`",
        first->group, first->version, first->name, first->delivery_count,
        end - first > 1 ? fmt::format(", and {} more versions", end - first - 1) : ""));
    first = end;
  }
  return problems;
}

// The subscriber stays registered, because only its cursors still know the undelivered versions.
void SubscriberTable::RemoveDeletedPatterns(Subscriber& subscriber) {
  const SubscriptionSpec& spec = subscriber.spec();
  std::set<std::string> deleted_patterns;
  for (const std::string& pattern : spec.patterns) {
    if (IsDeletedFor(spec, pattern)) deleted_patterns.insert(pattern);
  }
  for (const std::string& pattern : deleted_patterns) {
    ungrouped_patterns_.RemovePattern(pattern, spec.id);
    subscriber.RemoveDeletedPattern(pattern);
  }
}

void SubscriberTable::OnMapApplied() {
  failures_.ForgetDeletedStreams();
  for (auto entry = subscribers_.begin(); entry != subscribers_.end();) {
    const SubscriptionSpec& spec = entry->second.spec();
    if (spec.group.empty()) RemoveDeletedPatterns(entry->second);
    const auto is_deleted = [&](std::string_view pattern) { return IsDeletedFor(spec, pattern); };
    if (std::ranges::any_of(spec.patterns, is_deleted)) {
      // The node registers again, which drops the deleted stream's patterns.
      StartClaimPeriod();
      GroupDispatcher* group = FindGroup(entry->second);
      if (group != nullptr && !std::ranges::all_of(spec.patterns, is_deleted)) {
        group->RestartClaimPeriod(view_.settings().GetSuspicionTimeout());
      }
      entry = RemoveSubscriber(entry);
    } else {
      entry++->second.NotifyChange();
    }
  }
}

void SubscriberTable::OnRunRecordApplied(std::string_view stream) {
  for (auto& [id, subscriber] : subscribers_) subscriber.OnRunRecordApplied(stream);
  pending_rollbacks_.RemoveAppliedRollbacks();
}

RollbackHold SubscriberTable::ExpectRollback(const RollbackScope& scope) {
  if (!source_.GetAppliedMap().CanMatch(scope.pattern, shard_)) return {};
  return pending_rollbacks_.AddRollback(scope);
}

std::set<NodeId> SubscriberTable::ListSubscriberNodes() const {
  std::set<NodeId> nodes;
  for (const auto& [id, subscriber] : subscribers_) nodes.insert(subscriber.node());
  return nodes;
}

std::vector<NodeId> SubscriberTable::FindConsumers(std::string_view name, uint64_t size,
                                                   NodeId producer) {
  return FindPlannedConsumers({shard_, std::string(name), size, producer}, {});
}

std::vector<PlanVersionRequest> SubscriberTable::PreparePlans(const FindConsumersRequest& request) {
  std::vector<PlanVersionRequest> plans;
  for (auto& [group_name, group] : groups_) {
    if (auto plan = group.PreparePlan(request)) plans.push_back(std::move(*plan));
  }
  return plans;
}

std::vector<NodeId> SubscriberTable::FindPlannedConsumers(
    const FindConsumersRequest& request,
    const std::map<std::string, SubscriptionId>& advised_members) {
  std::vector<NodeId> nodes;
  const auto add_node = [&](NodeId node) {
    if (nodes.size() < kMaxConsumerHintCount && std::ranges::count(nodes, node) == 0 &&
        view_.IsResponsive(node)) {
      nodes.push_back(node);
    }
  };
  for (auto& [group_name, group] : groups_) {
    const auto advice = advised_members.find(group_name);
    const std::optional<NodeId> node = group.FindConsumer(
        request, advice == advised_members.end() ? std::nullopt : std::optional(advice->second));
    if (node) add_node(*node);
  }
  for (const SubscriptionId id : ungrouped_patterns_.FindMatches(request.name)) {
    add_node(subscribers_.at(id).node());
  }
  return nodes;
}

Result<SubscriberToken> SubscriberTable::RegisterSubscriber(RegisterSubscriberRequest request) {
  if (request.page_index > 0) return ContinueRegistration(request);
  SubscriptionSpec& spec = request.spec;
  // The notice overtakes a registration that awaits its read barrier.
  if (const auto closed = closed_attempts_.find(spec.id);
      closed != closed_attempts_.end() && spec.attempt <= closed->second) {
    return Status(ErrorCode::kCancelled, "the subscription is closed");
  }
  std::list<Subscriber::FormerPositions> former_positions;
  if (const auto entry = subscribers_.find(spec.id); entry != subscribers_.end()) {
    Subscriber& existing = entry->second;
    const std::strong_ordering order = CompareRegistrations(request, existing);
    if (std::is_lt(order)) return Status(ErrorCode::kCancelled, "the subscription is superseded");
    if (std::is_eq(order)) return existing.token();
    former_positions = existing.TakeFormerPositions(spec);
    RemoveSubscriber(entry);
  }
  if (subscribers_.size() >= kMaxSubscriberCount) {
    return MakeError(ErrorCode::kBackpressure, "shard {} has reached its limit of {} subscriptions",
                     ToInteger(shard_), kMaxSubscriberCount);
  }
  std::erase_if(spec.patterns,
                [&](std::string_view pattern) { return IsDeletedFor(spec, pattern); });
  for (const std::string& pattern : spec.patterns) {
    // The positions of a deleted stream would skip the first versions of its successor (P3).
    if (!source_.GetAppliedMap().MayBeDeletedAfter(pattern, spec.start_epoch)) continue;
    return MakeError(ErrorCode::kInvalidArgument,
                     "the subscription to {:?} was last polled too long ago to check that its "
                     "stream has not been deleted; subscribe again",
                     pattern);
  }
  Subscriber& subscriber =
      subscribers_.try_emplace(spec.id, loop_, source_, pending_rollbacks_, failures_, request)
          .first->second;
  subscriber.InheritFormerPositions(std::move(former_positions));
  if (spec.group.empty()) {
    for (const std::string& pattern : spec.patterns) {
      ungrouped_patterns_.AddPattern(pattern, spec.id);
    }
  } else if (view_.IsResponsive(subscriber.node())) {
    JoinGroup(subscriber);
  }
  ClaimNames(subscriber, request);
  if (monitor_.GetTaskCount() == 0) monitor_.Spawn(MonitorSubscribers());
  return subscriber.token();
}

Result<SubscriberToken> SubscriberTable::ContinueRegistration(
    const RegisterSubscriberRequest& page) {
  const auto entry = subscribers_.find(page.spec.id);
  if (entry == subscribers_.end() || std::is_neq(CompareRegistrations(page, entry->second)) ||
      page.page_index > entry->second.page_count()) {
    return MakeError(ErrorCode::kNotFound,
                     "the registration's pages before page_index {} are unknown", page.page_index);
  }
  Subscriber& subscriber = entry->second;
  // A duplicate must not move a cursor back (P3).
  if (page.page_index < subscriber.page_count()) return subscriber.token();
  subscriber.AddPage(page, loop_.GetTime());
  ClaimNames(subscriber, page);
  return subscriber.token();
}

void SubscriberTable::UnregisterSubscriber(const UnregisterSubscriberNotice& notice) {
  const SubscriptionId id = notice.subscription;
  const uint32_t attempt = notice.attempt;
  while (!closed_attempt_expiries_.empty() &&
         loop_.HasPassed(closed_attempt_expiries_.front().first)) {
    closed_attempts_.erase(closed_attempt_expiries_.front().second);
    closed_attempt_expiries_.pop_front();
  }
  const auto [closed, is_new] = closed_attempts_.try_emplace(id);
  closed->second = std::max(closed->second, attempt);
  if (is_new) closed_attempt_expiries_.emplace_back(loop_.MakeDeadline(GetLease()), id);

  const auto entry = subscribers_.find(id);
  if (entry != subscribers_.end() && entry->second.spec().attempt <= attempt) {
    RecordFailures(entry->second, notice.failures);
    RemoveSubscriber(entry);
  }
}

SubscriberTable::SubscriberMap::iterator SubscriberTable::RemoveSubscriber(
    SubscriberMap::iterator entry) {
  auto& [id, subscriber] = *entry;
  LeaveGroup(subscriber);
  for (const std::string& pattern : subscriber.spec().patterns) {
    ungrouped_patterns_.RemovePattern(pattern, id);
  }
  return subscribers_.erase(entry);
}

GroupDispatcher* SubscriberTable::FindGroup(const Subscriber& subscriber) {
  const auto entry = groups_.find(subscriber.spec().group);
  return entry != groups_.end() && entry->second.HasMember(subscriber) ? &entry->second : nullptr;
}

void SubscriberTable::JoinGroup(Subscriber& subscriber) {
  const std::string& name = subscriber.spec().group;
  if (name.empty() || FindGroup(subscriber) != nullptr) return;
  const TimePoint claim_deadline = ComputeClaimDeadline();
  const auto entry =
      groups_.try_emplace(name, loop_, source_, failures_, name, claim_deadline).first;
  entry->second.ExtendClaimPeriod(loop_.GetTimeUntil(claim_deadline));
  entry->second.AddMember(subscriber);
  subscriber.NotifyChange();
}

void SubscriberTable::ClaimNames(Subscriber& subscriber, const RegisterSubscriberRequest& page) {
  GroupDispatcher* group = FindGroup(subscriber);
  const bool may_have_next_page = page.positions.size() == kMaxNamesPerRegistrationPage;
  // A member also registers again after a rollback, when the claim period has long passed.
  if (group != nullptr && may_have_next_page) {
    group->RestartClaimPeriod(view_.settings().GetSuspicionTimeout());
  }
  for (const auto& [name, rate] : page.claims) {
    if (group == nullptr) {
      subscriber.RevokeName(name);
    } else {
      group->ClaimName(subscriber, name, rate);
    }
  }
  if (group != nullptr && !page.skipped_positions.empty()) group->RescanNames(subscriber);
}

void SubscriberTable::LeaveGroup(Subscriber& subscriber) {
  GroupDispatcher* group = FindGroup(subscriber);
  if (group == nullptr) return;
  group->RemoveMember(subscriber);
  if (group->IsEmpty()) groups_.erase(subscriber.spec().group);
}

// A member is out of its group while its node is suspect. The lease removes a subscriber whose
// UnregisterSubscriberNotice was lost; a node renews it at least once per failure timeout.
Task<> SubscriberTable::MonitorSubscribers() {
  const Duration lease = GetLease();
  TimePoint next_expiry = loop_.MakeDeadline(lease);
  while (!subscribers_.empty()) {
    co_await view_.WaitForChange(next_expiry);
    next_expiry = loop_.MakeDeadline(lease);
    for (auto entry = subscribers_.begin(); entry != subscribers_.end();) {
      Subscriber& subscriber = entry->second;
      const TimePoint expiry = subscriber.last_request_time() + lease;
      const NodeEntry* node = view_.map().FindNode(subscriber.node());
      if (loop_.HasPassed(expiry) ||
          (node != nullptr && node->incarnation > subscriber.incarnation())) {
        entry = RemoveSubscriber(entry);
        continue;
      }
      if (view_.IsResponsive(subscriber.node())) {
        JoinGroup(subscriber);
      } else if (FindGroup(subscriber) != nullptr) {
        LeaveGroup(subscriber);
        subscriber.RevokeAllNames();
      }
      next_expiry = std::min(next_expiry, expiry);
      ++entry;
    }
  }
}

Result<Subscriber*> SubscriberTable::FindRequester(const FetchEventsRequest& request) {
  const auto entry = subscribers_.find(request.subscription);
  if (entry == subscribers_.end() || entry->second.token() != request.token) {
    return Status(ErrorCode::kNotFound, "the subscription is not registered");
  }
  if (request.sequence < entry->second.last_request().sequence) {
    return Status(ErrorCode::kCancelled, "the request is superseded");
  }
  return &entry->second;
}

std::vector<std::pair<NodeId, ObjectId>> SubscriberTable::AcceptRequest(
    Subscriber& subscriber, const FetchEventsRequest& request) {
  const FetchEventsRequest& previous = subscriber.last_request();
  const bool has_begun_awaiting_end = !previous.is_awaiting_end && request.is_awaiting_end;
  const Subscriber::RequestEffects effects = subscriber.AcceptRequest(request, loop_.GetTime());
  for (const NameChange& change : effects.changes) RecordFailures(subscriber, change.failures);
  GroupDispatcher* group = FindGroup(subscriber);
  if (group == nullptr) return {};
  for (const std::string& name : effects.released_names) group->OnNameReleased(name);
  std::vector<std::pair<NodeId, ObjectId>> changed_puts;
  for (const NameChange& change : effects.changes) {
    if (const std::optional<NodeId> producer = group->OnNameChanged(subscriber, change)) {
      changed_puts.emplace_back(*producer, change.object);
    }
  }
  if (request.has_ended) group->OnMemberEnded(subscriber);
  if (has_begun_awaiting_end) group->NotifyMembers();
  return changed_puts;
}

std::optional<EventBatch> SubscriberTable::BuildBatch(Subscriber& subscriber, bool is_required) {
  if (subscriber.unconfirmed_batch()) return subscriber.unconfirmed_batch();
  EventBatch batch = subscriber.CollectBatch();
  const SubscriptionSpec& spec = subscriber.spec();
  const bool is_drained = !subscriber.HasReadyNames() && batch.releases.empty() &&
                          std::ranges::all_of(spec.patterns, [&](std::string_view pattern) {
                            return IsClosed(pattern);
                          });
  if (const GroupDispatcher* group = FindGroup(subscriber)) {
    batch.shard_load = group->GetShardLoad(subscriber);
    batch.name_count = group->GetNameCount(subscriber);
    if (is_drained) {
      batch.holds_unacknowledged = group->HoldsUnacknowledged(subscriber);
      batch.progress =
          group->CanInheritVersions(subscriber) ? ShardProgress::kDrained : ShardProgress::kEnded;
    }
  } else if (is_drained && spec.group.empty()) {
    batch.progress = ShardProgress::kEnded;
  }
  if (is_required || subscriber.HasUpdate(batch)) subscriber.RetainBatch(std::move(batch));
  return subscriber.unconfirmed_batch();
}

}  // namespace rostrum
