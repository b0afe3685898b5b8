// Messages that divide the capacity of a full space among puts and repair.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "protocol/message.h"
#include "protocol/records.h"

namespace rostrum {

struct NameLag {
  // A group in the stream's `until_consumed` has acknowledged every version of the name, or the
  // stream has a run and `keep_steps` but no group. Other names' versions may then be unable to
  // retire before this name's next one.
  bool may_lag = false;
  bool has_live_step = false;
  // In a run, the step after the newest complete one.
  std::optional<int64_t> min_pending_step;
  std::optional<int64_t> last_pending_step;  // The highest of those of the name's live versions.
};

struct IsNameLaggingRequest {
  static constexpr MessageType kType{Plane::kConsensus, "IsNameLagging"};
  using Reply = NameLag;

  RaftGroupId shard{};
  std::string name;
};

// Takes each name's lowest live step from `min_step`, and returns the highest of them. One name has
// omitted every step in between, so none of those completes. The reply has no value without such a
// step, and is the highest possible step if the stream has too many names to visit.
struct SkipOmittedStepsRequest {
  static constexpr MessageType kType{Plane::kConsensus, "SkipOmittedSteps"};
  using Reply = std::optional<int64_t>;

  RaftGroupId shard{};
  std::string stream;
  int64_t min_step = 0;
};

// Fails with kBackpressure unless the node would admit a replica of a put now. It reserves nothing.
struct CheckCapacityRequest {
  static constexpr MessageType kType{Plane::kData, "CheckCapacity"};
  using Reply = EmptyReply;

  ObjectDescriptor object;
};

// Lowers the number of missing replicas that the holder of a version with lineage counts against
// its limit. If it is lost, the holder counts too many until the version retires.
struct MissingReplicasNotice {
  static constexpr MessageType kType{Plane::kData, "MissingReplicas"};

  ObjectId object;
  uint32_t missing_replica_count = 0;
};

// Returns those of `objects` that rely on their lineage, and how many replicas each of them lacks.
struct CountMissingReplicasRequest {
  static constexpr MessageType kType{Plane::kConsensus, "CountMissingReplicas"};
  using Reply = std::map<ObjectId, uint32_t>;

  RaftGroupId shard{};
  std::vector<ObjectId> objects;
};

}  // namespace rostrum
