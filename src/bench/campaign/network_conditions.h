#pragma once

#include <cstdint>
#include <vector>

#include "bench/campaign/network_config.h"
#include "launch/shaped_network.h"

namespace rostrum {

// The host of each rank.
struct RankHosts {
  std::vector<uint32_t> producers;
  std::vector<uint32_t> consumers;
};

// Gives `network` the links and paths that `config` has in one draw.
Status ApplyNetworkConditions(const NetworkConfig& config, uint64_t draw_index,
                              const RankHosts& hosts, const ShapedNetwork& network);

}  // namespace rostrum
