#include "store/eviction_policy.h"

namespace rostrum {

Duration EstimateByNextUse(const CopyState& copy, TimePoint now) {
  if (copy.backlog != nullptr) {
    // A consumer is expected to stay stalled for as long as it has been, and then to read the
    // backlog at the rate at which it was produced.
    const Duration stall_time = now - copy.backlog->progress_time;
    const Duration distance =
        GetRemainingTime(copy.backlog->copies.front().arrival_time, copy.arrival_time);
    // The consumer reads at most one of a version's standby replicas.
    return (stall_time + distance) * (copy.is_standby ? 2 : 1);
  }
  // A copy that its only reader has read is not needed again. If it is dirty, its retirement
  // probably follows, and would waste the write.
  constexpr Duration kNever = std::chrono::days(365);
  const bool is_consumed = copy.read_count == 1 && copy.residency != Residency::kDirty;
  return now - copy.access_time + (is_consumed ? kNever : Duration::zero());
}

}  // namespace rostrum
