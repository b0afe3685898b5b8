#pragma once

#include <functional>
#include <optional>
#include <queue>
#include <utility>
#include <vector>

#include "directory/catalog.h"

namespace rostrum {

// Evaluates the retention conditions of streams. Times are log times.
class RetentionPolicy {
 public:
  RetentionPolicy(const ClusterMap& map, const Catalog& catalog) : map_(map), catalog_(catalog) {}

  // True if the version's stream declares a condition, and every declared condition is met.
  bool AllowsRetirement(VersionId id, Duration now) const;

  // Has TakeAgedVersion return the version once it reaches its stream's min_age, unless it has.
  void ScheduleAgeCheck(VersionId id, Duration now);
  std::optional<Duration> GetNextAgeCheckTime() const;
  // May also return other live versions, for which AllowsRetirement is false.
  std::optional<VersionId> TakeAgedVersion(Duration now);

 private:
  using AgeCheck = std::pair<Duration, VersionId>;

  void PushAgeCheck(VersionId id, Duration now);

  const ClusterMap& map_;
  const Catalog& catalog_;
  // Keeps the entries of versions that retired early, until they are due or outnumber the others.
  std::priority_queue<AgeCheck, std::vector<AgeCheck>, std::greater<>> age_checks_;
};

}  // namespace rostrum
