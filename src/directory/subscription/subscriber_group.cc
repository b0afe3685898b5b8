#include "directory/subscription/subscriber_group.h"

#include <algorithm>
#include <limits>
#include <random>
#include <ranges>
#include <tuple>

#include "directory/subscription/deferred_destruction.h"
#include "protocol/names.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

// A name's rate is an exponential moving average, which starts as if it were published with
// kAssumedPeriod. One version then changes it by at most a quarter, so a burst that has reached
// only some names does not look like an imbalance.
constexpr double kAssumedPeriodSeconds = 5;
constexpr double kAveragingSeconds = 4 * kAssumedPeriodSeconds;
constexpr uint64_t kVersionOverheadBytes = 4 * kKiB;

// Load reports take one round trip, so shards that wait for a random part of this rarely act on
// the same imbalance. On saturated links they do, and would move names back and forth for ever. So
// the window quadruples after a round that moved a name, and halves after one that did not.
constexpr Duration kMinRebalancingWindow = 100ms;
constexpr int kMaxBackoffExponent = 8;
// Bounds the time for which the group occupies the consensus loop.
constexpr size_t kMaxNamesPerStep = 1024;
constexpr size_t kMaxNamesPerRebalancingRound = 16 * kMaxNamesPerStep;
// With more unacknowledged names, a member's patterns decide who could inherit them.
constexpr size_t kMaxInspectedNameCount = 16;
// A fully acknowledged name stops counting as load after one or two of these.
constexpr Duration kIdleTimeout = 60s;
// An owner that refuses this many handovers in a row may acknowledge a version only after the next.
constexpr int kMaxRefusalCount = 4;
constexpr Duration kMinPauseTime = 10s;
constexpr Duration kPauseCheckInterval = 1s;

ByteRate EstimateInitialRate(uint64_t size) {
  return static_cast<ByteRate>(static_cast<double>(size + kVersionOverheadBytes) /
                               kAssumedPeriodSeconds);
}

ByteRate UpdateRate(ByteRate rate, uint64_t size, Duration interval) {
  const double bytes = static_cast<double>(rate) * kAveragingSeconds +
                       static_cast<double>(size + kVersionOverheadBytes);
  return std::max<ByteRate>(
      static_cast<ByteRate>(bytes / (kAveragingSeconds + ToSeconds(interval))), 1);
}

// The margin keeps assignments sticky under noise in the rates and in the load reports.
bool ShouldMoveName(ByteRate rate, ByteRate source_load, ByteRate destination_load) {
  return destination_load + rate + std::max(rate / 4, source_load / 16) < source_load;
}

}  // namespace

SubscriberGroup::SubscriberGroup(EventLoop& loop, const EventSource& source, GroupId shard,
                                 std::string group, TimePoint claim_deadline)
    : loop_(loop),
      source_(source),
      shard_(shard),
      group_(std::move(group)),
      claim_deadline_(claim_deadline) {}

SubscriberGroup::~SubscriberGroup() {
  DestroyInSteps(loop_, std::move(assignments_));
  DestroyInSteps(loop_, std::move(unassigned_names_));
}

void SubscriberGroup::AddMember(Subscriber& subscriber) {
  members_[subscriber.spec().id] =
      std::make_unique<Member>(Member{subscriber, FindDomain(subscriber.node())});
  covering_members_.clear();
  has_unsuitable_member_ |= subscriber.spec().has_started_at_latest;
  const bool needs_rescan = has_returned_version_ || has_unsuitable_member_;
  for (const std::string& pattern : subscriber.spec().patterns) {
    if (!patterns_.AddPattern(pattern, subscriber.spec().id) && !needs_rescan) continue;
    existing_names_.AddPattern(pattern);
    ScheduleAssignment();
  }
  RestartRebalancing();
}

