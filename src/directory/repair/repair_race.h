#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "base/future.h"
#include "net/rpc.h"
#include "protocol/records.h"

namespace rostrum {

// The attempts to add one replica of an object, each on its own target. A shard cannot tell a slow
// path from a source that is busy with other shards' repairs, so it compares a second attempt with
// the first. The attempt with the most bytes is never cancelled before another has succeeded.
class RepairRace {
 public:
  RepairRace(Rpc& rpc, const ObjectDescriptor& object, Duration comparison_interval)
      : rpc_(rpc),
        object_(object.id),
        size_(object.size),
        chunk_size_(object.chunk_size),
        comparison_interval_(comparison_interval) {}

  // `replication` has `target` fetch and offer the object. Requires that outcome() is not ready.
  void StartAttempt(NodeId target, Task<Status> replication);
  // Asks the only attempt's target for its progress, and extrapolates from the first call that
  // found any. Returns nothing until then.
  Task<std::optional<double>> EstimateRemainingSeconds();
  // Returns once at most one attempt is left. The second attempt must have started right after a
  // call of EstimateRemainingSeconds. Below `min_bytes_per_second` it is cancelled without waiting
  // for further chunks, unless it is clearly faster than the first.
  Task<> CancelSlowerAttempt(double min_bytes_per_second);

  // True once EstimateRemainingSeconds has a sample from which to extrapolate.
  bool HasProgress() const { return first_progress_.received_bytes > 0; }
  // The targets of the running attempts, oldest first.
  const std::vector<NodeId>& targets() const { return targets_; }
  // The first success, or the failure of the last running attempt.
  const Future<Status>& outcome() const { return outcome_; }

 private:
  struct Progress {
    uint64_t received_bytes = 0;
    TimePoint time;
  };

  Task<Result<uint64_t>> FetchReceivedBytes(NodeId target);
  Task<> RunAttempt(NodeId target, Task<Status> replication);
  void CancelAttempt(NodeId target);

  Rpc& rpc_;
  const ObjectId object_;
  const uint64_t size_;
  const uint64_t chunk_size_;
  const Duration comparison_interval_;
  const Future<Status> outcome_{rpc_.loop()};
  std::vector<NodeId> targets_;
  Progress first_progress_;  // These two belong to the oldest attempt.
  Progress last_progress_;
  std::map<NodeId, TaskGroup> attempts_;
};

}  // namespace rostrum
