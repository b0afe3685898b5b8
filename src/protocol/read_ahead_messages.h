// What a reader's node asks of a holder before it needs a version.
#pragma once

#include "base/ids.h"
#include "protocol/message.h"

namespace rostrum {

// Has the node load its copy from disk into RAM. The reply follows the load, and is false if the
// copy was already in RAM. Fails with kBackpressure if there is no RAM to spare.
struct LoadCopyRequest {
  static constexpr MessageType kType{Plane::kData, "LoadCopy"};
  using Reply = bool;

  ObjectId object;
};

// The reader no longer needs a loaded copy, so the node may evict it for the next one.
struct CopyReadNotice {
  static constexpr MessageType kType{Plane::kData, "CopyRead"};

  ObjectId object;
};

}  // namespace rostrum
