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
                                 GroupId shard)
    : loop_(loop),
      view_(view),
      source_(source),
      shard_(shard),
      pending_rollbacks_(loop, source, view.settings().failure_timeout / 4, [this] {
        for (auto& [id, subscriber] : subscribers_) subscriber.OnPendingRollbackEnded();
      }) {
  StartClaimPeriod();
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

bool SubscriberTable::IsClosed(std::string_view pattern) const {
  return source_.GetAppliedMap().GetStream(pattern).state == StreamState::kClosed;
}

void SubscriberTable::OnVersionCommitted(std::string_view name, uint64_t size, NodeId producer) {
  for (const SubscriptionId id : ungrouped_patterns_.FindMatches(name)) {
    subscribers_.at(id).GrantName(name, 0);
  }
  for (auto& [group_name, group] : groups_) group.OnVersionCommitted(name, size, producer);
}

void SubscriberTable::OnAcknowledged(std::string_view name, std::string_view group) {
  const auto entry = groups_.find(group);
  if (entry == groups_.end()) return;
  if (entry->second.OnAcknowledged(name) && IsClosed(name)) entry->second.NotifyMembers();
}

void SubscriberTable::OnVersionReturned(std::string_view name) {
  for (auto& [group_name, group] : groups_) group.OnVersionReturned(name);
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
  for (auto entry = subscribers_.begin(); entry != subscribers_.end();) {
    const SubscriptionSpec& spec = entry->second.spec();
    if (spec.group.empty()) RemoveDeletedPatterns(entry->second);
    const auto is_deleted = [&](std::string_view pattern) { return IsDeletedFor(spec, pattern); };
    if (std::ranges::any_of(spec.patterns, is_deleted)) {
      // The node registers again, which drops the deleted stream's patterns.
      StartClaimPeriod();
      SubscriberGroup* group = FindGroup(entry->second);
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
  std::vector<NodeId> nodes;
  const auto add_node = [&](NodeId node) {
    if (nodes.size() < kMaxConsumerHintCount && std::ranges::count(nodes, node) == 0 &&
        view_.IsResponsive(node)) {
      nodes.push_back(node);
    }
  };
  for (auto& [group_name, group] : groups_) {
    if (const auto node = group.FindConsumer(name, size, producer)) add_node(*node);
  }
  for (const SubscriptionId id : ungrouped_patterns_.FindMatches(name)) {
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
      subscribers_.try_emplace(spec.id, loop_, source_, pending_rollbacks_, request).first->second;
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

void SubscriberTable::UnregisterSubscriber(SubscriptionId id, uint32_t attempt) {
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

SubscriberGroup* SubscriberTable::FindGroup(const Subscriber& subscriber) {
  const auto entry = groups_.find(subscriber.spec().group);
  return entry != groups_.end() && entry->second.HasMember(subscriber) ? &entry->second : nullptr;
}

void SubscriberTable::JoinGroup(Subscriber& subscriber) {
  const std::string& name = subscriber.spec().group;
  if (name.empty() || FindGroup(subscriber) != nullptr) return;
  const TimePoint claim_deadline = ComputeClaimDeadline();
  const auto entry = groups_.try_emplace(name, loop_, source_, shard_, name, claim_deadline).first;
  entry->second.ExtendClaimPeriod(loop_.GetTimeUntil(claim_deadline));
  entry->second.AddMember(subscriber);
  subscriber.NotifyChange();
}

void SubscriberTable::ClaimNames(Subscriber& subscriber, const RegisterSubscriberRequest& page) {
  SubscriberGroup* group = FindGroup(subscriber);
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
  SubscriberGroup* group = FindGroup(subscriber);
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

void SubscriberTable::AcceptRequest(Subscriber& subscriber, const FetchEventsRequest& request) {
  const FetchEventsRequest& previous = subscriber.last_request();
  const bool has_load_changed = previous.other_shards_load != request.other_shards_load;
  const bool has_begun_awaiting_end = !previous.is_awaiting_end && request.is_awaiting_end;
  const bool is_confirmation = subscriber.unconfirmed_batch() &&
                               subscriber.unconfirmed_batch()->number == request.received_batch;
  const std::vector<std::string> released_names =
      subscriber.AcceptRequest(request, loop_.GetTime());
  SubscriberGroup* group = FindGroup(subscriber);
  if (group == nullptr) return;
  for (const std::string& name : released_names) group->OnNameReleased(name);
  if (is_confirmation) {
    for (const auto& [name, position] : request.retained_positions) {
      group->OnReleaseRefused(subscriber, name, position);
    }
  }
  if (request.has_ended) group->OnMemberEnded(subscriber);
  if (has_load_changed) group->ScheduleRebalancing();
  if (has_begun_awaiting_end) group->NotifyMembers();
}

std::optional<EventBatch> SubscriberTable::BuildBatch(Subscriber& subscriber, bool is_required) {
  if (subscriber.unconfirmed_batch()) return subscriber.unconfirmed_batch();
  EventBatch batch = subscriber.CollectBatch();
  const SubscriptionSpec& spec = subscriber.spec();
  const bool is_drained = !subscriber.HasReadyNames() && batch.releases.empty() &&
                          std::ranges::all_of(spec.patterns, [&](std::string_view pattern) {
                            return IsClosed(pattern);
                          });
  if (const SubscriberGroup* group = FindGroup(subscriber)) {
    batch.shard_load = group->GetShardLoad(subscriber);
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
