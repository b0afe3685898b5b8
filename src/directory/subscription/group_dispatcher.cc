#include "directory/subscription/group_dispatcher.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <tuple>

#include "directory/subscription/deferred_destruction.h"
#include "directory/subscription/name_rate.h"
#include "protocol/names.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

// Bounds the time for which the group occupies the consensus loop.
constexpr size_t kMaxNamesPerStep = 1024;
// With more unacknowledged names, a member's patterns decide who could inherit them.
constexpr size_t kMaxInspectedNameCount = 16;
// A fully acknowledged name stops counting as load after one or two of these.
constexpr Duration kIdleTimeout = 60s;
constexpr Duration kRehashDelay = 200ms;
// A put that commits later goes to its name's owner.
constexpr Duration kPlanLifetime = 5min;

// The member with the highest score wins a name, with a probability in proportion to its weight.
double ComputeRendezvousScore(uint64_t name_hash, const Subscriber& member) {
  const uint64_t hash = MixBits(name_hash ^ MixBits(ToInteger(member.spec().id)));
  return std::log(std::ldexp(static_cast<double>((hash >> 11) + 1), -53)) / member.weight();
}

}  // namespace

GroupDispatcher::GroupDispatcher(EventLoop& loop, const EventSource& source,
                                 const FailedDeliveries& failures, std::string group,
                                 TimePoint claim_deadline)
    : loop_(loop),
      source_(source),
      failures_(failures),
      group_(std::move(group)),
      claim_deadline_(claim_deadline) {}

GroupDispatcher::~GroupDispatcher() {
  DestroyInSteps(loop_, std::move(assignments_));
  DestroyInSteps(loop_, std::move(unassigned_names_));
}

void GroupDispatcher::AddMember(Subscriber& subscriber) {
  members_[subscriber.spec().id] = std::make_unique<Member>(Member{subscriber});
  covering_members_.clear();
  has_unsuitable_member_ |= subscriber.spec().has_started_at_latest;
  const bool needs_rescan = has_returned_version_ || has_unsuitable_member_;
  for (const std::string& pattern : subscriber.spec().patterns) {
    if (!patterns_.AddPattern(pattern, subscriber.spec().id) && !needs_rescan) continue;
    existing_names_.AddPattern(pattern);
    ScheduleAssignment();
  }
  if (assignments_.size() <= kMaxNamesPerStep || subscriber.spec().has_started_at_latest) return;
  new_members_.insert(subscriber.spec().id);
  if (rehasher_.GetTaskCount() == 0) rehasher_.Spawn(RehashUnsentNames());
}

// The assigner moves only the names that a node has, which may be a small part of a backlog. Each
// other name draws one member, in constant time, and moves if that one is new.
Task<> GroupDispatcher::RehashUnsentNames() {
  boost::container::flat_set<SubscriptionId> members;
  const std::function<bool(Entry&)> rehash_entry = [&](Entry& entry) {
    auto& [name, assignment] = entry;
    const SubscriptionId id = members_.nth(loop_.GenerateRandom() % members_.size())->first;
    const Member* owner = assignment.owner;
    if (!members.contains(id) || owner == nullptr || owner != assignment.target ||
        !assignment.is_unacknowledged || !assignment.handovers.empty() ||
        owner->subscriber.HasClaim(name) || owner->subscriber.GetPosition(name) > 0) {
      return true;
    }
    if (Member* member = FindEligibleMember(id, name)) AssignName(entry, member);
    return true;
  };
  while (!new_members_.empty()) {
    // Members that join together share one scan.
    co_await Sleep(loop_, std::max(loop_.GetTimeUntil(claim_deadline_), kRehashDelay));
    members = std::exchange(new_members_, {});
    co_await ScanEntries(rehash_entry);
  }
}

void GroupDispatcher::RescanNames(const Subscriber& subscriber) {
  for (const std::string& pattern : subscriber.spec().patterns) existing_names_.AddPattern(pattern);
  ScheduleAssignment();
}

void GroupDispatcher::OnMemberEnded(const Subscriber& subscriber) {
  if (std::exchange(members_.at(subscriber.spec().id)->has_ended, true)) return;
  has_unsuitable_member_ = true;
  RescanNames(subscriber);
}

