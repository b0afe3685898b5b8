#include "directory/runs/leader/name_statistics.h"

#include <algorithm>

namespace rostrum {

PendingSteps SumPendingSteps(const std::vector<SyncRunRecordReply>& replies) {
  PendingSteps totals;
  for (const SyncRunRecordReply& reply : replies) {
    for (const auto& [step, count] : reply.pending_steps) totals[step] += count;
  }
  return totals;
}

uint64_t CountExcessNames(const RunDefinition& run,
                          const std::vector<SyncRunRecordReply>& replies) {
  std::map<int64_t, uint64_t> totals = SumPendingSteps(replies);
  uint64_t name_count = 0;
  for (const SyncRunRecordReply& reply : replies) {
    name_count += reply.name_statistics.recurring_name_count;
    for (const auto& [step, count] : reply.name_statistics.completion_counts) totals[step] += count;
  }
  for (const SyncRunRecordReply& reply : replies) {
    // A step that completed before the latest ones had exactly `name_count` names then.
    for (const auto& [step, count] : reply.name_statistics.late_counts)
      totals.try_emplace(step, run.name_count).first->second += count;
  }
  for (const auto& [step, count] : totals) name_count = std::max(name_count, count);
  return name_count > run.GetRequiredNameCount() ? name_count : run.observed_name_count;
}

}  // namespace rostrum