void SubscriberGroup::RescanNames(const Subscriber& subscriber) {
  for (const std::string& pattern : subscriber.spec().patterns) existing_names_.AddPattern(pattern);
  ScheduleAssignment();
}

void SubscriberGroup::OnMemberEnded(const Subscriber& subscriber) {
  if (std::exchange(members_.at(subscriber.spec().id)->has_ended, true)) return;
  has_unsuitable_member_ = true;
  RescanNames(subscriber);
}

void SubscriberGroup::ClaimName(Subscriber& subscriber, std::string_view name, ByteRate rate) {
  if (!subscriber.MatchesName(name)) return;  // Its stream has been deleted.
  Member& member = *members_.at(subscriber.spec().id);
  Entry& entry = AddEntry(name, rate);
  const Member* owner = entry.second.owner;
  if (owner != nullptr && owner != &member && owner->subscriber.HasClaim(name)) {
    subscriber.RevokeName(name);
    return;
  }
  SetTarget(entry.second, &member, rate);
  SetOwner(entry, &member);
}

void SubscriberGroup::ExtendClaimPeriod(Duration period) {
  if (!loop_.HasPassed(claim_deadline_)) RestartClaimPeriod(period);
}

void SubscriberGroup::RestartClaimPeriod(Duration period) {
  claim_deadline_ = std::max(claim_deadline_, loop_.MakeDeadline(period));
}

void SubscriberGroup::RemoveMember(Subscriber& subscriber) {
  for (const std::string& pattern : subscriber.spec().patterns) {
    patterns_.RemovePattern(pattern, subscriber.spec().id);
  }
  former_members_.push_back(std::move(members_.at(subscriber.spec().id)));
  former_members_.back()->has_left = true;
  members_.erase(subscriber.spec().id);
  if (releaser_.GetTaskCount() == 0) releaser_.Spawn(ReleaseFormerMembers());
  RestartRebalancing();
}

Task<> SubscriberGroup::ReleaseFormerMembers() {
  const std::function<bool(Entry&)> keep_entry = [](Entry& /*entry*/) { return true; };
  while (!former_members_.empty()) {
    co_await Sleep(loop_, Duration::zero());  // Members that leave together share one scan.
    const ptrdiff_t member_count = std::ssize(former_members_);
    co_await ScanEntries(keep_entry);
    former_members_.erase(former_members_.begin(), former_members_.begin() + member_count);
  }
  NotifyMembers();
}

void SubscriberGroup::DetachFormerMembers(Entry& entry) {
  Assignment& assignment = entry.second;
  const bool has_owner_left = assignment.owner != nullptr && assignment.owner->has_left;
  const bool has_target_left = assignment.target != nullptr && assignment.target->has_left;
  if (!has_owner_left && !has_target_left) return;
  if (has_owner_left) {
    assignment.owner = nullptr;  // Nothing reads its list any more.
    assignment.refused_handover.reset();
  }
  if (has_target_left) assignment.target = nullptr;
  // During the claim period, the owner may register again.
  Member* successor = loop_.HasPassed(claim_deadline_) ? assignment.target : nullptr;
  AssignName(entry, has_owner_left ? successor : assignment.owner);
  if (assignment.owner == nullptr || has_unsuitable_member_) EnqueueUnassigned(entry.first);
}

SubscriberGroup::Entry* SubscriberGroup::FindEntry(std::string_view name) {
  const auto entry = assignments_.find(name);
  if (entry == assignments_.end()) return nullptr;
  DetachFormerMembers(*entry);
  return &*entry;
}

Task<> SubscriberGroup::ScanEntries(const std::function<bool(Entry&)>& visit) {
  auto entry = assignments_.begin();
  for (size_t count = 1; entry != assignments_.end(); ++count) {
    DetachFormerMembers(*entry);
    entry = visit(*entry) ? std::next(entry) : assignments_.erase(entry);
    if (count % kMaxNamesPerStep != 0 || entry == assignments_.end()) continue;
    const std::string next_name = entry->first;
    co_await Sleep(loop_, Duration::zero());
    entry = assignments_.lower_bound(next_name);
  }
}

