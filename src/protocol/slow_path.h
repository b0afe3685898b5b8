#pragma once

#include <cstdint>
#include <optional>

#include "base/ids.h"

namespace rostrum {

// A source from which a detour has lately been faster than the direct path. The rates are those of
// one connection.
struct SlowPath {
  NodeId source{};
  uint64_t direct_bytes_per_second = 0;
  uint64_t detour_bytes_per_second = 0;
  // Set instead of the rates if this pair of adapters has been silent while another has not.
  std::optional<uint8_t> silent_adapter_index;
};

}  // namespace rostrum
