#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include "base/ids.h"
#include "rostrum/types.h"

namespace rostrum {

// An event that counts towards a group member's `max_in_flight`.
struct InFlightEvent {
  std::string name;
  Version version = 0;
  Epoch epoch{};  // See ShardEvent.
  uint32_t delivery_count = 0;
  bool is_lost = false;
};

// A client passes at most twice this many to its next node, which keeps the request within a frame.
inline constexpr size_t kMaxListedInFlightCount = 16384;

}  // namespace rostrum
