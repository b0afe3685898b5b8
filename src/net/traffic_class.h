#pragma once

#include <cstdint>

namespace rostrum {

enum class TrafficClass : uint8_t {
  kForeground = 0,  // A put or get waits for it.
  kBackground = 1,  // Repair, overflow and broadcasts: below the foreground, with a minimum share.
  kOverdue = 2,     // Repair that the minimum share has not completed in time.
};

}  // namespace rostrum
