#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>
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
#include "protocol/group_messages.h"

namespace rostrum {

// Decides which responsive member of one group receives each version of one shard's names.
//
// It does not balance. It follows the plans of the GroupAssigner and the moves that members' nodes
// pass on, and assigns every other name by weighted rendezvous hashing. One member at a time has a
// name, and the next one starts once the earlier versions are acknowledged (P3).
//
// No step takes time in proportion to the number of names (I13).
class GroupDispatcher {
 public:
  // Until `claim_deadline`, names go only to the members that claim them.
  GroupDispatcher(EventLoop& loop, const EventSource& source, const FailedDeliveries& failures,
                  std::string group, TimePoint claim_deadline);
  GroupDispatcher(const GroupDispatcher&) = delete;
  GroupDispatcher& operator=(const GroupDispatcher&) = delete;
  ~GroupDispatcher();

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
  // True if a member other than `subscriber` has been sent events of `name`, and still has the
  // name.
  bool IsClaimedByAnother(const Subscriber& subscriber, std::string_view name);
  bool IsEmpty() const { return members_.empty(); }
  // The members are notified when this becomes false.
  bool IsAssigningNames() const { return HasUnassignedNames() || !former_members_.empty(); }

  void OnVersionCommitted(const ObjectDescriptor& object, NodeId producer);
  // Returns false if the acknowledgement cannot have ended a member's subscription.
  bool OnAcknowledged(std::string_view name, VersionRange range);
  // A version of `name` has returned, or has been parked or released.
  void OnBacklogChanged(std::string_view name);
  // A member's node has discarded its queued events of `name`.
  void OnNameReleased(std::string_view name);
  // Returns the producer of a put whose consumer has changed.
  std::optional<NodeId> OnNameChanged(const Subscriber& subscriber, const NameChange& change);
  // The member keeps each name only until what its client has received is acknowledged.
  void OnMemberEnded(const Subscriber& subscriber);
  // Checks the assignment of every name that `subscriber` matches.
  void RescanNames(const Subscriber& subscriber);
  void NotifyMembers();

  // Returns the question for the assigner, unless the put has a plan or there is no choice.
  std::optional<PlanVersionRequest> PreparePlan(const FindConsumersRequest& request);
  // Returns the node that will read the put of `request`, assigning its name if necessary. If the
  // request has an object, this plans it: for `advised_member`, if that can take it.
  std::optional<NodeId> FindConsumer(const FindConsumersRequest& request,
                                     std::optional<SubscriptionId> advised_member);

  // These require HasMember(subscriber).
  ByteRate GetShardLoad(const Subscriber& subscriber) const;
  uint64_t GetNameCount(const Subscriber& subscriber) const;
  bool HoldsUnacknowledged(const Subscriber& subscriber) const;
  // True if a version that is unassigned, or assigned to another member, could come to
  // `subscriber`.
  bool CanInheritVersions(const Subscriber& subscriber) const;

 private:
  struct Member;

  // `member` takes the name over at `first_version`.
  struct Handover {
    Version first_version = 0;
    Member* member = nullptr;
  };

  struct Assignment {
    Member* owner = nullptr;          // Receives the name's events, up to the first handover.
    std::vector<Handover> handovers;  // In version order. Their versions have committed.
    Member* target = nullptr;         // Receives the versions that commit without a plan.
    ByteRate rate = 0;
    NodeId producer{};
    TimePoint last_use_time;
    TimePoint kept_deadline;       // Until then, new versions go to the owner, which needs them.
    uint8_t move_count = 0;        // Of its queued versions, since its last acknowledgement.
    bool has_rate_sample = false;  // `last_use_time` is the time of a commit.
    bool is_unacknowledged = false;
    bool is_withheld = false;  // The owner has been told that a handover waits for it.
    std::string_view name;
    boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::normal_link>>
        hook;
  };
  using AssignmentList = boost::intrusive::list<
      Assignment,
      boost::intrusive::member_hook<Assignment, decltype(Assignment::hook), &Assignment::hook>>;

  struct Member {
    Subscriber& subscriber;                 // Invalid once `has_left`.
    ByteRate shard_load = 0;                // Over the names whose `target` it is.
    uint64_t name_count = 0;                // Likewise.
    AssignmentList unacknowledged_names{};  // Among the names whose `owner` it is.
    size_t withheld_name_count = 0;         // Likewise.
    bool has_left = false;
    bool has_ended = false;
  };

  struct Plan {
    SubscriptionId member{};  // It may leave and return meanwhile, as after a false suspicion.
    NodeId producer{};
    TimePoint expiry;
  };

  using AssignmentMap = std::map<std::string, Assignment, std::less<>>;
  using Entry = AssignmentMap::value_type;

