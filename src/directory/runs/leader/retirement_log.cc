#include "directory/runs/leader/retirement_log.h"

#include <algorithm>

#include "protocol/names.h"

namespace rostrum {

void RetirementLog::AppendEntries(const std::vector<RetiredStep>& steps, Duration log_time) {
  for (const RetiredStep& step : steps) entries_.push_back({log_time, step});
  for (; entries_.size() > kMaxEntryCount; entries_.pop_front())
    start_time_ = entries_.front().log_time;
}

std::optional<std::map<int64_t, uint64_t>> RetirementLog::CountRetirementsAfter(
    Duration log_time, const std::vector<std::string>& patterns) const {
  if (log_time < start_time_) return std::nullopt;
  std::map<int64_t, uint64_t> counts;
  for (auto entry = std::ranges::upper_bound(entries_, log_time, {}, &Entry::log_time);
       entry != entries_.end(); ++entry) {
    const bool is_match = std::ranges::any_of(patterns, [&](const std::string& pattern) {
      return MatchesPattern(pattern, entry->version.name);
    });
    if (is_match) ++counts[entry->version.step];
  }
  return counts;
}

}  // namespace rostrum
