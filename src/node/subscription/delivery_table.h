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

// The events that a group member *holds*, that is, has received and not acknowledged, and what they
// show about its speed. The shards report each acknowledgement of a held event, whoever has made
// it.
//
// An event is *detached* if its name has gone to another member, or has not come back since the
// client changed its node. The shards do not report its acknowledgement, and it counts only towards
// `max_in_flight`.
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
  // Makes ForgetName keep the name's events as detached ones, instead of erasing them.
  void TrackDetachedEvents() { tracks_detached_events_ = true; }

  void RecordDelivery(const ShardEvent& event, bool is_first_of_poll);
  // Adds an event that the client received through another registration, unless it is known.
  void RestoreDelivery(const ShardEvent& event);
  void RecordAcknowledgements(const std::vector<AckNotice>& notices);
  // Removes the name's events from `version`. Returns them as if that one had failed.
  std::vector<FailedDelivery> TakeBackDeliveries(const std::string& name, Version version);
  // The name has gone to another member.
  void ForgetName(const std::string& name);
  // A member is busy while it holds an event, or `has_other_work`.
  void UpdateBusyTime(bool has_other_work);
  void DiscardBusyTime() { meter_.DiscardPendingTime(loop_.GetTime()); }

  void AddDetachedEvent(const InFlightEvent& event);
  void RemoveDetachedEvent(const InFlightEvent& event);
  // Removes those that were delivered at least `min_age` ago.
  void ExpireDetachedEvents(Duration min_age);
  // Returns up to `max_count`. Successive calls continue with others.
  std::vector<InFlightEvent> ListNextDetachedEvents(size_t max_count);
  // Returns up to kMaxListedInFlightCount held and detached events.
  std::vector<InFlightEvent> ListInFlightEvents() const;

  size_t held_count() const { return deliveries_.size(); }
  size_t detached_count() const { return detached_events_.size(); }
  size_t in_flight_count() const { return held_count() + detached_count(); }
  bool IsHeld(const std::string& name) const { return FindFirstDelivery(name) != nullptr; }
  // False if the member has since received the version again, after `delivery_count`.
  bool IsInFlight(const std::string& name, Version version, uint32_t delivery_count) const;
  uint64_t delivery_count() const { return sequence_; }
  std::optional<HeldEvent> FindOldestEvent() const;
  // Returns a name of which the member holds several events, the first for `min_age`.
  std::optional<HeldEvent> FindLaggingName(Duration min_age) const;

  void SetReturnedEventCount(uint64_t count) { certain_sequence_ = count; }
  // Returns the first held events that the client's polls are known to have returned.
  std::vector<FailedDelivery> ListCertainDeliveries() const;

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
    uint64_t sequence = 0;
    uint32_t delivery_count = 0;
    bool is_restored = false;
    bool is_lost = false;
    Epoch epoch{};
  };
  using DeliveryMap = std::map<Key, Delivery>;

  static InFlightEvent MakeInFlightEvent(const DeliveryMap::value_type& entry);
  const Delivery* FindFirstDelivery(const std::string& name) const;
  void AddDelivery(const ShardEvent& event, uint64_t sequence, bool is_restored);
  DeliveryMap::iterator EraseDelivery(DeliveryMap::iterator delivery);
  // Returns the number of events within `range` that it has removed.
  size_t CompleteDeliveries(const std::string& name, VersionRange range);
  // Returns the usual time from a delivery to its acknowledgement.
  Duration GetUsualHoldTime() const;

  EventLoop& loop_;
  const GroupTunables& tunables_;
  bool tracks_all_deliveries_ = false;
  bool tracks_detached_events_ = false;
  DeliveryMap deliveries_;
  DeliveryMap detached_events_;
  Key next_detached_key_;
  std::multimap<uint64_t, DeliveryMap::iterator> deliveries_by_sequence_;
  uint64_t sequence_ = 0;          // Counts the deliveries.
  uint64_t certain_sequence_ = 0;  // The later ones may still be in the client's buffer.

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
