#pragma once

#include <cstdint>

#include "protocol/message.h"

namespace rostrum {

struct LinkLoadReply {
  uint32_t connection_count = 0;  // Busy bulk connections, in both directions.
};

// Asks a node how busy it is, before using it as the relay of a detour.
struct LinkLoadRequest {
  static constexpr MessageType kType{Plane::kData, "LinkLoad"};
  using Reply = LinkLoadReply;
};

}  // namespace rostrum
