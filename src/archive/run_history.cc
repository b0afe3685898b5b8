#include "archive/run_history.h"

#include <algorithm>

#include "base/errors.h"
#include "directory/state/name_state.h"
#include "protocol/codec.h"
#include "raft/group.h"

namespace rostrum {
namespace {

// Selects the steps of archived names as their shards will, so that a rollback finds the counts.
class PublishedStepSelector {
 public:
  PublishedStepSelector(const ArchiveManifest& stream, const ClusterMap& map) : map_(map) {
    runs_.RestoreStream(stream.stream_name, {.rollbacks = stream.runs.rollbacks});
  }

  // Returns the steps of `counts` that the history of `name` has, without the rolled-back ones.
  std::vector<int64_t> SelectSteps(const NameState& name, const PendingSteps& counts) {
    if (counts.empty()) return {};
    const RestoreNameRequest request{.name = name.name,
                                     .latest_version = name.latest_version,
                                     .history = name.history,
                                     .call_epoch = map_.epoch};
    const Result<NameId> id = RestoreNameState(catalog_, map_, request, kCurrentShardRules);
    if (!id.ok()) return {};  // Its shard refuses it too.
    std::vector<int64_t> steps;
    for (const auto& [step, count] : counts) steps.push_back(step);
    return runs_.SelectPublishedSteps(*id, std::move(steps));
  }

 private:
  const ClusterMap& map_;
  Duration time_{};
  Catalog catalog_;
  RunTable runs_{kCurrentShardRules, time_, map_, catalog_};
};

}  // namespace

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
      if (step > newest.record.newest_complete_step || newest.record.IsStepUndecided(step)) {
        history.pending_steps[step] += count;
      } else if (!std::ranges::binary_search(newest.record.completed_steps, step)) {
        history.incomplete_steps.insert(step);
      }
    }
  }
  return history;
}

Status CheckRunHistorySize(const ArchiveManifest& stream) {
  // The log times of the rollback, and the other fields of the entry, take less than the margin.
  constexpr uint64_t kMaxHistoryBytes = raft::kMaxCommandBytes - kMiB;
  const uint64_t size = Encode(stream.runs).size() + Encode(stream.runs.runs).size();
  if (size <= kMaxHistoryBytes) return {};
  return MakeError(
      ErrorCode::kInvalidArgument,
      "the {} runs, {} rollbacks and {} incomplete steps of stream {:?} take {} bytes, "
      "but at most {} can be restored",
      stream.runs.runs.size(), stream.runs.rollbacks.size(),
      stream.runs.pending_steps.size() + stream.runs.incomplete_steps.size(), stream.stream_name,
      size, kMaxHistoryBytes);
}

std::vector<PendingSteps> DividePendingSteps(const ArchiveManifest& stream, const ClusterMap& map) {
  std::vector<PendingSteps> shares(map.shards.size());
  PendingSteps remainder = stream.runs.pending_steps;
  const auto assign_count = [&](const ArchivedName& name, int64_t step) {
    const auto count = remainder.find(step);
    if (count == remainder.end()) return;
    ++shares[ToInteger(map.GetShard(name.state.name))][step];
    if (--count->second == 0) remainder.erase(count);
  };
  const auto list_live_steps = [&](const ArchivedName& name) {
    std::set<int64_t> steps;
    for (const ArchivedVersion& version : name.versions) {
      if (version.metadata.step && version.metadata.run == stream.runs.record.run.id)
        steps.insert(*version.metadata.step);
    }
    return steps;
  };
  for (const ArchivedName& name : stream.names) {
    for (const int64_t step : list_live_steps(name)) assign_count(name, step);
  }
  PublishedStepSelector selector(stream, map);
  for (const ArchivedName& name : stream.names) {
    const std::set<int64_t> live_steps = list_live_steps(name);
    for (const int64_t step : selector.SelectSteps(name.state, remainder)) {
      if (!live_steps.contains(step)) assign_count(name, step);
    }
  }
  PendingSteps& home_share = shares[ToInteger(map.GetShard(stream.stream_name))];
  for (const auto& [step, count] : remainder) home_share[step] += count;
  return shares;
}

}  // namespace rostrum
