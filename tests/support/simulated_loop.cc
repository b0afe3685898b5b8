#include "support/simulated_loop.h"

#include <algorithm>

namespace rostrum {

TimerId SimulatedLoop::StartTimer(TimePoint deadline, Callback callback) {
  const TimerId timer{++timer_count_};
  deadline = std::max(deadline, now_);
  deadlines_.emplace(timer, deadline);
  callbacks_.emplace(std::pair(deadline, timer), std::move(callback));
  return timer;
}

void SimulatedLoop::CancelTimer(TimerId timer) {
  if (const auto entry = deadlines_.extract(timer)) callbacks_.extract({entry.mapped(), timer});
}

bool SimulatedLoop::RunUntil(const std::function<bool()>& condition, Duration timeout) {
  const TimePoint deadline = MakeDeadline(timeout);
  while (!condition()) {
    if (callbacks_.empty() || callbacks_.begin()->first.first > deadline) {
      now_ = deadline;
      return condition();
    }
    const auto entry = callbacks_.extract(callbacks_.begin());
    now_ = entry.key().first;
    deadlines_.erase(entry.key().second);
    entry.mapped()();
  }
  return true;
}

void SimulatedLoop::RunFor(Duration duration) {
  RunUntil([] { return false; }, duration);
}

}  // namespace rostrum
