#include "support/simulated_loop.h"

#include <algorithm>

namespace rostrum {

TimerId SimulatedLoop::StartTimer(TimePoint deadline, Callback callback) {
  const TimerId timer{++timer_count_};
  expiries_.emplace(std::max(deadline, now_), timer);
  callbacks_.emplace(timer, std::move(callback));
  return timer;
}

void SimulatedLoop::CancelTimer(TimerId timer) { TakeCallback(timer); }

EventLoop::Callback SimulatedLoop::TakeCallback(TimerId timer) {
  const auto entry = callbacks_.find(timer);
  if (entry == callbacks_.end()) return nullptr;
  Callback callback = std::move(entry->second);
  callbacks_.erase(entry);
  return callback;
}

bool SimulatedLoop::RunUntil(const std::function<bool()>& condition, Duration timeout) {
  const TimePoint deadline = MakeDeadline(timeout);
  while (!condition()) {
    Callback callback;
    while (!callback && !expiries_.empty() && expiries_.top().first <= deadline) {
      now_ = expiries_.top().first;
      callback = TakeCallback(expiries_.top().second);
      expiries_.pop();
    }
    if (!callback) {
      now_ = deadline;
      return condition();
    }
    callback();
  }
  return true;
}

void SimulatedLoop::RunFor(Duration duration) {
  RunUntil([] { return false; }, duration);
}

}  // namespace rostrum
