#pragma once

#include <array>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/event_loop.h"
#include "directory/subscription/completion_meter.h"
#include "directory/subscription/group_tunables.h"
#include "protocol/group_messages.h"
#include "protocol/version_set.h"

namespace rostrum {

// The node's copy of a group member's HeldEventTable: the events that the client has received and
// the group has not acknowledged, and what they show about the member's speed. Each event that
// leaves it is listed for the next poll reply.
//
// The shards report each acknowledgement of a *held* event, whoever has made it. An event is
// instead *detached* if its name has gone to another member, or has not come back since the client
// changed its node. The DeliveryMonitor asks about those, and they do not count as work.
class DeliveryTable {
 public:
  struct HeldEvent {
    std::string name;
    Version version = 0;
    TimePoint delivery_time;
  };

  DeliveryTable(EventLoop& loop, const GroupTunables& tunables)
      : loop_(loop), tunables_(tunables), meter_(tunables.averaging_time) {}

  // Removes the limit on the number of held events, beyond which the table forgets the oldest.
  void TrackAllDeliveries() { tracks_all_deliveries_ = true; }
  void set_ack_timeout(Duration ack_timeout) { ack_timeout_ = ack_timeout; }

  DeliveryId RecordDelivery(const ShardEvent& event, RecoveryGeneration generation,
                            bool is_first_of_poll);
  // These two take the table of a resumption. Its events start as detached ones.
  void RestoreReport(const DeliveryReport& report);
  void RestoreDelivery(const InFlightEvent& event);
  void RestoreUntrackedVersions(const UntrackedVersions& versions);
  // Adds one of DeliveryReport::restored_events, unless its version has been delivered again.
  void RestoreUntrackedDelivery(const InFlightEvent& event);
  void RecordReturnedEvents(const DeliveryReport& report);

  // These withdraw events as finished.
  void RecordAcknowledgements(const std::vector<AckNotice>& notices);
  void FinishDelivery(DeliveryId id);
  void FinishName(const std::string& name);
  // Withdraws the name's events from `version` for a repeat. Returns those that count as failed.
  std::vector<FailedDelivery> TakeBackDeliveries(const std::string& name, Version version);
  WithdrawnEvents TakeWithdrawnEvents() { return std::exchange(withdrawn_, {}); }

  // The name has gone to another member, or has come back.
  void DetachName(const std::string& name);
  void AttachName(const std::string& name);
  // The notices of these events' acknowledgements may have been missed.
  void MarkUnverified(const std::string& name);
  void MarkUnverified(DeliveryId id) { unverified_ids_.push_back(id); }
  std::vector<DeliveryId> TakeUnverifiedIds() { return std::exchange(unverified_ids_, {}); }
  // A member is busy while it holds an event, or `has_other_work`.
  void UpdateBusyTime(bool has_other_work);
  void DiscardBusyTime() { meter_.DiscardPendingTime(loop_.GetTime()); }

  // Marks an event that is to be taken back. Returns false if it is unknown or already marked.
  bool BeginRelease(DeliveryId id, bool may_park);
  // True if taking the event back could repeat a later one that a poll has returned.
  bool MayHaveReturnedSuccessor(DeliveryId id) const;
  // True if the event has been returned, and an earlier one of its name is about to be taken back.
  bool HasReleasingPredecessor(DeliveryId id) const;
  // Returns the first time at which an event reaches its `ack_timeout`, or kNoDeadline.
  TimePoint GetNextExpiry() const {
    return expiries_.empty() ? kNoDeadline : expiries_.begin()->first;
  }
  // Returns that event, and whether its expiry can park it.
  std::pair<DeliveryId, bool> TakeNextExpiry();
  // If the event is detached, it stops counting in `in_flight_count`.
  void ExemptFromLimit(DeliveryId id);
  // The same for one of DeliveryReport::exempt_ids, detached or not.
  void ExemptPermanently(DeliveryId id);
  // Returns up to `max_count`. Successive calls continue with others.
  std::vector<DeliveryId> ListNextDetachedIds(size_t max_count);
  // Returns the parts of `range` that no event of `name` from `generation` covers, and that follow
  // its untracked ones.
  std::vector<VersionRange> ListGaps(const std::string& name, VersionRange range,
                                     RecoveryGeneration generation) const;

  size_t held_count() const { return held_ids_.size(); }
  size_t detached_count() const { return detached_ids_.size(); }
  size_t in_flight_count() const { return deliveries_.size() - exempt_count_; }
  bool IsHeld(const std::string& name) const;
  bool HasDeliveries(const std::string& name) const { return FindFirstDelivery(name) != nullptr; }
  bool HasDelivery(DeliveryId id) const { return FindDelivery(id).has_value(); }
  // Requires HasDelivery(id).
  InFlightEvent GetEvent(DeliveryId id) const;
  // True if the client has an event in its buffer, or one is about to be taken back.
  bool HasPendingEvents() const;
  // True if an event of kind kData counts in `in_flight_count`.
  bool HasDataInFlight() const;
  // Returns a name of which the member holds several events, the first for `min_age`.
  std::optional<HeldEvent> FindLaggingName(Duration min_age) const;

