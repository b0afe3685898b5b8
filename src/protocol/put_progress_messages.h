// The messages about a put's incomplete copies, beside those of replica_messages.h.
#pragma once

#include "protocol/replica_messages.h"

namespace rostrum {

// From a receiving node to the put's coordinator. It needs no request, so it also arrives while the
// receiver's inbound link is congested.
struct ReplicaProgressNotice {
  static constexpr MessageType kType{Plane::kData, "ReplicaProgress"};

  ObjectId object;
  NodeId node{};
  ReplicaProgress progress;
};

// From a reader on the same node, which has seen the object's committed record. It ends the put's
// lease, if there is one, and leaves an incomplete copy in RAM to the reader as a cache copy.
struct ReleasePutCopyRequest {
  static constexpr MessageType kType{Plane::kData, "ReleasePutCopy"};
  using Reply = EmptyReply;

  ObjectId object;
};

}  // namespace rostrum
