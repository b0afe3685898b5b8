#pragma once

#include <algorithm>
#include <cmath>
#include <optional>
#include <string>

#include "directory/subscription/group_tunables.h"
#include "directory/subscription/receive_link.h"
#include "protocol/group_messages.h"

namespace rostrum {

// The speeds of a typical member, which stand in for those that are unknown. 0 is unknown.
struct MemberSpeeds {
  // Returns the factor by which a transfer's time can differ from its estimate without meaning that
  // the member's link is different. Overloaded links cause some noise themselves, and tolerating
  // that would keep them overloaded. See journal/group-assigner.md.
  double GetNoiseFactor() const {
    constexpr double kMinNoise = 0.2;
    constexpr double kMaxFactor = 2;
    return std::clamp(std::exp(5 * (receive_noise - kMinNoise)), 1.0, kMaxFactor);
  }

  double service_seconds = 0;
  double seconds_per_byte = 0;
  double hold_seconds = 0;  // See MemberState::min_hold_time.
  // The mean of |ln(sample / estimate)| of the receive rate. Paths and other tenants cause it.
  double receive_noise = 0;
};

// When a member will be done with its work. All times are in seconds from now.
struct MemberForecast {
  // Returns when it would finish `version_count` further versions that still have to receive
  // `byte_count` bytes, if it cannot start them before `start_time`.
  double PredictFinish(double version_count, double byte_count, double start_time = 0) const {
    const double transfer_time = byte_count * speeds.seconds_per_byte;
    const double first_arrival =
        byte_count > 0 ? receive_backlog + transfer_time / version_count : 0;
    const double last_arrival = byte_count > 0 ? receive_backlog + transfer_time : 0;
    return std::max(std::max({compute_backlog, first_arrival, start_time}) +
                        version_count * speeds.service_seconds,
                    last_arrival + speeds.service_seconds);
  }
  void AddWork(double version_count, double byte_count) {
    compute_backlog += version_count * speeds.service_seconds;
    receive_backlog += byte_count * speeds.seconds_per_byte;
  }
  // Returns the time that one version of `size` takes from the member's bottleneck.
  double GetCost(double size) const {
    return std::max(speeds.service_seconds, size * speeds.seconds_per_byte);
  }

  MemberSpeeds speeds;
  double current_remainder = 0;  // Of the version in progress.
  double compute_backlog = 0;    // Of all its versions, the planned ones included.
  double receive_backlog = 0;
  bool is_receiving = false;
  bool is_idle = false;  // It waits in a poll, has no event, and receives nothing.
  // It processes several versions at once and none waits, so it may be faster than it has shown.
  bool has_spare_threads = false;
  // It has completed nothing for much longer than usual, or has stopped polling.
  bool is_overdue = false;
  // Events wait on its node, or are on their way from another member. Their objects may be missing,
  // which `receive_backlog` does not show.
  bool has_queue = false;
  bool has_backlog = false;  // More versions wait than one burst of its names has.
};

// What a group's assigner knows about one member. It models two queues in series: the link that
// receives the versions, and the process that computes on them.
class MemberModel {
 public:
  MemberModel(SubscriptionId id, uint32_t attempt, MemberDescription description,
              const GroupTunables& tunables)
      : id_(id),
        attempt_(attempt),
        description_(std::move(description)),
        tunables_(tunables),
        link_(tunables) {}

  SubscriptionId id() const { return id_; }
  uint32_t attempt() const { return attempt_; }
  const MemberDescription& description() const { return description_; }
  const MemberState& state() const { return state_; }
  TimePoint report_time() const { return report_time_; }
  uint32_t weight() const { return weight_; }
  ReceiveLink& link() { return link_; }

  // `group_completion_count` counts the versions that all members have completed.
  void SetState(const MemberState& state, uint64_t group_completion_count, TimePoint now);
  // Forgets the speeds of a member without work that others have long overtaken, so that it gets
  // another chance.
  void ForgetOutdatedSpeeds(uint64_t min_group_completion_count, TimePoint now);
  void UpdateWeight(const MemberSpeeds& median, double typical_size, TimePoint now);
  void MinimizeWeight() { weight_ = 1; }

  void RestoreReceiveRate(ByteRate rate, TimePoint now);
  ByteRate GetReceiveRate() const;
  bool HasRecentPlan(TimePoint now) const {
    return plan_time_ && now < *plan_time_ + tunables_.probation_time;
  }
  void AddPlan(ObjectId object, PlannedTransfer transfer, TimePoint now);
  // Counts versions that are on their way from another member, until its reports must show them.
  void ExpectWork(TimePoint finish_time, TimePoint expiry) {
    expected_finish_time_ = finish_time;
    expected_work_expiry_ = expiry;
  }
  // Counts a change of its names that its reports do not show yet.
  void AdjustLoad(double rate, TimePoint now);
  // It has lost a version because it would have been late.
  void RecordOffload(bool had_fair_share, TimePoint now);

  MemberSpeeds GetOwnSpeeds() const;
  MemberForecast Forecast(const MemberSpeeds& median, TimePoint now) const;
  // Returns its load, with `added_rate`, relative to its weight.
  double GetRelativeLoad(double added_rate = 0) const {
    return (static_cast<double>(state_.load) + load_adjustment_ + added_rate) *
           kDefaultMemberWeight / weight_;
  }
  bool IsOnProbation(TimePoint now) const { return now < probation_end_time_; }
  // Returns the evidence that it delays versions, as the predicate of a sentence, or "".
  std::string DescribeProblem(const MemberSpeeds& median, double typical_size, TimePoint now) const;
  // Returns its state as of `now`, without the node's name and the problem.
  MemberSummary Summarize(TimePoint now) const;

 private:
  double GetBusySeconds(TimePoint now) const {
    return state_.busy_time ? ToSeconds(*state_.busy_time + (now - report_time_)) : 0;
  }

  SubscriptionId id_;
  uint32_t attempt_;
  MemberDescription description_;
  const GroupTunables& tunables_;
  MemberState state_;
  TimePoint report_time_;
  std::optional<TimePoint> first_report_time_;
  uint32_t weight_ = kDefaultMemberWeight;

  ReceiveLink link_;
  std::optional<TimePoint> plan_time_;
  TimePoint expected_finish_time_;
  TimePoint expected_work_expiry_;
  double load_adjustment_ = 0;
  TimePoint load_adjustment_expiry_;

  bool has_current_speeds_ = true;
  TimePoint completion_time_;
  uint64_t group_completion_count_ = 0;  // At `completion_time_`.
  std::optional<TimePoint> offload_time_;
  TimePoint probation_end_time_;
};

}  // namespace rostrum