bool SubscriberGroup::HasMember(const Subscriber& subscriber) const {
  return members_.contains(subscriber.spec().id);
}

void SubscriberGroup::NotifyMembers() {
  for (const auto& [id, member] : members_) member->subscriber.NotifyChange();
}

void SubscriberGroup::OnVersionCommitted(std::string_view name, uint64_t size, NodeId producer) {
  Entry* entry = ActivateName(name, size, producer);
  if (entry == nullptr) return;
  Assignment& assignment = entry->second;
  const TimePoint now = loop_.GetTime();
  const Duration interval = now - std::exchange(assignment.last_use_time, now);
  if (std::exchange(assignment.has_rate_sample, true)) {
    SetTarget(assignment, assignment.target, UpdateRate(assignment.rate, size, interval));
  }
  GrantNewEvents(*entry);
}

void SubscriberGroup::GrantNewEvents(Entry& entry) {
  auto& [name, assignment] = entry;
  SetUnacknowledged(assignment, true);
  if (assignment.owner == nullptr) return;
  if (assignment.owner->has_ended) return ReleaseFromEndedOwner(entry);
  if (assignment.IsPaused()) return;
  assignment.owner->subscriber.GrantName(name, assignment.rate);
}

bool SubscriberGroup::OnAcknowledged(std::string_view name) {
  Entry* entry = FindEntry(name);
  if (entry == nullptr) return false;
  SetUnacknowledged(entry->second, InspectBacklog(name));
  const Member* owner = entry->second.owner;
  ReassignReturnedVersions(*entry);
  TryHandover(*entry, /*may_request_release=*/true);
  return owner != nullptr && owner->unacknowledged_names.size() <= kMaxInspectedNameCount;
}

void SubscriberGroup::OnVersionReturned(std::string_view name) {
  if (!InspectBacklog(name)) return;
  Entry* entry = FindEntry(name);
  if (entry == nullptr) return EnqueueUnassigned(name);
  GrantNewEvents(*entry);
  ReassignReturnedVersions(*entry);
}

bool SubscriberGroup::InspectBacklog(std::string_view name) {
  const std::optional<VersionEvent> event = source_.FindNextEvent(name, group_, 0);
  has_returned_version_ |= event && event->is_returned;
  return event.has_value();
}

// A member never repeats a version, so one that it has skipped as lost needs another member.
void SubscriberGroup::ReassignReturnedVersions(Entry& entry) {
  auto& [name, assignment] = entry;
  if (!has_returned_version_ || assignment.owner == nullptr) return;
  const std::optional<Version> version = assignment.owner->subscriber.FindMissedVersion(name);
  if (!version) return;
  for (const SubscriptionId id : patterns_.FindMatches(name)) {
    Member* member = members_.at(id).get();
    if (!member->has_ended && member->subscriber.GetPosition(name) < *version) {
      return AssignName(entry, member);
    }
  }
}

Version SubscriberGroup::RankSkippedBacklog(const Member& member, std::string_view name) const {
  const Version skipped_position = member.subscriber.GetSkippedPosition(name);
  if (skipped_position == 0) return 0;
  const std::optional<VersionEvent> event = source_.FindNextEvent(name, group_, 0);
  if (!event || event->version > skipped_position) return 0;
  const std::optional<VersionEvent> first_event = member.subscriber.FindFirstUnskippedEvent(name);
  return first_event ? first_event->version : std::numeric_limits<Version>::max();
}

