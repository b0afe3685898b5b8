#include "support/simulated_process_loop.h"

#include <utility>

#include "base/loop_step.h"

namespace rostrum {

TimerId SimulatedProcessLoop::StartTimer(TimePoint deadline, Callback callback) {
  const TimerId timer{++timer_count_};
  if (!is_stopped_) {
    timers_.emplace(timer, Timer{ScheduleTimer(timer, deadline), std::move(callback)});
  }
  return timer;
}

void SimulatedProcessLoop::CancelTimer(TimerId timer) {
  if (timers_.contains(timer)) shared_loop_.CancelTimer(TakeTimer(timer).shared_timer);
}

SimulatedProcessLoop::Timer SimulatedProcessLoop::TakeTimer(TimerId timer) {
  Timer state = std::move(timers_.at(timer));
  timers_.erase(timer);
  return state;
}

void SimulatedProcessLoop::Resume() {
  is_paused_ = false;
  for (const TimerId timer : std::exchange(deferred_timers_, {})) {
    if (const auto entry = timers_.find(timer); entry != timers_.end()) {
      entry->second.shared_timer = ScheduleTimer(timer, GetTime());
    }
  }
}

void SimulatedProcessLoop::Stop() {
  is_stopped_ = true;
  while (!timers_.empty()) CancelTimer(timers_.begin()->first);
}

TimerId SimulatedProcessLoop::ScheduleTimer(TimerId timer, TimePoint deadline) {
  return shared_loop_.StartTimer(deadline, [this, timer] { RunTimer(timer); });
}

void SimulatedProcessLoop::RunTimer(TimerId timer) {
  if (is_paused_) {
    deferred_timers_.push_back(timer);
  } else {
    const LoopStep step("simulated", LoopStep::Checks::kStrict);
    TakeTimer(timer).callback();
  }
}

}  // namespace rostrum
