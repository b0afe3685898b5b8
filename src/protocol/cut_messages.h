// Requests that take and read a cut: the states that all directory shards had at one instant. See
// docs/checkpoints.md. All are idempotent.
#pragma once

#include <chrono>
#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "base/ids.h"
#include "protocol/fragment.h"
#include "protocol/message.h"
#include "rostrum/types.h"

namespace rostrum {

// A leader forgets a cut that no request has named for this long.
inline constexpr Duration kCutLifetime = std::chrono::seconds(15);
inline constexpr Duration kMaxCutHoldTime = std::chrono::seconds(1);

// One shard's part of a cut. A new leader keeps its pins, but fails the other requests with
// kNotFound.
struct ShardCut {
  RaftGroupId shard{};
  uint64_t id = 0;
  Duration log_time{};
  Epoch epoch{};  // Of the shard's map.
};

// Has the leader hold all requests that change names or versions, for at most `hold_time`. Once the
// earlier ones have applied, it captures the state, and pins the versions in it.
struct BeginCutRequest {
  static constexpr MessageType kType{Plane::kConsensus, "BeginCut"};
  using Reply = ShardCut;

  RaftGroupId shard{};
  uint64_t attempt = 0;  // Random.
  Duration hold_time{};
  std::set<std::string> streams;  // Those to pin. Empty means all.
};

// A linearizable read that ends the hold. Returns whether the state is still that of the cut.
struct ConfirmCutRequest {
  static constexpr MessageType kType{Plane::kConsensus, "ConfirmCut"};
  using Reply = bool;

  RaftGroupId shard{};
  uint64_t cut_id = 0;
};

// Returns the fragments of the parts of the state's snapshot from `first_index`, and none after the
// last. The index must repeat the previous request or continue its reply.
struct ReadCutRequest {
  static constexpr MessageType kType{Plane::kConsensus, "ReadCut"};
  using Reply = std::vector<Fragment>;

  RaftGroupId shard{};
  uint64_t cut_id = 0;
  uint64_t first_index = 0;
};

// The size of a set of replicas.
struct ReplicaBytes {
  uint64_t total = 0;
  uint64_t durable = 0;  // Of the streams with disk durability, which RAM cannot hold instead.
  uint64_t replica_count = 0;

  void AddReplicas(uint64_t byte_count, Durability durability) {
    total += byte_count;
    if (durability == Durability::kDisk) durable += byte_count;
  }
};

// Unpins the versions that were older than `max_age` at the cut. A negative age ends the cut.
// Returns the size of the replicas that only the cut still keeps.
struct RenewCutRequest {
  static constexpr MessageType kType{Plane::kConsensus, "RenewCut"};
  using Reply = ReplicaBytes;

  RaftGroupId shard{};
  uint64_t cut_id = 0;
  Duration max_age{};
};

namespace session {

struct SpaceCut {
  std::vector<ShardCut> shards;  // Not empty.
  uint32_t lost_shard_count = 0;
};

// Repeats the attempt until every shard confirms it.
struct TakeCutRequest {
  static constexpr MessageType kType{Plane::kSession, "session.TakeCut"};
  using Reply = SpaceCut;

  bool skips_lost_shards = false;
  Duration timeout{};
  std::set<std::string> streams;  // See BeginCutRequest.
};

struct ReadCutRequest {
  static constexpr MessageType kType{Plane::kSession, "session.ReadCut"};
  using Reply = std::vector<Fragment>;

  rostrum::ReadCutRequest shard_request;
  Duration timeout{};
};

// Returns the sum over the shards that answer.
struct RenewCutRequest {
  static constexpr MessageType kType{Plane::kSession, "session.RenewCut"};
  using Reply = ReplicaBytes;

  std::vector<ShardCut> shards;
  Duration max_age{};
  Duration timeout{};
};

}  // namespace session
}  // namespace rostrum