void SubscriberGroup::ReplaceUnsuitableTarget(Entry& entry) {
  auto& [name, assignment] = entry;
  const bool has_target_ended = assignment.target->has_ended;
  const Version target_rank = RankSkippedBacklog(*assignment.target, name);
  if (has_target_ended || target_rank > 0) {
    Member* member = ChooseMember(entry);
    if (member != nullptr &&
        (has_target_ended || RankSkippedBacklog(*member, name) < target_rank)) {
      SetTarget(assignment, member, assignment.rate);
    }
  }
  TryHandover(entry, /*may_request_release=*/true);
}

void SubscriberGroup::OnNameReleased(std::string_view name) {
  Entry* entry = FindEntry(name);
  if (entry == nullptr) return;
  TryHandover(*entry, /*may_request_release=*/false);
}

void SubscriberGroup::OnReleaseRefused(const Subscriber& subscriber, std::string_view name,
                                       Version position) {
  Entry* entry = FindEntry(name);
  if (entry == nullptr) return;
  Assignment& assignment = entry->second;
  if (assignment.owner == assignment.target || &assignment.owner->subscriber != &subscriber) return;
  if (assignment.owner->has_ended) return;
  if (!assignment.refused_handover)
    assignment.refused_handover = std::make_unique<RefusedHandover>();
  RefusedHandover& handover = *assignment.refused_handover;
  const auto first_event = subscriber.FindFirstUnskippedEvent(name);
  if (handover.is_paused || !first_event || first_event->version <= handover.held_position) return;
  const TimePoint now = loop_.GetTime();
  const TimePoint previous_time = std::exchange(handover.refusal_time, now);
  handover.held_position = position;
  if (++handover.refusal_count > 1) {
    handover.max_ack_delay = std::max(handover.max_ack_delay, now - previous_time);
  }
  if (handover.refusal_count < kMaxRefusalCount) return;
  handover.is_paused = true;
  ++assignment.owner->paused_name_count;
  handover.pause_deadline = now + std::max(kMinPauseTime, 4 * handover.max_ack_delay);
  handover.poll_count = subscriber.last_request().poll_count;
  assignment.owner->subscriber.PauseName(name);
  has_paused_name_ = true;
  if (pause_monitor_.GetTaskCount() == 0) pause_monitor_.Spawn(MonitorPausedNames());
}

std::optional<NodeId> SubscriberGroup::FindConsumer(std::string_view name, uint64_t size,
                                                    NodeId producer) {
  const Entry* entry = ActivateName(name, size, producer);
  if (entry == nullptr || entry->second.target == nullptr) return std::nullopt;
  return entry->second.target->subscriber.node();
}

ByteRate SubscriberGroup::GetShardLoad(const Subscriber& subscriber) const {
  return members_.at(subscriber.spec().id)->shard_load;
}

bool SubscriberGroup::HoldsUnacknowledged(const Subscriber& subscriber) const {
  return !members_.at(subscriber.spec().id)->unacknowledged_names.empty();
}

bool SubscriberGroup::CanInheritVersions(const Subscriber& subscriber) const {
  if (HasUnassignedNames() || !former_members_.empty()) return true;
  if (members_.at(subscriber.spec().id)->paused_name_count > 0) return true;
  return std::ranges::any_of(members_, [&](const auto& entry) {
    const Subscriber& owner = entry.second->subscriber;
    const AssignmentList& names = entry.second->unacknowledged_names;
    const bool is_mutual_wait =
        owner.last_request().is_awaiting_end && subscriber.last_request().is_awaiting_end;
    if (&owner == &subscriber || is_mutual_wait) return false;
    if (names.size() > kMaxInspectedNameCount) {
      return CoversAnyPattern(owner, subscriber) || CoversAnyPattern(subscriber, owner);
    }
    return std::ranges::any_of(names, [&](const Assignment& assignment) {
      return subscriber.MatchesName(assignment.name) && subscriber.FindNextEvent(assignment.name);
    });
  });
}

