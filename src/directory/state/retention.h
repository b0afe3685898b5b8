#pragma once

#include <functional>
#include <optional>
#include <queue>
#include <utility>
#include <vector>

#include "directory/runs/state/run_table.h"
#include "directory/state/replica_tracker.h"
#include "directory/state/shard_commands.h"

namespace rostrum {

// A stream without a condition keeps every version.
bool HasRetentionCondition(const StreamOptions& options);

// Retires versions by the retention conditions of their streams. Times are log times.
class Retention {
 public:
  // Limits of one call of RetireAfterStep or RunAgeChecks, so that it takes a few milliseconds.
  static constexpr size_t kMaxRetirementCount = 2048;
  static constexpr size_t kMaxVisitCount = 4 * kMaxRetirementCount;

  Retention(const ShardRules& rules, const ClusterMap& map, Catalog& catalog, LineageTable& lineage,
            ReplicaTracker& replicas, RunTable& runs)
      : rules_(rules),
        map_(map),
        catalog_(catalog),
        lineage_(lineage),
        replicas_(replicas),
        runs_(runs) {}

  // True if the version's stream declares a condition, and every declared condition is met.
  bool AllowsRetirement(VersionId id, Duration now) const;
  bool AllowsRetirement(VersionId id, const StreamOptions& options, Duration now) const;
  // Retires the version whatever the conditions are. A pinned version is only detached; call this
  // again after a pin is released.
  void RetireVersion(VersionId id);
  void RetireAllowedVersions(NameId name, VersionRange range, Duration now);
  RetireAfterStepRequest::Reply RetireAfterStep(const RetireAfterStepRequest& request);

  // Has RunAgeChecks check the version once it reaches its stream's min_age, unless it had by
  // `age_check_time()`.
  void ScheduleAgeCheck(VersionId id);
  std::optional<Duration> GetNextAgeCheckTime() const;
  void RunAgeChecks(Duration now);

  // Every check that was due by this time has run.
  Duration age_check_time() const { return age_check_time_; }
  void RestoreAgeCheckTime(Duration time) { age_check_time_ = time; }

 private:
  using AgeCheck = std::pair<Duration, VersionId>;
  using AgeCheckHeap = std::priority_queue<AgeCheck, std::vector<AgeCheck>, std::greater<>>;

  // Returns null for a detached or deleted name, to which no condition applies.
  const StreamOptions* FindOptions(NameId name) const;
  std::optional<Duration> GetMinAgeTime(VersionId id) const;
  bool IsValid(const AgeCheck& check) const;
  void RecordRollback(VersionId id);

  const ShardRules& rules_;
  const ClusterMap& map_;
  Catalog& catalog_;
  LineageTable& lineage_;
  ReplicaTracker& replicas_;
  RunTable& runs_;
  // Keeps the entries of versions that retired early, until they are due or outnumber the others.
  AgeCheckHeap age_checks_;
  AgeCheckHeap uncompacted_checks_;
  Duration age_check_time_{};
};

}  // namespace rostrum
