#pragma once

#include <set>
#include <string>

#include "base/event_loop.h"

namespace rostrum {

// Tracks the names for which a lookup has found nothing in the current interval. Further such
// lookups wait for the interval's end or for the name's next version, so that hundreds of pollers
// share one read-index round and none of them sees a version later (journal/pollers.md).
class PollSchedule {
 public:
  static constexpr Duration kInterval = std::chrono::milliseconds(10);

  explicit PollSchedule(EventLoop& loop) : loop_(loop) {}

  void RecordMiss(const std::string& name) {
    if (loop_.HasPassed(end_time_)) {
      names_.clear();
      end_time_ = loop_.MakeDeadline(kInterval);
    }
    if (names_.size() < kMaxNameCount) names_.insert(name);
  }

  bool HasMissed(const std::string& name) const {
    return names_.contains(name) && !loop_.HasPassed(end_time_);
  }
  TimePoint end_time() const { return end_time_; }

 private:
  static constexpr size_t kMaxNameCount = 256;

  EventLoop& loop_;
  std::set<std::string> names_;
  TimePoint end_time_;
};

}  // namespace rostrum
