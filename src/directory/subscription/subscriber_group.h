#pragma once

#include <algorithm>
#include <boost/container/flat_map.hpp>
#include <boost/intrusive/list.hpp>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/task.h"
#include "directory/subscription/pattern_index.h"
#include "directory/subscription/subscriber.h"

namespace rostrum {

// Assigns one shard's active names to the responsive members of one group.
//
// There is no central assigner. Each member reports its load from the other shards, and each shard
// moves its own names, after a random delay, while that makes the total loads more even. See
// journal/group-assignment.md.
//
// No step takes time in proportion to the number of names (I13).
class SubscriberGroup {
 public:
  // Until `claim_deadline`, names go only to the members that claim them.
  SubscriberGroup(EventLoop& loop, const EventSource& source, GroupId shard, std::string group,
                  TimePoint claim_deadline);
  SubscriberGroup(const SubscriberGroup&) = delete;
  SubscriberGroup& operator=(const SubscriberGroup&) = delete;
  ~SubscriberGroup();

  void AddMember(Subscriber& subscriber);
  // Returns a name to the member that had it under the previous leader, unless another member has
  // been sent its events since. Requires HasMember(subscriber).
  void ClaimName(Subscriber& subscriber, std::string_view name, ByteRate rate);
  // Moves the claim deadline to `period` from now, unless it has passed.
  void ExtendClaimPeriod(Duration period);
  void RestartClaimPeriod(Duration period);
  // The member's names move without waiting for its acknowledgements. If `subscriber` stays
  // registered, the caller revokes them.
  void RemoveMember(Subscriber& subscriber);
  bool HasMember(const Subscriber& subscriber) const;
  bool IsEmpty() const { return members_.empty(); }

  void OnVersionCommitted(std::string_view name, uint64_t size, NodeId producer);
  // Returns false if the acknowledgement cannot have ended a member's subscription.
  bool OnAcknowledged(std::string_view name);
  void OnVersionReturned(std::string_view name);
  // A member's node has discarded its queued events of `name`.
  void OnNameReleased(std::string_view name);
  // It has kept them, because its client has received the versions up to `position`.
  void OnReleaseRefused(const Subscriber& subscriber, std::string_view name, Version position);
  // The member keeps each name only until what its client has received is acknowledged.
  void OnMemberEnded(const Subscriber& subscriber);
  // Checks the assignment of every name that `subscriber` matches.
  void RescanNames(const Subscriber& subscriber);
  void ScheduleRebalancing();
  void NotifyMembers();

  // Returns the node that will read the next version of `name`, assigning the name if necessary.
  std::optional<NodeId> FindConsumer(std::string_view name, uint64_t size, NodeId producer);

  // These require HasMember(subscriber).
  ByteRate GetShardLoad(const Subscriber& subscriber) const;
  bool HoldsUnacknowledged(const Subscriber& subscriber) const;
  // True if a version that is unassigned, or assigned to another member, could come to
  // `subscriber`.
  bool CanInheritVersions(const Subscriber& subscriber) const;

 private:
  struct Member;

  // A handover that the owner has refused because it held unacknowledged versions.
  struct RefusedHandover {
    // A refusal counts only if the versions that caused the previous one are acknowledged.
    int refusal_count = 0;
    Version held_position = 0;
    TimePoint refusal_time;
    Duration max_ack_delay{};  // The longest time between two refusals.
    bool is_paused = false;    // The owner receives no further version.
    uint64_t poll_count = 0;   // The owner's, at the last check.
    TimePoint last_poll_time;  // When that count last rose.
    TimePoint pause_deadline;
  };

  struct Assignment {
    bool IsPaused() const { return refused_handover && refused_handover->is_paused; }

    Member* owner = nullptr;   // Receives the name's events.
    Member* target = nullptr;  // Becomes the owner once it would not repeat the owner's work.
    std::unique_ptr<RefusedHandover> refused_handover;
    ByteRate rate = 0;
    std::optional<DomainId> producer_domain;
    TimePoint last_use_time;
    bool has_rate_sample = false;  // `last_use_time` is the time of a commit.
    bool is_unacknowledged = false;
    std::string_view name;
    boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::normal_link>>
        hook;
  };
  using AssignmentList = boost::intrusive::list<
      Assignment,
      boost::intrusive::member_hook<Assignment, decltype(Assignment::hook), &Assignment::hook>>;

  struct Member {
    ByteRate GetLoad() const { return shard_load + subscriber.last_request().other_shards_load; }