bool SubscriberGroup::CoversAnyPattern(const Subscriber& outer, const Subscriber& inner) const {
  const auto [entry, is_new] = covering_members_.try_emplace(inner.spec().id);
  if (is_new) {
    for (const std::string& pattern : inner.spec().patterns) {
      entry->second.merge(patterns_.FindMatches(GetPatternPrefix(pattern)));
    }
  }
  return entry->second.contains(outer.spec().id);
}

std::optional<DomainId> SubscriberGroup::FindDomain(NodeId node) const {
  const NodeEntry* entry = source_.GetAppliedMap().FindNode(node);
  return entry == nullptr ? std::nullopt : std::optional(entry->domain);
}

SubscriberGroup::Entry* SubscriberGroup::ActivateName(std::string_view name, uint64_t size,
                                                      NodeId producer) {
  Entry* const existing = FindEntry(name);
  const bool is_new = existing == nullptr;
  if (is_new && patterns_.FindMatches(name).empty()) return nullptr;
  Entry& entry = is_new ? AddEntry(name, EstimateInitialRate(size)) : *existing;
  entry.second.producer_domain = FindDomain(producer);
  // No member can claim a name that has never been published.
  if (!loop_.HasPassed(claim_deadline_) && source_.GetLatestVersion(name) > 0) {
    if (is_new) EnqueueUnassigned(name);
  } else if (entry.second.owner == nullptr) {
    AssignName(entry, ChooseMember(entry));
  }
  return &entry;
}

SubscriberGroup::Entry& SubscriberGroup::AddEntry(std::string_view name, ByteRate rate) {
  const auto [entry, is_new] = assignments_.try_emplace(std::string(name));
  if (is_new) {
    entry->second = {.rate = rate,
                     .last_use_time = loop_.GetTime(),
                     .is_unacknowledged = InspectBacklog(name),
                     .name = entry->first};
  }
  DetachFormerMembers(*entry);
  if (expirer_.GetTaskCount() == 0) expirer_.Spawn(ExpireIdleNames());
  return *entry;
}

SubscriberGroup::Member* SubscriberGroup::ChooseMember(const Entry& entry) const {
  std::vector<Member*> candidates;
  for (const SubscriptionId id : patterns_.FindMatches(entry.first)) {
    if (Member* member = members_.at(id).get(); !member->has_ended) candidates.push_back(member);
  }
  if (candidates.empty()) return nullptr;
  const auto get_rank = [&](const Member* member) {
    return RankSkippedBacklog(*member, entry.first);
  };
  const Version min_rank = std::ranges::min(candidates | std::views::transform(get_rank));
  std::erase_if(candidates, [&](const Member* member) { return get_rank(member) > min_rank; });
  // In a burst, the shards assign before any load report arrives. Breaking ties from a different
  // offset in each shard keeps them from choosing the same members.
  const size_t offset =
      ToInteger(shard_) * candidates.size() / source_.GetAppliedMap().shards.size();
  std::ranges::rotate(candidates, candidates.begin() + static_cast<ptrdiff_t>(offset));

  const ByteRate max_load =
      std::ranges::min(candidates, {}, &Member::GetLoad)->GetLoad() + entry.second.rate / 2;
  std::erase_if(candidates, [&](const Member* member) { return member->GetLoad() > max_load; });
  // Outside the producer's domain, the delivered copy is also the replica.
  return std::ranges::min(candidates, {}, [&](const Member* member) {
    const Version distance = kUnconditionalRelease - member->subscriber.GetPosition(entry.first);
    return std::tuple(member->domain == entry.second.producer_domain, distance, member->GetLoad());
  });
}

void SubscriberGroup::SetTarget(Assignment& assignment, Member* target, ByteRate rate) {
  if (target != nullptr && target == assignment.owner && ResetRefusedHandover(assignment)) {
    target->subscriber.GrantName(assignment.name, rate);
  }
  if (assignment.target != nullptr) {
    assignment.target->shard_load -= assignment.rate;
    assignment.target->subscriber.NotifyChange();
  }
  assignment.target = target;
  assignment.rate = rate;
  if (target != nullptr) {
    target->shard_load += rate;
    target->subscriber.NotifyChange();
  }
  ScheduleRebalancing();
}

