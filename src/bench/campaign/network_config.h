#pragma once

#include <cstdint>
#include <vector>

#include "bench/history.h"

namespace rostrum {

// The network of a local campaign. docs/benchmarks.md describes each option. With `drift`, the
// uneven links and paths are drawn again in each such interval of the run.
struct NetworkConfig {
  uint64_t link_rate = 0;  // Bytes per second. With 0, the nodes use loopback.
  double link_spread = 0;
  double slow_paths = 0;
  double cut_paths = 0;
  uint64_t zone_rate = 0;
  Duration drift{};
  uint32_t seed = 0;

  uint64_t GetDrawIndex(Duration offset) const {
    return drift > Duration::zero() ? offset / drift : 0;
  }
  // Returns the link rate of each of `consumer_count` consumers, or zeros on loopback.
  std::vector<uint64_t> DrawConsumerRates(uint32_t consumer_count, uint64_t draw_index) const;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(NetworkConfig, link_rate, link_spread, slow_paths,
                                                cut_paths, zone_rate, drift, seed)

}  // namespace rostrum
