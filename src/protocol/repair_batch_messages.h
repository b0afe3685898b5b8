// Messages that repair or drain many inline objects at once.
#pragma once

#include <optional>
#include <vector>

#include "protocol/replica_messages.h"

namespace rostrum {

// Keeps the steps of the leader, the source and the target short (I13).
inline constexpr size_t kMaxRepairBatchSize = 128;

// Has the effect of each of `requests`, and returns their statuses. The node reads the objects
// from `source` with one request, and offers them in one log entry. The reply is empty if that
// read is still queued at the source. A repetition of the request then joins it.
struct ReplicateBatchRequest {
  static constexpr MessageType kType{Plane::kData, "ReplicateBatch"};
  using Reply = std::vector<Status>;

  NodeId source{};
  std::vector<ReplicateVersionRequest> requests;
};

// A ReadInlineRequest for each of `objects`. The element of one that fails is empty.
struct ReadInlineBatchRequest {
  static constexpr MessageType kType{Plane::kData, "ReadInlineBatch", Abandonment::kCancelsHandler};
  using Reply = std::vector<std::optional<Bytes>>;

  std::vector<ObjectId> objects;
};

}  // namespace rostrum