  // The client has reported for the last time. If it `will_resume`, it keeps its events.
  void RecordFinalReport(bool will_resume);
  // Returns the first events that fail if the member ends now.
  std::vector<FailedDelivery> ListFailuresAtEnd() const;

  // A handover of a withheld name waits for this member's acknowledgements.
  void SetWithheld(const std::string& name, bool is_withheld);
  void ForgetWithheldNames(const std::function<bool(const std::string&)>& filter);
  bool HasWithheldNames() const { return !withheld_times_.empty(); }
  bool IsWithheld(const std::string& name) const { return withheld_times_.contains(name); }
  // Returns the withheld names that a member which polls now seems unable to finish without their
  // next versions. It keeps them, but none that it has held for less than `min_hold_time`.
  std::vector<std::string> TakeOverdueNames(Duration min_hold_time);
  // Returns for how long no further handover of a name that it keeps should be tried.
  Duration GetKeepTime() const;
  // False for a while after the member has kept a name, since another handover would time out.
  bool CanHandOverHeldNames() const { return loop_.HasPassed(handover_resume_time_); }

  // Sets the fields that concern held events.
  void DescribeState(MemberState& state) const;

 private:
  using Key = std::pair<std::string, Version>;
  struct Delivery {
    Version last_version = 0;
    TimePoint time;
    DeliveryId id = 0;
    Epoch epoch{};
    uint32_t delivery_count = 0;
    bool was_skipped = false;
    RecoveryGeneration generation{};
    EventKind kind = EventKind::kData;
    bool is_detached = false;
    bool is_exempt = false;
    bool is_permanently_exempt = false;
    bool was_overdue = false;  // At its restoration, so an earlier node may have parked it.
    bool is_releasing = false;
    bool may_park = false;  // Of its release.
    TimePoint expiry = kNoDeadline;
  };
  using DeliveryMap = std::map<Key, Delivery>;
  using IdMap = std::map<DeliveryId, DeliveryMap::iterator>;

  static FailedDelivery MakeFailure(const DeliveryMap::value_type& entry, bool may_park);
  std::optional<DeliveryMap::iterator> FindDelivery(DeliveryId id) const;
  const Delivery* FindFirstDelivery(const std::string& name) const;
  IdMap& GetIds(const Delivery& delivery) {
    return delivery.is_detached ? detached_ids_ : held_ids_;
  }
  bool IsInClientBuffer(DeliveryId id) const;
  bool IsReturned(DeliveryId id) const { return id <= reported_id_ && !IsInClientBuffer(id); }
  // `start_time` is kNoDeadline to stop the event's `ack_timeout`.
  void SetTimer(Delivery& delivery, TimePoint start_time);
  void SetDetached(const std::string& name, bool is_detached);
  Delivery& AddDelivery(Key key, Delivery delivery);
  void UntrackOldestDelivery();
  DeliveryMap::iterator WithdrawDelivery(DeliveryMap::iterator delivery,
                                         std::vector<DeliveryId>& withdrawn_ids);
  // Returns the number of events within `range` that it has removed.
  size_t CompleteDeliveries(const std::string& name, VersionRange range);
  // Returns the usual time from a delivery to its acknowledgement.
  Duration GetUsualHoldTime() const;

  EventLoop& loop_;
  const GroupTunables& tunables_;
  bool tracks_all_deliveries_ = false;
  Duration ack_timeout_{};  // 0 is no limit.
  DeliveryMap deliveries_;
  IdMap held_ids_;
  IdMap detached_ids_;
  std::set<std::pair<TimePoint, DeliveryId>> expiries_;
  WithdrawnEvents withdrawn_;
  UntrackedVersions untracked_versions_;  // Only of recovered shards.
  std::vector<DeliveryId> unverified_ids_;
  size_t exempt_count_ = 0;
  size_t releasing_count_ = 0;
  DeliveryId last_id_ = 0;
  DeliveryId last_checked_id_ = 0;  // Of ListNextDetachedIds.
  DeliveryId last_untracked_id_ = 0;

  // These three are from the client's latest report.
  uint64_t report_sequence_ = 0;
  DeliveryId reported_id_ = 0;
  std::vector<DeliveryId> unreturned_ids_;
  // The first of the last poll reply. A client that ends without a report has probably returned it.
  DeliveryId presumed_id_ = 0;
  bool will_resume_ = false;

  CompletionMeter meter_;
  uint64_t completed_count_ = 0;
  std::array<Duration, 7> hold_times_{};     // Of the last completed events.
  std::array<Duration, 7> service_times_{};  // Of the last completions.
  uint64_t service_sample_count_ = 0;
  Duration min_hold_time_{};
  TimePoint acknowledgement_time_ = loop_.GetTime();

  std::map<std::string, TimePoint> withheld_times_;
  std::set<std::string> kept_names_;  // Until they are fully acknowledged.
  TimePoint first_kept_time_;
  TimePoint handover_resume_time_;
  TimePoint kept_expiry_;
};

}  // namespace rostrum
