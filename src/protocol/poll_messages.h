#pragma once

#include "protocol/directory_messages.h"

namespace rostrum {

// Has another node make `lookup`, together with equal ones. The read stays linearizable.
struct SharedLookupRequest {
  static constexpr MessageType kType{Plane::kData, "SharedLookup"};
  using Reply = VersionRecord;

  LookupRequest lookup;
};

}  // namespace rostrum
