// The messages of ConditionMonitor.
#pragma once

#include <cstdint>

#include "protocol/message.h"
#include "protocol/node_condition.h"

namespace rostrum {

// Returns the percentage of one measurement for which the receiver's process is stalled.
struct MeasureStallsRequest {
  static constexpr MessageType kType{Plane::kControl, "MeasureStalls"};
  using Reply = uint8_t;
};

// Returns the receiver's condition, also the parts that only a voter announces.
struct GetConditionRequest {
  static constexpr MessageType kType{Plane::kControl, "GetCondition"};
  using Reply = NodeCondition;
};

// From another plane of the same node, which has a lasting client.
struct RankPresenceNotice {
  static constexpr MessageType kType{Plane::kControl, "RankPresence"};

  Duration duration{};
};

// From the same node's LinkMonitor. See NodeCondition.
struct LinkConditionNotice {
  static constexpr MessageType kType{Plane::kControl, "LinkCondition"};

  uint64_t link_bytes_per_second = 0;
  uint64_t peer_link_bytes_per_second = 0;
};

}  // namespace rostrum
