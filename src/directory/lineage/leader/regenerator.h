#pragma once

#include <map>
#include <set>

#include "cluster/leader_client.h"
#include "directory/leader_context.h"

namespace rostrum {

// On the leader of an output's shard: has versions without a live replica recomputed. Readers only
// wait, so any number of them cause one execution.
class Regenerator {
 public:
  Regenerator(const LeaderContext& context, LeaderClient& leaders)
      : context_(context), leaders_(leaders), queue_changed_(context.loop()) {}

  // Ignores a version that does not rely on lineage.
  void EnqueueVersion(VersionId id);

 private:
  bool NeedsRegeneration(ObjectId object) const;
  Task<> ProcessQueue();
  // Returns the delay before the next attempt.
  Task<Duration> AttemptRegeneration(ObjectId object);
  // Fails with kLost if an input is lost, and with another code if one is not readable yet.
  Task<Status> CheckInputs(const RecipeJob& job);
  Task<> RecordFailure(ObjectId object, std::string reason, bool is_final);

  const LeaderContext& context_;
  LeaderClient& leaders_;
  std::set<ObjectId> tracked_objects_;  // Queued, or in an attempt.
  std::multimap<TimePoint, ObjectId> queue_;
  Notifier queue_changed_;
  TaskGroup tasks_;
};

}  // namespace rostrum
