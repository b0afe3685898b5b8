#pragma once

#include <cstdint>
#include <optional>

#include "base/clock.h"
#include "protocol/supervision_messages.h"

namespace rostrum {

// Decides when a `rostrum run` that has no run should begin one. It is a pure state machine.
class Standby {
 public:
  enum class Action : uint8_t { kWait, kBeginRun, kExit };

  // Unless it `was_superseded`, the process has just started.
  Standby(Duration silence_timeout, bool was_superseded)
      : silence_timeout_(silence_timeout), is_starting_(!was_superseded) {}

  // Read `current_run` before `observation`, because a supervisor announces a run before it begins.
  Action Observe(RunId current_run, const RunObservation& observation, TimePoint now);
  // Call it after a failed read. The same fault may have delayed the heartbeats.
  void ResetTimer() { timer_start_time_.reset(); }

 private:
  const Duration silence_timeout_;
  bool is_starting_;
  RunId replaceable_run_ = 0;   // It preceded this process, or has had a heartbeat.
  RunId unsupervised_run_ = 0;  // A program began it with begin_run, and sends no heartbeats.
  bool had_heartbeat_ = false;
  std::optional<TimePoint> timer_start_time_;
};

}  // namespace rostrum
