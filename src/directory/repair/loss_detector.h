#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>
#include <set>
#include <utility>
#include <vector>

#include "base/partitioned_map.h"
#include "directory/leader_context.h"

namespace rostrum {

// Declares a version lost (P5) once it has had no live replica for a grace period, a last
// probe finds no copy on its former holders, and its lineage has failed to regenerate it.
// The verdict is revocable, because a dead holder may return. StepLossChecker decides if it is
// final.
class LossDetector {
 public:
  explicit LossDetector(const LeaderContext& context) : context_(context) {}

  // Starts the grace period of a kUnavailable version again.
  void WatchVersion(VersionId id);
  // Returns the objects of those of `records` that no former holder may provide now. A holder
  // answers before it has rejoined.
  Task<Result<std::vector<ObjectId>>> ConfirmLosses(std::vector<VersionRecord> records);

 private:
  void ScheduleCheck(ObjectId object);
  Task<> RunChecks();
  std::vector<ObjectId> TakeDueObjects();
  Task<> CheckObjects(std::vector<ObjectId> objects);
  Task<std::set<ObjectId>> FindRecoverableObjects(
      std::map<NodeId, std::vector<ObjectId>> objects_by_holder);
  // Returns those of `objects` that `node` may still provide.
  Task<std::vector<ObjectId>> ProbeHolder(NodeId node, std::vector<ObjectId> objects);

  const LeaderContext& context_;
  PartitionedMap<ObjectId, TimePoint> check_times_;
  // In time order. An entry that differs from `check_times_` is obsolete.
  std::deque<std::pair<TimePoint, ObjectId>> checks_;
  // A node whose probe failed is not probed again before this time, so that a million versions do
  // not each wait for its timeout.
  boost::unordered_flat_map<NodeId, TimePoint> next_probe_times_;
  TaskGroup tasks_;
};

}  // namespace rostrum