    Subscriber& subscriber;  // Invalid once `has_left`.
    std::optional<DomainId> domain;
    ByteRate shard_load = 0;                // Over the names whose `target` it is.
    AssignmentList unacknowledged_names{};  // Among the names whose `owner` it is.
    size_t paused_name_count = 0;           // Likewise.
    bool has_left = false;
    bool has_ended = false;
  };

  using AssignmentMap = std::map<std::string, Assignment, std::less<>>;
  using Entry = AssignmentMap::value_type;

  std::optional<DomainId> FindDomain(NodeId node) const;
  // True if the patterns of `outer` match the name or prefix of a pattern of `inner`.
  bool CoversAnyPattern(const Subscriber& outer, const Subscriber& inner) const;
  // Returns true if `name` has an unacknowledged version. Updates `has_returned_version_`.
  bool InspectBacklog(std::string_view name);
  void ReassignReturnedVersions(Entry& entry);
  // Returns 0 unless `member` has started after an unacknowledged version of `name`. The more of
  // them it has skipped, the higher is the result.
  Version RankSkippedBacklog(const Member& member, std::string_view name) const;
  // Replaces a target that has ended or that skips the backlog, if another member can take over.
  void ReplaceUnsuitableTarget(Entry& entry);
  // Lets the owner receive the new events of the name, unless it has to hand the name over first.
  void GrantNewEvents(Entry& entry);
  // An entry may refer to members that have left, until it passes through DetachFormerMembers. So
  // every access uses one of FindEntry, AddEntry and ScanEntries.
  Entry* FindEntry(std::string_view name);
  // Yields between its steps. `visit` returns false to erase the entry.
  Task<> ScanEntries(const std::function<bool(Entry&)>& visit);
  void DetachFormerMembers(Entry& entry);
  Task<> ReleaseFormerMembers();
  // Returns the assigned entry of a name that is being published, or null if no member matches it.
  Entry* ActivateName(std::string_view name, uint64_t size, NodeId producer);
  Entry& AddEntry(std::string_view name, ByteRate rate);

  // Returns null if no member that still takes events matches the name.
  Member* ChooseMember(const Entry& entry) const;
  // The cost of ChooseMember, as a number of visited names.
  size_t GetChoiceCost() const { return 1 + members_.size() / 32; }
  void SetTarget(Assignment& assignment, Member* target, ByteRate rate);
  static void SetOwner(Entry& entry, Member* owner);
  static void SetUnacknowledged(Assignment& assignment, bool is_unacknowledged);
  void AssignName(Entry& entry, Member* member);
  void TryHandover(Entry& entry, bool may_request_release);
  // Returns true if the name was paused.
  static bool ResetRefusedHandover(Assignment& assignment);
  void ReleaseFromEndedOwner(Entry& entry);
  Task<> MonitorPausedNames();
  void EndPauseIfDue(Entry& entry);

  bool HasUnassignedNames() const {
    return !unassigned_names_.empty() || !existing_names_.IsFinished();
  }
  void EnqueueUnassigned(std::string_view name);
  void ScheduleAssignment();
  Task<> AssignQueuedNames();
  void AssignQueuedName(const std::string& name);
  void RestartRebalancing();
  Task<> RebalanceNames();
  std::ranges::minmax_result<ByteRate> GetLoadRange() const;
  Task<std::vector<std::string>> SampleMovableNames();
  // Takes one step's names from the end of `names`. Returns true if one of them has moved.
  bool MoveNames(std::vector<std::string>& names);
  Task<> ExpireIdleNames();

  EventLoop& loop_;
  const EventSource& source_;
  GroupId shard_;
  std::string group_;
  TimePoint claim_deadline_;
  boost::container::flat_map<SubscriptionId, std::unique_ptr<Member>> members_;
  std::deque<std::unique_ptr<Member>> former_members_;  // Entries may still refer to them.
  PatternIndex patterns_;
  mutable std::map<SubscriptionId, PatternIndex::Matches>
      covering_members_;                // Caches CoversAnyPattern.
  bool has_returned_version_ = false;   // Now or earlier.
  bool has_unsuitable_member_ = false;  // One has ended or started at the latest, now or earlier.
  AssignmentMap assignments_;
  NameScanner existing_names_;  // Feeds `unassigned_names_`.
  std::deque<std::string> unassigned_names_;
  bool has_load_changed_ = false;
  bool has_paused_name_ = false;
  int backoff_exponent_ = 0;
  TaskGroup releaser_;
  TaskGroup assigner_;
  TaskGroup rebalancer_;
  TaskGroup expirer_;
  TaskGroup pause_monitor_;
};

}  // namespace rostrum
