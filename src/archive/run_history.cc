#include "archive/run_history.h"

#include <algorithm>

namespace rostrum {

std::optional<RunHistory> MergeRuns(std::span<const StreamRuns> shards) {
  const StreamRuns& newest =
      *std::ranges::max_element(shards, {}, [](const auto& runs) { return runs.record.revision; });
  Revision required_revision = 0;
  for (const StreamRuns& shard : shards) {
    for (const RunRecord* record : {&shard.record, &shard.decided_record}) {
      required_revision =
          std::max({required_revision, record->run.revision, record->rollback.revision});
    }
  }

  RunHistory history{.record = newest.record,
                     .rollbacks = newest.rollbacks,
                     .complete_steps = newest.complete_steps};
  for (const StreamRuns::StartedRun& run : newest.runs) history.runs.push_back(run.definition);
  history.record.prepared_rollback.reset();
  // Log times mean nothing in another space.
  history.record.rollback.log_times.clear();
  for (Rollback& rollback : history.rollbacks) {
    rollback.is_merged = newest.IsMerged(rollback);
    rollback.log_times.clear();
  }
  for (const StreamRuns& shard : shards) {
    const Revision revision = shard.record.revision;
    if (revision < required_revision || revision + 1 < newest.record.revision) return std::nullopt;
    history.is_derived |= shard.is_derived;
    history.incomplete_steps.insert(shard.incomplete_steps.begin(), shard.incomplete_steps.end());
    // A shard that lags by one revision still counts the steps that it has decided.
    for (const auto& [step, count] : shard.pending_steps) {
      if (step > newest.record.newest_complete_step) {
        history.pending_steps[step] += count;
      } else if (!std::ranges::binary_search(newest.record.completed_steps, step)) {
        history.incomplete_steps.insert(step);
      }
    }
  }
  return history;
}

std::vector<PendingSteps> DividePendingSteps(const ArchiveManifest& stream, const ClusterMap& map) {
  std::vector<PendingSteps> shares(map.shards.size());
  PendingSteps remainder = stream.runs.pending_steps;
  for (const ArchivedName& name : stream.names) {
    for (const ArchivedVersion& version : name.versions) {
      const auto count = remainder.find(version.metadata.step.value_or(kMinStep));
      if (count == remainder.end() || version.metadata.run != stream.runs.record.run.id) continue;
      ++shares[ToInteger(map.GetShard(name.state.name))][count->first];
      if (--count->second == 0) remainder.erase(count);
    }
  }
  PendingSteps& home_share = shares[ToInteger(map.GetShard(stream.stream_name))];
  for (const auto& [step, count] : remainder) home_share[step] += count;
  return shares;
}

}  // namespace rostrum
