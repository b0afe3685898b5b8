#include "launch/run/attempt_counter.h"

#include <algorithm>
#include <utility>

namespace rostrum {
namespace {

// A command that fails at one step again and again may be what makes the nodes silent.
constexpr uint32_t kMaxExcusedFailuresPerStep = 20;

}  // namespace

void AttemptCounter::ObserveAbsentNodes(const std::set<std::string>& names, TimePoint now) {
  const auto is_absent = [&](const std::string& name) { return names.contains(name); };
  std::erase_if(absence_start_times_, [&](const auto& entry) { return !is_absent(entry.first); });
  for (const std::string& name : names) absence_start_times_.emplace(name, now);
  std::erase_if(failures_, [&](const std::set<std::string>& causes) {
    return !causes.empty() && std::ranges::none_of(causes, is_absent);
  });
}

void AttemptCounter::RecordFailure(std::optional<int64_t> start_step, TimePoint now) {
  if (std::exchange(start_step_, start_step) != start_step) failure_count_at_step_ = 0;
  std::set<std::string>& causes = failures_.emplace_back();
  if (++failure_count_at_step_ > kMaxExcusedFailuresPerStep) return;
  for (const auto& [name, time] : absence_start_times_) {
    if (IsAwaited(name, now)) causes.insert(name);
  }
}

// The first run after a failure begins at once, because it may succeed on the other hosts.
AttemptCounter::Action AttemptCounter::ChooseAction(TimePoint now) const {
  const auto outage_failure_count =
      std::ranges::count_if(failures_, [&](const std::set<std::string>& causes) {
        return std::ranges::any_of(causes, [&](const auto& name) { return IsAwaited(name, now); });
      });
  if (failures_.size() >= attempt_limit_)
    return outage_failure_count > 0 ? Action::kWait : Action::kExit;
  return outage_failure_count > 1 ? Action::kWait : Action::kBeginRun;
}

bool AttemptCounter::IsAwaited(const std::string& name, TimePoint now) const {
  const auto entry = absence_start_times_.find(name);
  return entry != absence_start_times_.end() && now - entry->second < outage_timeout_;
}

}  // namespace rostrum
