// Estimates from lookups how far a name has advanced. Its versions are assumed to retire in order.
#pragma once

#include <optional>
#include <string>

#include "cluster/leader_client.h"
#include "protocol/directory_messages.h"

namespace rostrum {

// The number of versions of a name that complete a step beyond those that its stream keeps, even if
// another name omits one.
uint64_t GetRequiredVersionCount(const StreamOptions& options);

// True if the name of `latest` has at least `count` live versions, or if that is unknown.
Task<bool> MayHaveLiveVersions(LeaderClient& leaders, const VersionRecord& latest, uint64_t count,
                               TimePoint deadline);

struct LeadCriteria {
  std::optional<int64_t> newest_complete_step;
  uint64_t min_count = 0;
  // A name with a count in this half-open range is in step with the others. The next complete step
  // may need further puts of all of them, because one name can have a longer period.
  uint64_t typical_count_start = 0;
  uint64_t typical_count_end = 0;
};

// True if `name` has a version above the newest complete step, and a count of live versions that is
// at least `min_count` and not typical. Also true if its shard does not answer.
Task<bool> IsNameAhead(LeaderClient& leaders, const std::string& name, const LeadCriteria& criteria,
                       TimePoint deadline);

}  // namespace rostrum
