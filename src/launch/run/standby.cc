#include "launch/run/standby.h"

#include <algorithm>
#include <utility>

namespace rostrum {

Standby::Action Standby::Observe(RunId current_run, const RunObservation& observation,
                                 TimePoint now) {
  const std::optional<RunHeartbeat>& heartbeat = observation.heartbeat;
  const bool has_heartbeat = heartbeat && heartbeat->run >= current_run;
  const bool has_finished = has_heartbeat && heartbeat->exit_code;
  if (std::exchange(is_starting_, false)) {
    // A standby that is already waiting may be about to get the same signal, so it takes its time.
    if (current_run == 0 || has_finished || (has_heartbeat && heartbeat->is_released))
      return Action::kBeginRun;
    replaceable_run_ = current_run;
  }
  if (has_finished) return Action::kExit;
  if (has_heartbeat) replaceable_run_ = current_run;
  if (heartbeat) unsupervised_run_ = has_heartbeat ? 0 : current_run;
  if (current_run == unsupervised_run_ && current_run != replaceable_run_) return Action::kWait;

  // A new leader has no heartbeat at first.
  if (std::exchange(had_heartbeat_, has_heartbeat) != has_heartbeat || !timer_start_time_)
    timer_start_time_ = now;
  Duration silence = now - *timer_start_time_;
  if (has_heartbeat) silence = std::min(silence, observation.heartbeat_age);
  return silence >= silence_timeout_ ? Action::kBeginRun : Action::kWait;
}

}  // namespace rostrum
