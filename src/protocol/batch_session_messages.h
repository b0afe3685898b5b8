// A client's requests about many versions at once.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/batch_messages.h"
#include "protocol/selection_messages.h"
#include "protocol/session_messages.h"

namespace rostrum::session {

// The objects of one reply cost at most this much together. It bounds the memory that the reply
// pins, and the bytes that it carries.
inline constexpr uint64_t kMaxBatchCost = 16 * kMiB;

inline uint64_t GetBatchCost(const VersionRecord& record) {
  const uint64_t size = record.object.size;
  const uint64_t message_bytes = record.EstimateSize() + (record.object.IsInline() ? size : 0);
  return std::max(size, kMaxBatchCost / kMaxSelectedBytes * message_bytes);
}

struct GetManyReply {
  struct Entry {
    Status status;
    // With neither an error nor an object, the client asks again, in a batch that leaves this cost.
    uint64_t cost = 0;
    std::optional<ObjectReply> object;
    // If set, an inline object is here in the arena, and not in its `location`.
    std::optional<uint64_t> arena_offset;
  };

  std::vector<Entry> entries;  // One for each key.
  DataLocation location;       // Shared, if it has the one pin of all the `arena_offset`s.
};

struct GetManyRequest {
  static constexpr MessageType kType{Plane::kSession, "session.GetMany"};
  using Reply = GetManyReply;

  std::vector<VersionKey> keys;
  std::optional<Epoch> start_epoch;  // See LookupRequest.
  Duration timeout{};
};

// Returns the clock of each shard that can have a name which matches `pattern`.
struct BeginScanRequest {
  static constexpr MessageType kType{Plane::kSession, "session.BeginScan"};
  using Reply = std::map<RaftGroupId, ShardClock>;

  std::string pattern;
  Duration timeout{};
};

struct RetireMatchingRequest {
  static constexpr MessageType kType{Plane::kSession, "session.RetireMatching"};
  using Reply = rostrum::RetireMatchingRequest::Reply;

  rostrum::RetireMatchingRequest shard_request;
  Duration timeout{};
};

}  // namespace rostrum::session
