#pragma once

#include <functional>
#include <optional>
#include <queue>
#include <utility>
#include <vector>

#include "directory/state/replica_tracker.h"

namespace rostrum {

// Retires versions by the retention conditions of their streams. Times are log times.
class Retention {
 public:
  Retention(const ClusterMap& map, Catalog& catalog, LineageTable& lineage,
            ReplicaTracker& replicas)
      : map_(map), catalog_(catalog), lineage_(lineage), replicas_(replicas) {}

  // True if the version's stream declares a condition, and every declared condition is met.
  bool AllowsRetirement(VersionId id, Duration now) const;
  // Retires the version whatever the conditions are. A pinned version is only detached; call this
  // again after a pin is released.
  void RetireVersion(VersionId id);
  void RetireAllowedVersions(NameId name, VersionRange range, Duration now);

  // Has RunAgeChecks check the version once it reaches its stream's min_age, unless it has.
  void ScheduleAgeCheck(VersionId id, Duration now);
  std::optional<Duration> GetNextAgeCheckTime() const;
  void RunAgeChecks(Duration now);

 private:
  using AgeCheck = std::pair<Duration, VersionId>;

  void PushAgeCheck(VersionId id, Duration now);

  const ClusterMap& map_;
  Catalog& catalog_;
  LineageTable& lineage_;
  ReplicaTracker& replicas_;
  // Keeps the entries of versions that retired early, until they are due or outnumber the others.
  std::priority_queue<AgeCheck, std::vector<AgeCheck>, std::greater<>> age_checks_;
};

}  // namespace rostrum