void SubscriberGroup::SetOwner(Entry& entry, Member* owner) {
  auto& [name, assignment] = entry;
  if (assignment.owner == owner) return;
  const bool is_unacknowledged = assignment.is_unacknowledged;
  SetUnacknowledged(assignment, false);
  if (assignment.owner != nullptr) assignment.owner->subscriber.RevokeName(name);
  ResetRefusedHandover(assignment);
  assignment.owner = owner;
  if (owner != nullptr && is_unacknowledged) owner->subscriber.GrantName(name, assignment.rate);
  SetUnacknowledged(assignment, is_unacknowledged);
}

void SubscriberGroup::SetUnacknowledged(Assignment& assignment, bool is_unacknowledged) {
  if (std::exchange(assignment.is_unacknowledged, is_unacknowledged) == is_unacknowledged) return;
  if (assignment.owner == nullptr) return;
  AssignmentList& names = assignment.owner->unacknowledged_names;
  if (is_unacknowledged) {
    names.push_back(assignment);
  } else {
    names.erase(names.iterator_to(assignment));
  }
}

void SubscriberGroup::AssignName(Entry& entry, Member* member) {
  SetTarget(entry.second, member, entry.second.rate);
  SetOwner(entry, member);
}

// The owner keeps receiving events at first. Pausing the name at once would stall a member that
// acknowledges several versions together.
void SubscriberGroup::TryHandover(Entry& entry, bool may_request_release) {
  auto& [name, assignment] = entry;
  if (assignment.owner != nullptr && assignment.owner->has_ended) {
    return ReleaseFromEndedOwner(entry);
  }
  if (assignment.owner == assignment.target) return;
  if (assignment.target->has_ended) return SetTarget(assignment, assignment.owner, assignment.rate);
  Subscriber& owner = assignment.owner->subscriber;
  // A target that started at the latest version would skip the owner's backlog.
  if (const Version position = assignment.target->subscriber.GetPosition(name); position > 0) {
    const std::optional<VersionEvent> pending_event = owner.FindFirstPendingEvent(name);
    if (pending_event && pending_event->version <= position) return;
  }
  const std::optional<VersionEvent> first_event = source_.FindNextEvent(
      name, group_,
      std::max(assignment.target->subscriber.GetPosition(name), owner.GetSkippedPosition(name)));
  if (!first_event || first_event->version > owner.GetPosition(name)) {
    SetOwner(entry, assignment.target);
  } else if (may_request_release) {
    owner.RequestRelease(name, first_event->version - 1);
  }
}

bool SubscriberGroup::ResetRefusedHandover(Assignment& assignment) {
  const std::unique_ptr<RefusedHandover> handover = std::move(assignment.refused_handover);
  if (!handover || !handover->is_paused) return false;
  --assignment.owner->paused_name_count;
  assignment.owner->subscriber.NotifyChange();
  return true;
}

void SubscriberGroup::ReleaseFromEndedOwner(Entry& entry) {
  auto& [name, assignment] = entry;
  Subscriber& owner = assignment.owner->subscriber;
  const std::optional<VersionEvent> first_event = owner.FindFirstUnskippedEvent(name);
  if (first_event && first_event->version <= owner.GetPosition(name) &&
      !owner.FindMissedVersion(name)) {
    return owner.RequestRelease(name, first_event->version - 1);
  }
  AssignName(entry, nullptr);
  EnqueueUnassigned(name);
}

Task<> SubscriberGroup::MonitorPausedNames() {
  const std::function<bool(Entry&)> check_entry = [this](Entry& entry) {
    if (entry.second.IsPaused()) EndPauseIfDue(entry);
    has_paused_name_ |= entry.second.IsPaused();
    return true;
  };
  while (std::exchange(has_paused_name_, false)) {
    co_await Sleep(loop_, kPauseCheckInterval);
    co_await ScanEntries(check_entry);
  }
}

