// Messages that divide the capacity of a full space among puts and repair.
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

// A shard's periodic notice to a node that has returned, while versions that it held await repair.
struct ReserveForRepairNotice {
  static constexpr MessageType kType{Plane::kData, "ReserveForRepair"};

  GroupId shard{};
  uint64_t byte_count = 0;
  uint64_t copy_count = 0;
};

}  // namespace rostrum
