#pragma once

#include <map>
#include <set>
#include <string>
#include <utility>

#include "cluster/leader_client.h"
#include "directory/leader_context.h"

namespace rostrum {

// On the leader of an output's shard: has versions without a live replica recomputed. Readers only
// wait, so any number of them cause one execution. A version that no worker can recompute is
// unavailable for `worker_timeout`, and only then lost.
class Regenerator {
 public:
  Regenerator(const LeaderContext& context, LeaderClient& leaders)
      : context_(context), leaders_(leaders) {}

  // These ignore a version that needs no regeneration.
  void EnqueueVersion(VersionId id);
  // Call it when a reader looks the version up.
  void PrioritizeObject(ObjectId object);

  void DescribeBacklog(const std::string& recipe, RecipeStatus& status) const;

 private:
  struct TrackedOutput {
    TimePoint enqueue_time;
    TimePoint awaited_until;
    bool is_in_awaited_queue = false;  // Or in an attempt of that queue.
    std::set<WorkerId> mismatched_workers;
    std::optional<uint64_t> attempt_id;  // Both queues can poll one job.
  };

  struct AttemptQueue {
    Notifier changed;
    std::multimap<TimePoint, ObjectId> objects;  // By the time of the next attempt.
    size_t task_count = 0;
  };

  // The versions of one recipe and stream, so that one without workers delays no other.
  struct Backlog {
    explicit Backlog(EventLoop& loop) : queue{Notifier(loop)}, awaited_queue{Notifier(loop)} {}

    std::map<ObjectId, TrackedOutput> outputs;
    AttemptQueue queue;  // Has every output that is not in one of its attempts.
    AttemptQueue awaited_queue;
    TimePoint last_worker_time;  // When a worker last computed the right bytes.
    std::string worker_error;    // Set if none has since an attempt failed.
  };

  using BacklogKey = std::pair<std::string, std::string>;  // The recipe and the stream.

  bool NeedsRegeneration(ObjectId object) const;
  void PushObject(const BacklogKey& key, ObjectId object, bool is_awaited);
  Task<> ProcessQueue(BacklogKey key, bool is_awaited);
  // Returns the delay before the next attempt.
  Task<Duration> AttemptRegeneration(Backlog& backlog, ObjectId object, bool is_awaited);
  RecipeJob MakeJob(ObjectId object, bool is_awaited) const;
  // True if a holder that has restarted may still find the object on its disk.
  Task<bool> MayRecoverCopy(ObjectId object);
  // Fails with kLost if an input is lost, and with another code if one is not readable yet.
  Task<Status> CheckInputs(const RecipeJob& job);
  // Returns the delay before the next attempt.
  Task<Duration> HandleResult(Backlog& backlog, ObjectId object, JobResult result);
  // Allows the version to become lost. It is still regenerated if its inputs or workers return.
  Task<> RecordFailure(ObjectId object, std::string reason);

  const LeaderContext& context_;
  LeaderClient& leaders_;
  std::map<BacklogKey, Backlog> backlogs_;
  TaskGroup tasks_;
};

}  // namespace rostrum