// An owner that still polls, but does not finish a paused name, needs further versions to do so. It
// would keep the name for ever, so the target repeats its unacknowledged versions.
void SubscriberGroup::EndPauseIfDue(Entry& entry) {
  auto& [name, assignment] = entry;
  RefusedHandover& handover = *assignment.refused_handover;
  Subscriber& owner = assignment.owner->subscriber;
  const uint64_t poll_count = owner.last_request().poll_count;
  if (std::exchange(handover.poll_count, poll_count) < poll_count) {
    handover.last_poll_time = loop_.GetTime();
  }
  const bool has_next_event = owner.FindNextEvent(name).has_value();
  const bool is_finished =
      !has_next_event && source_.GetAppliedMap().GetStream(name).state == StreamState::kClosed;
  if (!is_finished && !loop_.HasPassed(handover.pause_deadline)) {
    return owner.PauseName(name);  // The node's answer updates `poll_count`.
  }
  const Duration pause_time = handover.pause_deadline - handover.refusal_time;
  const bool has_polled = handover.last_poll_time > handover.pause_deadline - pause_time / 3;
  const std::optional<VersionEvent> first_event = owner.FindFirstUnskippedEvent(name);
  const bool can_repeat = !assignment.target->has_ended && first_event &&
                          assignment.target->subscriber.GetPosition(name) < first_event->version;
  AssignName(entry,
             has_next_event && has_polled && can_repeat ? assignment.target : assignment.owner);
}

void SubscriberGroup::EnqueueUnassigned(std::string_view name) {
  unassigned_names_.emplace_back(name);
  ScheduleAssignment();
}

void SubscriberGroup::ScheduleAssignment() {
  if (assigner_.GetTaskCount() == 0) assigner_.Spawn(AssignQueuedNames());
}

Task<> SubscriberGroup::AssignQueuedNames() {
  while (HasUnassignedNames()) {
    co_await Sleep(loop_, loop_.GetTimeUntil(claim_deadline_));
    if (!loop_.HasPassed(claim_deadline_)) continue;
    if (unassigned_names_.size() < kMaxNamesPerStep) {
      existing_names_.VisitNextNames(
          source_, [this](std::string_view name) { unassigned_names_.emplace_back(name); });
    }
    for (size_t count = 0; count < kMaxNamesPerStep && !unassigned_names_.empty();
         count += GetChoiceCost()) {
      AssignQueuedName(unassigned_names_.front());
      unassigned_names_.pop_front();
    }
  }
  NotifyMembers();
}

void SubscriberGroup::AssignQueuedName(const std::string& name) {
  ByteRate initial_rate = 0;
  if (!assignments_.contains(name)) {
    const std::optional<VersionEvent> event = source_.FindNextEvent(name, group_, 0);
    if (!event) return;
    const auto latest = source_.FindNextEvent(name, {}, source_.GetLatestVersion(name) - 1);
    initial_rate = EstimateInitialRate(latest && latest->record ? latest->record->object.size : 0);
  }
  Entry& entry = AddEntry(name, initial_rate);
  if (entry.second.owner != nullptr) {
    ReassignReturnedVersions(entry);
    ReplaceUnsuitableTarget(entry);
  } else if (Member* member = ChooseMember(entry)) {
    AssignName(entry, member);
    ReassignReturnedVersions(entry);
  } else {
    assignments_.erase(name);
  }
}

void SubscriberGroup::ScheduleRebalancing() {
  has_load_changed_ = true;
  if (members_.size() > 1 && rebalancer_.GetTaskCount() == 0) rebalancer_.Spawn(RebalanceNames());
}

