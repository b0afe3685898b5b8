#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "directory/state/shard_effects.h"

namespace rostrum {

// The most recent retirements of versions with a step, on a shard's leader. The shards answer a
// search at different times, and these show whether it may have missed a complete step.
class RetirementLog {
 public:
  static constexpr size_t kMaxEntryCount = 65536;

  // The log has every retirement after the log time `start_time`.
  explicit RetirementLog(Duration start_time) : start_time_(start_time) {}

  void AppendEntries(const std::vector<RetiredStep>& steps, Duration log_time);
  // Returns the number of matching versions by step, or no value if the log begins later.
  std::optional<std::map<int64_t, uint64_t>> CountRetirementsAfter(
      Duration log_time, const std::vector<std::string>& patterns) const;

 private:
  struct Entry {
    Duration log_time{};
    RetiredStep version;
  };

  Duration start_time_;
  std::deque<Entry> entries_;
};

}  // namespace rostrum
