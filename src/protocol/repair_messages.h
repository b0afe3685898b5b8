// Messages with which a shard's leader finds slow repairs, and compares the targets of one.
#pragma once

#include <cstdint>

#include "base/ids.h"
#include "protocol/message.h"

namespace rostrum {

// Returns how many bytes of `object` the node has received, which is 0 if it has no copy.
struct GetRepairProgressRequest {
  static constexpr MessageType kType{Plane::kData, "GetRepairProgress"};
  using Reply = uint64_t;

  ObjectId object;
};

// Returns how many object bytes the node has sent for any purpose, since its process started.
struct GetSentBytesRequest {
  static constexpr MessageType kType{Plane::kData, "GetSentBytes"};
  using Reply = uint64_t;
};

// Fails the ReplicateVersionRequests that are still fetching `object`, with kCancelled. A complete
// copy is offered regardless, and the shard decides on it (I3).
struct CancelRepairNotice {
  static constexpr MessageType kType{Plane::kData, "CancelRepair"};

  ObjectId object;
};

}  // namespace rostrum
