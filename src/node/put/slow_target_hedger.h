#pragma once

#include <list>

#include "base/event_loop.h"
#include "base/task.h"
#include "protocol/records.h"
#include "protocol/space_settings.h"

namespace rostrum {

class PutTarget;
struct PutProgress;

// Replaces the targets of a put that make progress, but slowly. Only a race with another target
// shows whose link is slow. A race costs bandwidth, so a node runs one at a time, and each race
// that gains nothing doubles the delay before the next.
class SlowTargetHedger {
 public:
  SlowTargetHedger(EventLoop& loop, const SpaceSettings& settings)
      : loop_(loop), interval_(2 * settings.GetSuspicionTimeout()) {}

  // Runs until it is cancelled with its put. It never replaces the put's entry node.
  Task<> WatchTargets(const ObjectDescriptor& object, PutProgress& put,
                      std::list<PutTarget>& targets);

 private:
  Task<> MeasureProgress(std::list<PutTarget>& targets);

  EventLoop& loop_;
  const Duration interval_;
  Duration backoff_{};
  TimePoint next_race_time_{};
};

}  // namespace rostrum
