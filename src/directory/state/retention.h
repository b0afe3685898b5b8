#pragma once

#include <functional>
#include <map>
#include <optional>
#include <queue>
#include <string>
#include <string_view>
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

  using ExemptionTimeMap = std::map<std::string, Duration, std::less<>>;  // By stream.

  Retention(const ShardRules& rules, const ClusterMap& map, Catalog& catalog, LineageTable& lineage,
            ReplicaTracker& replicas, RunTable& runs)
      : rules_(rules),
        map_(map),
        catalog_(catalog),
        lineage_(lineage),
        replicas_(replicas),
        runs_(runs) {}

  // True if the version's stream declares a condition, every declared condition is met, and the
  // version is not exempt.
  bool AllowsRetirement(VersionId id, Duration now) const;
  bool AllowsRetirement(VersionId id, const StreamOptions& options, Duration now) const;
  // Retires the version whatever the conditions are. A pinned version is only detached; call this
  // again after a pin is released.
  void RetireVersion(VersionId id);
  // For the versions that a put or an acknowledgement releases, whether or not they are exempt.
  void RetireAllowedVersions(NameId name, VersionRange range, Duration now);
  RetireAfterStepRequest::Reply RetireAfterStep(const RetireAfterStepRequest& request);

  // Keeps the stream's present versions until a further put or acknowledgement releases them.
  void ExemptVersions(const std::string& stream, Duration now);
  bool IsExempt(VersionId id) const;
  // Returns false if the stream had no exempt versions.
  bool EndExemption(const std::string& stream) { return exemption_times_.erase(stream) > 0; }
  // The versions of each stream that committed up to its time are exempt.
  const ExemptionTimeMap& exemption_times() const { return exemption_times_; }
  void RestoreExemptionTimes(ExemptionTimeMap times) { exemption_times_ = std::move(times); }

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
  void ApplyDeferredRollbacks(VersionId id);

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
  ExemptionTimeMap exemption_times_;
};

}  // namespace rostrum