void GroupDispatcher::ClaimName(Subscriber& subscriber, std::string_view name, ByteRate rate) {
  if (!subscriber.MatchesName(name)) return;  // Its stream has been deleted.
  Member& member = *members_.at(subscriber.spec().id);
  Entry& entry = AddEntry(name, rate);
  if (IsClaimedByAnother(subscriber, name)) {
    subscriber.RevokeName(name);
    return;
  }
  SetTarget(entry.second, &member, rate);
  AssignName(entry, &member);
}

bool GroupDispatcher::IsClaimedByAnother(const Subscriber& subscriber, std::string_view name) {
  const Entry* entry = FindEntry(name);
  const Member* owner = entry == nullptr ? nullptr : entry->second.owner;
  return owner != nullptr && &owner->subscriber != &subscriber && owner->subscriber.HasClaim(name);
}

void GroupDispatcher::ExtendClaimPeriod(Duration period) {
  if (!loop_.HasPassed(claim_deadline_)) RestartClaimPeriod(period);
}

void GroupDispatcher::RestartClaimPeriod(Duration period) {
  claim_deadline_ = std::max(claim_deadline_, loop_.MakeDeadline(period));
}

void GroupDispatcher::RemoveMember(Subscriber& subscriber) {
  for (const std::string& pattern : subscriber.spec().patterns) {
    patterns_.RemovePattern(pattern, subscriber.spec().id);
  }
  former_members_.push_back(std::move(members_.at(subscriber.spec().id)));
  former_members_.back()->has_left = true;
  members_.erase(subscriber.spec().id);
  if (releaser_.GetTaskCount() == 0) releaser_.Spawn(ReleaseFormerMembers());
}

Task<> GroupDispatcher::ReleaseFormerMembers() {
  const std::function<bool(Entry&)> keep_entry = [](Entry& /*entry*/) { return true; };
  while (!former_members_.empty()) {
    co_await Sleep(loop_, Duration::zero());  // Members that leave together share one scan.
    const ptrdiff_t member_count = std::ssize(former_members_);
    co_await ScanEntries(keep_entry);
    former_members_.erase(former_members_.begin(), former_members_.begin() + member_count);
  }
  NotifyMembers();
}

void GroupDispatcher::DetachFormerMembers(Entry& entry) {
  auto& [name, assignment] = entry;
  if (former_members_.empty() || assignment.owner == nullptr) return;
  const bool has_successor_left =
      std::erase_if(assignment.handovers, [](Handover next) { return next.member->has_left; }) > 0;
  if (assignment.owner->has_left) {
    Member* successor =
        assignment.handovers.empty() ? assignment.target : assignment.handovers.front().member;
    if (assignment.target->has_left) assignment.target = nullptr;
    assignment.owner = nullptr;  // Nothing reads its list any more.
    assignment.is_withheld = false;
    assignment.kept_deadline = {};
    // During the claim period, the owner may register again.
    const bool can_succeed = loop_.HasPassed(claim_deadline_) && !successor->has_left &&
                             !successor->has_ended && RankSkippedBacklog(*successor, name) == 0;
    AssignName(entry, can_succeed ? successor : nullptr);
    if (!can_succeed) EnqueueUnassigned(name);
  } else if (assignment.target->has_left) {
    assignment.target = nullptr;
    SetTarget(assignment,
              assignment.handovers.empty() ? assignment.owner : assignment.handovers.back().member,
              assignment.rate);
    AdvanceHandovers(entry);
  } else if (has_successor_left) {
    AdvanceHandovers(entry);
  }
}

GroupDispatcher::Entry* GroupDispatcher::FindEntry(std::string_view name) {
  const auto entry = assignments_.find(name);
  if (entry == assignments_.end()) return nullptr;
  DetachFormerMembers(*entry);
  return &*entry;
}

GroupDispatcher::Entry& GroupDispatcher::AddEntry(std::string_view name, ByteRate rate) {
  const auto [entry, is_new] = assignments_.try_emplace(std::string(name));
  if (is_new) {
    entry->second = {.rate = rate,
                     .last_use_time = loop_.GetTime(),
                     .is_unacknowledged = IsDeliverable(name, InspectBacklog(name)),
                     .name = entry->first};
  }
  DetachFormerMembers(*entry);
  if (expirer_.GetTaskCount() == 0) expirer_.Spawn(ExpireIdleNames());
  return *entry;
}