  // Returns null unless `id` is a member that still takes events and matches `name`.
  Member* FindEligibleMember(std::optional<SubscriptionId> id, std::string_view name) const;
  Member* FindPlannedMember(ObjectId object, std::string_view name) const;
  // True if the patterns of `outer` match the name or prefix of a pattern of `inner`.
  bool CoversAnyPattern(const Subscriber& outer, const Subscriber& inner) const;
  // Returns the group's first unacknowledged event, and updates `has_returned_version_`.
  std::optional<VersionEvent> InspectBacklog(std::string_view name);
  bool IsDeliverable(std::string_view name, const std::optional<VersionEvent>& event) const;
  void ReassignReturnedVersions(Entry& entry);
  // Returns 0 unless `member` has started after an unacknowledged version of `name`. The more of
  // them it has skipped, the higher is the result.
  Version RankSkippedBacklog(const Member& member, std::string_view name) const;
  // Replaces an owner that skips the backlog, if another member can take over.
  void ReplaceUnsuitableOwner(Entry& entry);

  // An entry may refer to members that have left, until it passes through DetachFormerMembers. So
  // every access uses one of FindEntry, AddEntry and ScanEntries.
  Entry* FindEntry(std::string_view name);
  Entry& AddEntry(std::string_view name, ByteRate rate);
  // Yields between its steps. `visit` returns false to erase the entry.
  Task<> ScanEntries(const std::function<bool(Entry&)>& visit);
  void DetachFormerMembers(Entry& entry);
  Task<> ReleaseFormerMembers();
  Task<> RehashUnsentNames();
  // Returns the entry of a name that is being published, or null if no member matches it. A name
  // without an owner goes to `preferred_member`, unless that is null.
  Entry* ActivateName(std::string_view name, uint64_t size, NodeId producer,
                      Member* preferred_member);

  // Returns null if no member that still takes events matches `name` and passes `filter`.
  Member* ChooseMember(std::string_view name,
                       const std::function<bool(const Member&)>& filter = {}) const;
  // The cost of ChooseMember, as a number of visited names.
  size_t GetChoiceCost() const { return 1 + members_.size() / 32; }
  static void SetTarget(Assignment& assignment, Member* target, ByteRate rate);
  static void SetOwner(Entry& entry, Member* owner);
  static void SetUnacknowledged(Assignment& assignment, bool is_unacknowledged);
  static void SetWithheld(Assignment& assignment, bool is_withheld);
  // Lets the owner receive the events that precede the first handover.
  static void GrantEvents(Entry& entry);
  // Gives all unacknowledged versions to `member` at once.
  static void AssignName(Entry& entry, Member* member);

  bool IsKept(const Assignment& assignment) const {
    return !loop_.HasPassed(assignment.kept_deadline);
  }
  // Gives the versions from `first_version` to `member`, which starts to fetch the first one.
  void AddHandover(Entry& entry, Version first_version, Member& member);
  std::optional<NodeId> ReplanVersion(Entry& entry, const Subscriber& subscriber,
                                      const NameChange& change);
  void MoveReturnedEvents(Entry& entry, const NameChange& change);
  // True if the owner may still receive or acknowledge a version below `end_version`.
  bool HasUnfinishedVersions(const Entry& entry, Version end_version) const;
  // Completes the handovers that are due, and grants the owner its events.
  void AdvanceHandovers(Entry& entry);
  void ReleaseFromEndedOwner(Entry& entry);

  bool HasUnassignedNames() const {
    return !unassigned_names_.empty() || !existing_names_.IsFinished();
  }
  void EnqueueUnassigned(std::string_view name);
  void ScheduleAssignment();
  Task<> AssignQueuedNames();
  void AssignQueuedName(const std::string& name);
  Task<> ExpireIdleNames();

  EventLoop& loop_;
  const EventSource& source_;
  const FailedDeliveries& failures_;
  std::string group_;
  TimePoint claim_deadline_;
  boost::container::flat_map<SubscriptionId, std::unique_ptr<Member>> members_;
  std::deque<std::unique_ptr<Member>> former_members_;  // Entries may still refer to them.
  boost::container::flat_set<SubscriptionId>
      new_members_;  // RehashUnsentNames has yet to cover them.
  PatternIndex patterns_;
  mutable std::map<SubscriptionId, PatternIndex::Matches>
      covering_members_;                // Caches CoversAnyPattern.
  bool has_returned_version_ = false;   // Now or earlier.
  bool has_unsuitable_member_ = false;  // One has ended or started at the latest, now or earlier.
  AssignmentMap assignments_;
  std::map<ObjectId, Plan> plans_;
  NameScanner existing_names_;  // Feeds `unassigned_names_`.
  std::deque<std::string> unassigned_names_;
  TaskGroup releaser_;
  TaskGroup rehasher_;
  TaskGroup assigner_;
  TaskGroup expirer_;
};

}  // namespace rostrum