void SubscriberGroup::RestartRebalancing() {
  if (std::exchange(backoff_exponent_, 0) > 0) rebalancer_.CancelAll();
  ScheduleRebalancing();
}

Task<> SubscriberGroup::RebalanceNames() {
  while (has_load_changed_) {
    const Duration window = kMinRebalancingWindow * (1 << backoff_exponent_);
    co_await Sleep(loop_, Duration(loop_.GenerateRandom() % window.count()));
    has_load_changed_ = false;
    std::vector<std::string> names = co_await SampleMovableNames();
    // The next round continues a round that had too many names, and so does not wait longer.
    const int backoff_increment = names.size() < kMaxNamesPerRebalancingRound ? 2 : 0;
    bool has_moved_name = MoveNames(names);
    while (!names.empty()) {
      co_await Sleep(loop_, Duration(loop_.GenerateRandom() % kMinRebalancingWindow.count()));
      has_moved_name |= MoveNames(names);
    }
    backoff_exponent_ = std::clamp(backoff_exponent_ + (has_moved_name ? backoff_increment : -1), 0,
                                   kMaxBackoffExponent);
  }
}

std::ranges::minmax_result<ByteRate> SubscriberGroup::GetLoadRange() const {
  return std::ranges::minmax(members_ | std::views::transform([](const auto& member) {
                               return member.second->GetLoad();
                             }));
}

Task<std::vector<std::string>> SubscriberGroup::SampleMovableNames() {
  const std::ranges::minmax_result<ByteRate> loads = GetLoadRange();
  std::vector<std::string> names;
  if (!ShouldMoveName(0, loads.max, loads.min)) co_return names;
  std::minstd_rand random(loop_.GenerateRandom());
  uint64_t movable_count = 0;
  const std::function<bool(Entry&)> add_to_reservoir = [&](Entry& entry) {
    const Member* target = entry.second.target;
    if (target == nullptr || !ShouldMoveName(entry.second.rate, target->GetLoad(), loads.min)) {
      return true;
    }
    if (++movable_count <= kMaxNamesPerRebalancingRound) {
      names.push_back(entry.first);
    } else if (const uint64_t index = random() % movable_count; index < names.size()) {
      names[index] = entry.first;
    }
    return true;
  };
  co_await ScanEntries(add_to_reservoir);
  // In name order, a member that joins during a backlog would get only the consumed names.
  std::ranges::shuffle(names, random);
  co_return names;
}

bool SubscriberGroup::MoveNames(std::vector<std::string>& names) {
  const ByteRate min_load = GetLoadRange().min;
  bool has_moved_name = false;
  for (size_t count = 0; count < kMaxNamesPerStep && !names.empty(); ++count, names.pop_back()) {
    Entry* entry = FindEntry(names.back());
    if (entry == nullptr || entry->second.target == nullptr) continue;
    Assignment& assignment = entry->second;
    if (!ShouldMoveName(assignment.rate, assignment.target->GetLoad(), min_load)) continue;
    Member* target = ChooseMember(*entry);
    count += GetChoiceCost() - 1;
    if (target == nullptr) continue;
    if (!ShouldMoveName(assignment.rate, assignment.target->GetLoad(), target->GetLoad())) continue;
    SetTarget(assignment, target, assignment.rate);
    TryHandover(*entry, /*may_request_release=*/true);
    has_moved_name = true;
  }
  return has_moved_name;
}

Task<> SubscriberGroup::ExpireIdleNames() {
  const std::function<bool(Entry&)> keep_if_active = [this](Entry& entry) {
    const bool is_active = entry.second.is_unacknowledged ||
                           !loop_.HasPassed(entry.second.last_use_time + kIdleTimeout);
    if (!is_active) AssignName(entry, nullptr);
    return is_active;
  };
  while (!assignments_.empty()) {
    co_await Sleep(loop_, kIdleTimeout);
    co_await ScanEntries(keep_if_active);
  }
}

}  // namespace rostrum
