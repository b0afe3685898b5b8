#include "directory/subscription/member_model.h"

#include <fmt/core.h>

#include <cmath>

#include "base/units.h"

namespace rostrum {
namespace {

// Until a member of the group has received a planned object.
constexpr double kAssumedSecondsPerByte = 1 / 500e6;

// Work that has outlasted its estimate is expected to go on in proportion to the excess.
double PredictRemainder(double expected_seconds, double elapsed_seconds) {
  return std::max(std::abs(expected_seconds - elapsed_seconds), expected_seconds / 4);
}

std::string FormatSeconds(double seconds) { return FormatDuration(FromSeconds(seconds)); }

}  // namespace

void MemberModel::SetState(const MemberState& state, uint64_t group_completion_count,
                           TimePoint now) {
  if (state.completed_count > state_.completed_count) {
    has_current_speeds_ = true;
    completion_time_ = now;
    group_completion_count_ = group_completion_count;
    if (!state.busy_time) expected_finish_time_ = {};
  }
  if (now >= expected_work_expiry_) expected_finish_time_ = {};
  // The part of a change that goes in the direction of the adjustment is taken for it.
  const double change = static_cast<double>(state.load) - static_cast<double>(state_.load);
  load_adjustment_ = std::clamp(load_adjustment_ - change, std::min(load_adjustment_, 0.0),
                                std::max(load_adjustment_, 0.0));
  if (now >= load_adjustment_expiry_) load_adjustment_ = 0;
  state_ = state;
  report_time_ = now;
  if (!first_report_time_) first_report_time_ = now;
}

void MemberModel::ForgetOutdatedSpeeds(uint64_t min_group_completion_count, TimePoint now) {
  if (state_.busy_time || !link_.transfers().empty() ||
      now < completion_time_ + tunables_.probation_time ||
      group_completion_count_ >= min_group_completion_count) {
    return;
  }
  has_current_speeds_ = false;
  link_.ForgetCapacity();
}

void MemberModel::UpdateWeight(const MemberSpeeds& median, double typical_size, TimePoint now) {
  // Differences below these are noise, and would move names for nothing.
  constexpr double kMinRatio = 4.0 / 3;
  constexpr double kMinDifferenceSeconds = 0.02;
  const MemberForecast forecast = Forecast(median, now);
  const double cost = forecast.GetCost(typical_size);
  const double median_cost = MemberForecast{median}.GetCost(typical_size);
  const auto is_significant = [](double ratio) {
    return ratio > kMinRatio || ratio < 1 / kMinRatio;
  };
  if (median_cost == 0 || forecast.has_spare_threads ||
      std::abs(cost - median_cost) < kMinDifferenceSeconds || !is_significant(median_cost / cost)) {
    weight_ = kDefaultMemberWeight;
    return;
  }
  const double weight = kDefaultMemberWeight * std::clamp(median_cost / cost, 1.0 / 64, 4.0);
  if (is_significant(weight / weight_)) weight_ = static_cast<uint32_t>(weight);
}

void MemberModel::RestoreReceiveRate(ByteRate rate, TimePoint now) {
  link_.RestoreCapacity(rate, now);
  plan_time_ = now;
}

ByteRate MemberModel::GetReceiveRate() const {
  const double seconds_per_byte = link_.GetSecondsPerByte();
  return seconds_per_byte > 0 ? static_cast<ByteRate>(1 / seconds_per_byte) : 0;
}

void MemberModel::AddPlan(ObjectId object, PlannedTransfer transfer, TimePoint now) {
  link_.AddTransfer(object, std::move(transfer), now);
  plan_time_ = now;
}

void MemberModel::AdjustLoad(double rate, TimePoint now) {
  load_adjustment_ += rate;
  load_adjustment_expiry_ = now + 3 * tunables_.idle_report_interval;
}

void MemberModel::RecordOffload(bool had_fair_share, TimePoint now) {
  offload_time_ = now;
  if (had_fair_share) probation_end_time_ = now + tunables_.probation_time;
}

MemberSpeeds MemberModel::GetOwnSpeeds() const {
  return {has_current_speeds_ ? ToSeconds(state_.service_time) : 0, link_.GetSecondsPerByte(),
          ToSeconds(state_.min_hold_time), link_.noise()};
}

MemberForecast MemberModel::Forecast(const MemberSpeeds& median, TimePoint now) const {
  MemberForecast forecast{GetOwnSpeeds()};
  auto& [service_seconds, seconds_per_byte, hold_seconds, receive_noise] = forecast.speeds;
  if (hold_seconds == 0) hold_seconds = median.hold_seconds;
  if (service_seconds == 0) service_seconds = median.service_seconds;
  // The first samples include the start of the connections.
  constexpr double kFirstSampleError = 0.25;
  const double noise_factor =
      std::max(median.GetNoiseFactor(),
               1 + kFirstSampleError /
                       std::pow(std::max(static_cast<double>(link_.sample_count()), 1.0), 2));
  if (seconds_per_byte == 0) {
    seconds_per_byte = median.seconds_per_byte;
  } else if (median.seconds_per_byte > 0) {
    // A difference from the median counts only as far as it exceeds the noise.
    seconds_per_byte = std::clamp(median.seconds_per_byte, seconds_per_byte / noise_factor,
                                  seconds_per_byte * noise_factor);
  }
  if (seconds_per_byte == 0) seconds_per_byte = kAssumedSecondsPerByte;

  const double busy_seconds = GetBusySeconds(now);
  const Duration poll_age = state_.last_poll_age.value_or(now - first_report_time_.value_or(now));
  const double absent_seconds =
      state_.held_count > 0 ? 0 : ToSeconds(poll_age - tunables_.idle_report_interval);
  forecast.is_overdue = std::max(busy_seconds, absent_seconds) >
                        2 * std::max(service_seconds, hold_seconds) + ToSeconds(tunables_.min_gain);
  if (busy_seconds > hold_seconds) service_seconds = std::max(service_seconds, 0.75 * busy_seconds);
  if (state_.busy_time)
    forecast.current_remainder = PredictRemainder(service_seconds, busy_seconds);
  const uint64_t plan_count = link_.transfers().size();
  const uint64_t waiting_count =
      state_.queued_count + plan_count + std::max<uint64_t>(state_.held_count, 1) - 1;
  forecast.compute_backlog =
      forecast.current_remainder + static_cast<double>(waiting_count) * service_seconds;
  // In a thread pool, only the time for which versions are held shows whether they wait.
  if (state_.is_waiting && state_.held_count > 1 && hold_seconds > 2 * service_seconds) {
    const double age_seconds = ToSeconds(state_.oldest_held_age + (now - report_time_));
    forecast.has_spare_threads = age_seconds <= tunables_.lateness_factor * hold_seconds;
    forecast.compute_backlog =
        std::max(age_seconds - tunables_.lateness_factor * hold_seconds, 0.0) +
        static_cast<double>(state_.queued_count + plan_count) * service_seconds;
  }
  forecast.compute_backlog =
      std::max(forecast.compute_backlog, ToSeconds(GetRemainingTime(now, expected_finish_time_)));
  forecast.receive_backlog = static_cast<double>(link_.missing_bytes()) * seconds_per_byte;
  // A planned version may wait for the very ones that this member could take from another.
  forecast.is_receiving = link_.IsReceiving();
  forecast.has_queue = state_.queued_count > 0 || now < expected_finish_time_;
  forecast.has_backlog =
      state_.queued_count + state_.held_count > 2 * std::max<uint64_t>(state_.name_count, 1);
  forecast.is_idle =
      state_.is_waiting && state_.held_count == 0 && !forecast.has_queue && !forecast.is_receiving;
  return forecast;
}

std::string MemberModel::DescribeProblem(const MemberSpeeds& median, double typical_size,
                                         TimePoint now) const {
  // A member is named only for what lasts or adds seconds, or makes it lose versions for good.
  constexpr Duration kMinProblemTime = std::chrono::seconds(2);
  constexpr double kMinSlowdown = 1.3;
  constexpr double kMinExcessSeconds = 0.08;
  constexpr uint64_t kMinSampleCount = 8;
  constexpr double kLargeSlowdown = 3;
  if (state_.kept_name_count > 0 && state_.kept_time >= kMinProblemTime) {
    return fmt::format(
        "keeps {} names that should move, because it polls without acknowledging their earlier "
        "versions; it has {} unacknowledged events, the oldest for {}",
        state_.kept_name_count, state_.held_count, FormatDuration(state_.oldest_held_age));
  }
  const MemberSpeeds own = GetOwnSpeeds();
  const double busy_seconds = GetBusySeconds(now);
  const bool was_offloaded = offload_time_ && now < *offload_time_ + tunables_.probation_time;
  if (offload_time_ && median.service_seconds > 0 && state_.held_count > 0 && !state_.is_waiting &&
      *offload_time_ + FromSeconds(busy_seconds) >= now &&
      busy_seconds > ToSeconds(kMinProblemTime) + kLargeSlowdown * median.service_seconds) {
    return fmt::format(
        "is slow: it has acknowledged nothing for {}, while the median member needs {} for a "
        "version",
        FormatSeconds(busy_seconds), FormatSeconds(median.service_seconds));
  }
  if (!was_offloaded) return "";
  const double min_slowdown =
      state_.completed_count < kMinSampleCount ? kLargeSlowdown : kMinSlowdown;
  // The average takes several seconds to show a small change.
  const double service_seconds =
      own.service_seconds > 0 ? std::max(own.service_seconds, ToSeconds(state_.min_service_time))
                              : 0;
  if (service_seconds >
      std::max(min_slowdown * median.service_seconds, median.service_seconds + kMinExcessSeconds)) {
    return fmt::format("is slow: it needs {} for a version, and the median member {}",
                       FormatSeconds(service_seconds), FormatSeconds(median.service_seconds));
  }
  const MemberForecast forecast = Forecast(median, now);
  const double seconds_per_byte = forecast.speeds.seconds_per_byte;
  if (median.seconds_per_byte > 0 && seconds_per_byte > kLargeSlowdown * median.seconds_per_byte &&
      (seconds_per_byte - median.seconds_per_byte) * typical_size > 1) {
    return fmt::format("is slow: it receives {}/s, and the median member {}/s",
                       FormatSize(static_cast<uint64_t>(1 / seconds_per_byte)),
                       FormatSize(static_cast<uint64_t>(1 / median.seconds_per_byte)));
  }
  return "";
}

MemberSummary MemberModel::Summarize(TimePoint now) const {
  MemberSummary summary{.member = id_,
                        .host = description_.host,
                        .process_id = description_.process_id,
                        .state = state_,
                        .receive_rate = GetReceiveRate(),
                        .weight = weight_};
  MemberState& state = summary.state;
  if (state.held_count > 0) state.oldest_held_age += now - report_time_;
  if (state.last_poll_age && !state.is_waiting) *state.last_poll_age += now - report_time_;
  return summary;
}

}  // namespace rostrum
