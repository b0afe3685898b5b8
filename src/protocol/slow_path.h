#pragma once

#include <cstdint>

#include "base/ids.h"

namespace rostrum {

// A source from which a detour has lately been faster than the direct path. The rates are those of
// one connection.
struct SlowPath {
  NodeId source{};
  uint64_t direct_bytes_per_second = 0;
  uint64_t detour_bytes_per_second = 0;
};

}  // namespace rostrum
