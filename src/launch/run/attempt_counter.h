#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/clock.h"

namespace rostrum {

// Counts the failed runs of a stage. A failure during an outage counts only until the absent nodes
// have returned, so a short outage uses no attempt, and the crash of a host uses one.
class AttemptCounter {
 public:
  enum class Action { kBeginRun, kWait, kExit };

  // A node that has been absent for `outage_timeout` is not awaited.
  AttemptCounter(uint32_t attempt_limit, Duration outage_timeout)
      : attempt_limit_(attempt_limit), outage_timeout_(outage_timeout) {}

  void ObserveAbsentNodes(const std::set<std::string>& names, TimePoint now);
  // Follows ObserveAbsentNodes. `start_step` is the step from which the failed run had resumed.
  void RecordFailure(std::optional<int64_t> start_step, TimePoint now);
  Action ChooseAction(TimePoint now) const;

 private:
  bool IsAwaited(const std::string& name, TimePoint now) const;

  const uint32_t attempt_limit_;
  const Duration outage_timeout_;
  std::map<std::string, TimePoint> absence_start_times_;
  // For each failure that counts, the nodes whose return excuses it. It may be empty.
  std::vector<std::set<std::string>> failures_;
  std::optional<int64_t> start_step_;
  uint32_t failure_count_at_step_ = 0;
};

}  // namespace rostrum
