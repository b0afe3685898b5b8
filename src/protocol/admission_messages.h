// What a put's coordinator asks a shard's leader when nodes refuse the put.
#pragma once

#include <string>

#include "base/ids.h"
#include "protocol/message.h"

namespace rostrum {

// Returns whether a group in the stream's `until_consumed` has acknowledged every version of
// `name`. That group may need the next version before it can release those of other names.
struct IsNameLaggingRequest {
  static constexpr MessageType kType{Plane::kConsensus, "IsNameLagging"};
  using Reply = bool;

  GroupId shard{};
  std::string name;
};

}  // namespace rostrum