Task<> GroupDispatcher::ScanEntries(const std::function<bool(Entry&)>& visit) {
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

bool GroupDispatcher::HasMember(const Subscriber& subscriber) const {
  return members_.contains(subscriber.spec().id);
}

void GroupDispatcher::NotifyMembers() {
  for (const auto& [id, member] : members_) member->subscriber.NotifyChange();
}

GroupDispatcher::Member* GroupDispatcher::FindEligibleMember(std::optional<SubscriptionId> id,
                                                             std::string_view name) const {
  const auto entry = id ? members_.find(*id) : members_.end();
  if (entry == members_.end()) return nullptr;
  Member* member = entry->second.get();
  return !member->has_ended && member->subscriber.MatchesName(name) ? member : nullptr;
}

GroupDispatcher::Member* GroupDispatcher::FindPlannedMember(ObjectId object,
                                                            std::string_view name) const {
  const auto plan = plans_.find(object);
  return plan == plans_.end() ? nullptr : FindEligibleMember(plan->second.member, name);
}

std::optional<PlanVersionRequest> GroupDispatcher::PreparePlan(
    const FindConsumersRequest& request) {
  if (request.object == ObjectId{} || FindPlannedMember(request.object, request.name) != nullptr ||
      patterns_.FindMatches(request.name).size() < 2) {
    return std::nullopt;
  }
  PlanVersionRequest plan{.shard = source_.GetAppliedMap().GetShard(group_),
                          .group = group_,
                          .name = request.name,
                          .object = request.object,
                          .size = request.size,
                          .producer = request.producer};
  if (const Entry* entry = FindEntry(request.name); entry && entry->second.target != nullptr) {
    if (IsKept(entry->second)) return std::nullopt;
    plan.owner = entry->second.target->subscriber.spec().id;
  }
  return plan;
}

std::optional<NodeId> GroupDispatcher::FindConsumer(const FindConsumersRequest& request,
                                                    std::optional<SubscriptionId> advised_member) {
  if (const Member* member = FindPlannedMember(request.object, request.name)) {
    return member->subscriber.node();
  }
  Member* member = FindEligibleMember(advised_member, request.name);
  Entry* entry = ActivateName(request.name, request.size, request.producer, member);
  if (entry == nullptr) return std::nullopt;
  Assignment& assignment = entry->second;
  if (member == nullptr) {
    member = IsKept(assignment) ? assignment.owner : assignment.target;
  } else if (assignment.owner != nullptr) {
    SetTarget(assignment, member, assignment.rate);
  }
  if (member == nullptr) return std::nullopt;
  if (request.object != ObjectId{}) {
    plans_[request.object] = {member->subscriber.spec().id, request.producer,
                              loop_.MakeDeadline(kPlanLifetime)};
    if (advised_member) member->subscriber.AnnouncePlan();
  }
  return member->subscriber.node();
}

void GroupDispatcher::OnVersionCommitted(const ObjectDescriptor& object, NodeId producer) {
  Member* const planned_member = FindPlannedMember(object.id, object.name);
  plans_.erase(object.id);
  Entry* entry = ActivateName(object.name, object.size, producer, planned_member);
  if (entry == nullptr) return;
  auto& [name, assignment] = *entry;
  const TimePoint now = loop_.GetTime();
  const Duration interval = now - std::exchange(assignment.last_use_time, now);
  if (std::exchange(assignment.has_rate_sample, true)) {
    SetTarget(assignment, assignment.target,
              UpdateNameRate(assignment.rate, object.size, interval));
  }
  SetUnacknowledged(assignment,
                    !failures_.HasParkedVersions() || IsDeliverable(name, InspectBacklog(name)));
  if (assignment.owner == nullptr) return;
  Member& member = planned_member != nullptr ? *planned_member : *assignment.target;
  if (!IsKept(assignment) && (&member != assignment.owner || !assignment.handovers.empty())) {
    const Version sent_version = assignment.owner->subscriber.GetPosition(name);
    AddHandover(*entry, std::max(source_.GetLatestVersion(name), sent_version + 1), member);
  }
  AdvanceHandovers(*entry);
}

bool GroupDispatcher::OnAcknowledged(std::string_view name, VersionRange range) {
  Entry* entry = FindEntry(name);
  if (entry == nullptr) return false;
  Assignment& assignment = entry->second;
  const std::optional<VersionEvent> event = InspectBacklog(name);
  SetUnacknowledged(assignment, IsDeliverable(name, event));
  assignment.move_count = 0;
  if (!event) assignment.kept_deadline = {};
  Member* const owner = assignment.owner;
  if (owner == nullptr) return false;
  owner->subscriber.ReportAcknowledgement(
      {entry->first, range.first, range.last,
       event ? event->version - 1 : source_.GetLatestVersion(name)});
  ReassignReturnedVersions(*entry);
  if (assignment.owner != assignment.target || !assignment.handovers.empty() || owner->has_ended) {
    AdvanceHandovers(*entry);
  }
  return owner->unacknowledged_names.size() <= kMaxInspectedNameCount;
}

void GroupDispatcher::OnBacklogChanged(std::string_view name) {
  const bool is_deliverable = IsDeliverable(name, InspectBacklog(name));
  Entry* entry = FindEntry(name);
  if (entry != nullptr) SetUnacknowledged(entry->second, is_deliverable);
  if (entry != nullptr && entry->second.owner != nullptr) {
    ReassignReturnedVersions(*entry);
    AdvanceHandovers(*entry);
  } else if (is_deliverable) {
    EnqueueUnassigned(name);
  }
}

std::optional<VersionEvent> GroupDispatcher::InspectBacklog(std::string_view name) {
  std::optional<VersionEvent> event = source_.FindNextEvent(name, group_, 0);
  has_returned_version_ |= event && event->is_returned;
  return event;
}

bool GroupDispatcher::IsDeliverable(std::string_view name,
                                    const std::optional<VersionEvent>& event) const {
  return event && !failures_.IsParked(group_, name, *event);
}

// A member never repeats a version, so one that it has skipped as lost needs another member.
void GroupDispatcher::ReassignReturnedVersions(Entry& entry) {
  const std::string& name = entry.first;
  const Member* owner = entry.second.owner;
  if (!has_returned_version_ || owner == nullptr) return;
  const std::optional<Version> version = owner->subscriber.FindMissedVersion(name);
  if (!version) return;
  Member* member = ChooseMember(
      name, [&](const Member& other) { return other.subscriber.GetPosition(name) < *version; });
  if (member != nullptr) AssignName(entry, member);
}

Version GroupDispatcher::RankSkippedBacklog(const Member& member, std::string_view name) const {
  const Version skipped_position = member.subscriber.GetSkippedPosition(name);
  if (skipped_position == 0) return 0;
  const std::optional<VersionEvent> event = source_.FindNextEvent(name, group_, 0);
  if (!event || event->version > skipped_position) return 0;
  const std::optional<VersionEvent> first_event = member.subscriber.FindFirstUnskippedEvent(name);
  return first_event ? first_event->version : std::numeric_limits<Version>::max();
}

void GroupDispatcher::ReplaceUnsuitableOwner(Entry& entry) {
  auto& [name, assignment] = entry;
  if (const Version owner_rank = RankSkippedBacklog(*assignment.owner, name); owner_rank > 0) {
    Member* member = ChooseMember(name);
    if (member != nullptr && RankSkippedBacklog(*member, name) < owner_rank) {
      SetTarget(assignment, member, assignment.rate);
      AddHandover(entry, assignment.owner->subscriber.GetPosition(name) + 1, *member);
    }
  }
  AdvanceHandovers(entry);
}

void GroupDispatcher::OnNameReleased(std::string_view name) {
  Entry* entry = FindEntry(name);
  if (entry == nullptr || entry->second.owner == nullptr) return;
  if (entry->second.owner->has_ended) ReleaseFromEndedOwner(*entry);
}

std::optional<NodeId> GroupDispatcher::OnNameChanged(const Subscriber& subscriber,
                                                     const NameChange& change) {
  Entry* entry = FindEntry(change.name);
  if (entry == nullptr || entry->second.owner == nullptr) return std::nullopt;
  auto& [name, assignment] = *entry;
  if (change.kind == NameChangeKind::kReplan) return ReplanVersion(*entry, subscriber, change);
  if (&assignment.owner->subscriber != &subscriber) return std::nullopt;
  if (change.kind == NameChangeKind::kReturn) {
    MoveReturnedEvents(*entry, change);
  } else if (change.kind == NameChangeKind::kKeep) {
    if (assignment.handovers.empty()) return std::nullopt;
    assignment.handovers.clear();
    assignment.kept_deadline = loop_.MakeDeadline(change.keep_time);
  } else if (Member* member = FindEligibleMember(change.member, name);
             member != nullptr && assignment.target == assignment.owner) {
    SetTarget(assignment, member, assignment.rate);
  }
  AdvanceHandovers(*entry);
  return std::nullopt;
}

// The version has not committed, or waits for another member's acknowledgements.
std::optional<NodeId> GroupDispatcher::ReplanVersion(Entry& entry, const Subscriber& subscriber,
                                                     const NameChange& change) {
  auto& [name, assignment] = entry;
  Member* const member = FindEligibleMember(change.member, name);
  if (member == nullptr || IsKept(assignment)) return std::nullopt;
  std::optional<NodeId> producer;
  if (const auto plan = plans_.find(change.object); plan != plans_.end()) {
    if (plan->second.member != subscriber.spec().id) return std::nullopt;
    plan->second.member = member->subscriber.spec().id;
    producer = plan->second.producer;
  }
  for (Handover& handover : assignment.handovers) {
    if (&handover.member->subscriber != &subscriber) continue;
    auto event = source_.FindNextEvent(name, group_, handover.first_version - 1);
    if (!event || !event->record || event->record->object.id != change.object) continue;
    handover.member = member;
    member->subscriber.AnnounceVersion(std::move(*event->record));
  }
  if (&assignment.target->subscriber == &subscriber) SetTarget(assignment, member, assignment.rate);
  member->subscriber.AnnouncePlan();
  AdvanceHandovers(entry);
  return producer;
}

void GroupDispatcher::MoveReturnedEvents(Entry& entry, const NameChange& change) {
  const std::string& name = entry.first;
  Assignment& assignment = entry.second;
  const std::optional<VersionEvent> event = source_.FindNextEvent(name, group_, change.position);
  const auto can_take_events = [&](const Member& member) {
    return &member != assignment.owner &&
           (!event || member.subscriber.GetPosition(name) < event->version);
  };
  Member* member = FindEligibleMember(change.member, name);
  if (!change.member) member = ChooseMember(name, can_take_events);
  if (!change.failures.empty()) assignment.move_count = 0;  // A client has received it since.
  if (assignment.move_count < UINT8_MAX) ++assignment.move_count;
  if (member == nullptr || !can_take_events(*member)) return;
  if (assignment.target == assignment.owner) SetTarget(assignment, member, assignment.rate);
  assignment.kept_deadline = {};
  if (!event) return;
  // The later versions stay with the members whose nodes already have them.
  std::vector<Handover> later_handovers = std::exchange(assignment.handovers, {});
  std::erase_if(later_handovers,
                [&](Handover next) { return next.first_version <= event->version; });
  AddHandover(entry, event->version, *member);
  assignment.handovers.insert(assignment.handovers.end(), later_handovers.begin(),
                              later_handovers.end());
}

void GroupDispatcher::AddHandover(Entry& entry, Version first_version, Member& member) {
  auto& [name, assignment] = entry;
  std::vector<Handover>& handovers = assignment.handovers;
  std::erase_if(handovers, [&](Handover next) { return next.first_version >= first_version; });
  if (&member != (handovers.empty() ? assignment.owner : handovers.back().member)) {
    handovers.push_back({first_version, &member});
  }
  if (handovers.empty() || !HasUnfinishedVersions(entry, first_version)) return;
  std::optional<VersionEvent> event = source_.FindNextEvent(name, group_, first_version - 1);
  if (event && event->record) member.subscriber.AnnounceVersion(std::move(*event->record));
}

bool GroupDispatcher::HasUnfinishedVersions(const Entry& entry, Version end_version) const {
  const std::string& name = entry.first;
  const Subscriber& owner = entry.second.owner->subscriber;
  std::optional<VersionEvent> event = owner.FindFirstUnskippedEvent(name);
  if (event && event->is_returned && owner.FindMissedVersion(name))
    event = owner.FindNextEvent(name);
  return IsDeliverable(name, event) && event->version < end_version;
}

void GroupDispatcher::AdvanceHandovers(Entry& entry) {
  Assignment& assignment = entry.second;
  if (assignment.owner == nullptr) return;
  if (assignment.owner->has_ended) return ReleaseFromEndedOwner(entry);
  std::vector<Handover>& handovers = assignment.handovers;
  std::erase_if(handovers, [](Handover next) { return next.member->has_ended; });
  if (assignment.target->has_ended) SetTarget(assignment, assignment.owner, assignment.rate);
  while (!handovers.empty() && (handovers.front().member == assignment.owner ||
                                !HasUnfinishedVersions(entry, handovers.front().first_version))) {
    Member* const successor = handovers.front().member;
    handovers.erase(handovers.begin());
    SetOwner(entry, successor);
  }
  if (handovers.empty() && assignment.owner != assignment.target &&
      !HasUnfinishedVersions(entry, std::numeric_limits<Version>::max())) {
    SetOwner(entry, assignment.target);
  }
  GrantEvents(entry);
}

void GroupDispatcher::ReleaseFromEndedOwner(Entry& entry) {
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

ByteRate GroupDispatcher::GetShardLoad(const Subscriber& subscriber) const {
  return members_.at(subscriber.spec().id)->shard_load;
}

uint64_t GroupDispatcher::GetNameCount(const Subscriber& subscriber) const {
  return members_.at(subscriber.spec().id)->name_count;
}

bool GroupDispatcher::HoldsUnacknowledged(const Subscriber& subscriber) const {
  return !members_.at(subscriber.spec().id)->unacknowledged_names.empty();
}

bool GroupDispatcher::CanInheritVersions(const Subscriber& subscriber) const {
  if (IsAssigningNames()) return true;
  if (members_.at(subscriber.spec().id)->withheld_name_count > 0) return true;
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

bool GroupDispatcher::CoversAnyPattern(const Subscriber& outer, const Subscriber& inner) const {
  const auto [entry, is_new] = covering_members_.try_emplace(inner.spec().id);
  if (is_new) {
    for (const std::string& pattern : inner.spec().patterns) {
      entry->second.merge(patterns_.FindMatches(GetPatternPrefix(pattern)));
    }
  }
  return entry->second.contains(outer.spec().id);
}

GroupDispatcher::Entry* GroupDispatcher::ActivateName(std::string_view name, uint64_t size,
                                                      NodeId producer, Member* preferred_member) {
  Entry* const existing = FindEntry(name);
  const bool is_new = existing == nullptr;
  if (is_new && patterns_.FindMatches(name).empty()) return nullptr;
  Entry& entry = is_new ? AddEntry(name, EstimateInitialNameRate(size)) : *existing;
  entry.second.producer = producer;
  // No member can claim a name that has never been published.
  if (!loop_.HasPassed(claim_deadline_) && source_.GetLatestVersion(name) > 0) {
    if (entry.second.owner == nullptr) EnqueueUnassigned(name);
  } else if (entry.second.owner == nullptr) {
    const bool is_suitable =
        preferred_member != nullptr && RankSkippedBacklog(*preferred_member, name) == 0;
    AssignName(entry, is_suitable ? preferred_member : ChooseMember(name));
  }
  return &entry;
}

GroupDispatcher::Member* GroupDispatcher::ChooseMember(
    std::string_view name, const std::function<bool(const Member&)>& filter) const {
  const uint64_t name_hash = HashText(name);
  Member* best_member = nullptr;
  std::tuple<Version, bool, double> best_key;
  auto entry = members_.begin();
  for (const SubscriptionId id : patterns_.FindMatches(name)) {
    if (entry->first != id) entry = members_.find(id);  // Usually all match, in the same order.
    Member& member = *(entry++)->second;
    if (member.has_ended || (filter && !filter(member))) continue;
    // A member that has resumed may be processing the backlog, which another would repeat.
    const std::tuple key(RankSkippedBacklog(member, name), !member.subscriber.HoldsVersion(name),
                         -ComputeRendezvousScore(name_hash, member.subscriber));
    if (best_member == nullptr || key < best_key) {
      best_member = &member;
      best_key = key;
    }
  }
  return best_member;
}

void GroupDispatcher::SetTarget(Assignment& assignment, Member* target, ByteRate rate) {
  if (assignment.target != nullptr) {
    assignment.target->shard_load -= assignment.rate;
    --assignment.target->name_count;
    assignment.target->subscriber.NotifyChange();
  }
  assignment.target = target;
  assignment.rate = rate;
  if (target != nullptr) {
    target->shard_load += rate;
    ++target->name_count;
    target->subscriber.NotifyChange();
  }
}

void GroupDispatcher::SetOwner(Entry& entry, Member* owner) {
  auto& [name, assignment] = entry;
  if (assignment.owner == owner) return;
  const bool is_unacknowledged = assignment.is_unacknowledged;
  SetUnacknowledged(assignment, false);
  SetWithheld(assignment, false);
  if (assignment.owner != nullptr) assignment.owner->subscriber.RevokeName(name);
  assignment.owner = owner;
  assignment.kept_deadline = {};
  SetUnacknowledged(assignment, is_unacknowledged);
}

void GroupDispatcher::SetUnacknowledged(Assignment& assignment, bool is_unacknowledged) {
  if (std::exchange(assignment.is_unacknowledged, is_unacknowledged) == is_unacknowledged) return;
  if (assignment.owner == nullptr) return;
  AssignmentList& names = assignment.owner->unacknowledged_names;
  if (is_unacknowledged) {
    names.push_back(assignment);
  } else {
    names.erase(names.iterator_to(assignment));
  }
}

void GroupDispatcher::SetWithheld(Assignment& assignment, bool is_withheld) {
  if (std::exchange(assignment.is_withheld, is_withheld) == is_withheld) return;
  size_t& name_count = assignment.owner->withheld_name_count;
  name_count = is_withheld ? name_count + 1 : name_count - 1;
  assignment.owner->subscriber.ReportWithholding(assignment.name, is_withheld);
}

void GroupDispatcher::GrantEvents(Entry& entry) {
  auto& [name, assignment] = entry;
  SetWithheld(assignment, !assignment.handovers.empty());
  if (assignment.owner == nullptr || !assignment.is_unacknowledged) return;
  Subscriber::Grant grant{assignment.rate, assignment.producer, assignment.move_count};
  if (assignment.is_withheld) grant.max_version = assignment.handovers.front().first_version - 1;
  assignment.owner->subscriber.GrantName(name, grant);
}

void GroupDispatcher::AssignName(Entry& entry, Member* member) {
  entry.second.handovers.clear();
  SetTarget(entry.second, member, entry.second.rate);
  SetOwner(entry, member);
  GrantEvents(entry);
}

void GroupDispatcher::EnqueueUnassigned(std::string_view name) {
  unassigned_names_.emplace_back(name);
  ScheduleAssignment();
}

void GroupDispatcher::ScheduleAssignment() {
  if (assigner_.GetTaskCount() == 0) assigner_.Spawn(AssignQueuedNames());
}

Task<> GroupDispatcher::AssignQueuedNames() {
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

void GroupDispatcher::AssignQueuedName(const std::string& name) {
  ByteRate initial_rate = 0;
  if (!assignments_.contains(name)) {
    const std::optional<VersionEvent> event = source_.FindNextEvent(name, group_, 0);
    if (!event) return;
    const auto latest = source_.FindNextEvent(name, {}, source_.GetLatestVersion(name) - 1);
    initial_rate =
        EstimateInitialNameRate(latest && latest->record ? latest->record->object.size : 0);
  }
  Entry& entry = AddEntry(name, initial_rate);
  if (entry.second.owner != nullptr) {
    ReassignReturnedVersions(entry);
    ReplaceUnsuitableOwner(entry);
    return;
  }
  // The next put of a finished name may ask the assigner, which chooses better than a hash.
  Member* member = entry.second.is_unacknowledged ? ChooseMember(name) : nullptr;
  if (member != nullptr) {
    AssignName(entry, member);
    ReassignReturnedVersions(entry);
  } else {
    assignments_.erase(name);
  }
}

Task<> GroupDispatcher::ExpireIdleNames() {
  const std::function<bool(Entry&)> keep_if_active = [this](Entry& entry) {
    const bool is_active = entry.second.is_unacknowledged ||
                           !loop_.HasPassed(entry.second.last_use_time + kIdleTimeout);
    if (!is_active) AssignName(entry, nullptr);
    return is_active;
  };
  while (!assignments_.empty() || !plans_.empty()) {
    co_await Sleep(loop_, kIdleTimeout);
    std::erase_if(plans_, [this](const auto& plan) { return loop_.HasPassed(plan.second.expiry); });
    co_await ScanEntries(keep_if_active);
  }
}

}  // namespace rostrum
