// Messages between a subscriber's node and the leaders of the directory shards.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/ids.h"
#include "protocol/message.h"

namespace rostrum {

// Returns the nodes whose subscribers will read the next version of `name`. It is a hint for
// replica placement, answered from the leader's soft state.
struct FindConsumersRequest {
  static constexpr MessageType kType{Plane::kConsensus, "FindConsumers"};
  using Reply = std::vector<NodeId>;

  GroupId shard{};
  std::string name;
  uint64_t size = 0;
  NodeId producer{};
};

}  // namespace rostrum
