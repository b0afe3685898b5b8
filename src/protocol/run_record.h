// The runs and rollbacks of a stream. Logs and snapshots store these, so only append to them.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <limits>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "rostrum/types.h"

namespace rostrum {

inline constexpr int64_t kMinStep = std::numeric_limits<int64_t>::min();
inline constexpr int64_t kMaxStep = std::numeric_limits<int64_t>::max();

// Numbers the changes of one stream's RunRecord, from 1.
using Revision = uint64_t;

struct MergedRollback {
  Revision revision = 0;
  int64_t step = 0;
};

// Retires the versions of the matching names whose step exceeds `step`.
struct Rollback {
  Revision revision = 0;  // The first that has this rollback.
  std::vector<std::string> patterns;
  std::optional<int64_t> step;      // Without a value, every step is rolled back.
  std::vector<Duration> log_times;  // By shard. Versions that committed later are not retired.
  bool is_imported = false;         // It preceded the import of the stream, so it has no event.
  bool is_merged = false;           // It stands for several, and has their lowest step.
  // Those of the several that no later one includes, so revisions and steps both increase. It omits
  // what earlier releases have merged.
  std::vector<MergedRollback> merged_rollbacks;
};

struct RunDefinition {
  RunId id = 0;
  Revision revision = 0;  // The first that has this run.
  uint64_t token = 0;     // Of the BeginRunRequest.
  uint64_t name_count = 0;
  std::optional<int64_t> resume_step;
  // 0 unless more than `name_count` names have put one step, or have each put several. Then it is
  // their number, and the run takes no new step.
  uint64_t observed_name_count = 0;

  // The number of names that a complete step has.
  uint64_t GetRequiredNameCount() const { return std::max(name_count, observed_name_count); }
};

// One shard's evidence of how many names the current run has, besides its pending steps.
struct NameStatistics {
  uint64_t recurring_name_count = 0;  // The names that have put more than one step.
  // By step, the number of names that had put it when it completed. It has the latest
  // RunRecord::completed_steps, and all since the run's name_count was found to be exceeded.
  std::map<int64_t, uint64_t> completion_counts;
  std::map<int64_t, uint64_t> late_counts;  // By complete step, the names that put it afterwards.
};

// `keep_steps` complete steps from `step` upwards have been found readable.
struct RetentionFloor {
  int64_t step = kMinStep;
  uint64_t keep_steps = 0;

  bool operator==(const RetentionFloor&) const = default;
};

// The stream's home shard commits each revision, and every shard applies it before the next one is
// committed. So the record has only the latest run, rollback and complete steps.
struct RunRecord {
  Revision revision = 0;
  RunDefinition run;
  bool is_fenced = false;  // The next run is being decided. No put commits.
  Rollback rollback;
  uint64_t rollback_count = 0;
  std::optional<int64_t> oldest_complete_step;  // Of all runs, unless it was rolled back.
  std::optional<int64_t> newest_complete_step;
  // The steps that the last revision with any has found complete, in order. Shards refuse the puts
  // of the other steps below `newest_complete_step`, and a later revision recounts those.
  std::vector<int64_t> completed_steps;
  bool is_final = false;  // The stream is closed, and no further step completes.
  RetentionFloor floor;
  // While the first run is being decided, each revision lists further incomplete steps of run 0. A
  // revision that has neither these nor a run revokes the earlier ones.
  std::vector<int64_t> incomplete_steps;
  // The next revision either has this rollback or aborts it. Until then, the events of the matching
  // versions wait.
  std::optional<Rollback> prepared_rollback;
  // The highest step of `run` that a closure left incomplete. Consumers may have skipped the steps
  // up to it, so none of them may complete after a reopening. A later revision sets `is_final`.
  std::optional<int64_t> max_abandoned_step;
  Epoch closure_epoch{};  // `is_final` holds only for the closure with this epoch.
  // The steps of `run` up to this one have been recounted, so the ones that no revision has listed
  // in `completed_steps` are incomplete.
  std::optional<int64_t> recounted_step;
  // The lowest step to which the stream has been rolled back since `newest_complete_step` last
  // rose.
  std::optional<int64_t> rollback_step;

  // True if `step`, which a shard has counted as pending, is still neither complete nor incomplete.
  bool IsStepUndecided(int64_t step) const {
    return step > recounted_step && !std::ranges::binary_search(completed_steps, step);
  }
};

// For each stream, the revision of the last rollback that a subscription has delivered or skipped.
using RollbackPositions = std::map<std::string, Revision, std::less<>>;

struct RollbackEvent {
  std::string stream;
  Revision revision = 0;
  std::optional<int64_t> step;
  std::string pattern;  // Empty if the rollback covers all the subscription's names in `stream`.
};

// Returns patterns that together match every name of `stream`.
inline std::vector<std::string> MakeStreamPatterns(const std::string& stream) {
  return {stream + "/*", stream};
}

}  // namespace rostrum
