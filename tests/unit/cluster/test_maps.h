#pragma once

#include <fmt/core.h>

#include <vector>

#include "cluster/map_changes.h"

namespace rostrum {

inline constexpr NodeId kFirstNode = MakeNodeId("n0");

// Node i is on host i, and in rack i % `rack_count` unless that is 0.
inline std::vector<NodeDescription> DescribeNodes(uint32_t node_count, uint32_t rack_count) {
  std::vector<NodeDescription> nodes;
  for (uint32_t index = 0; index < node_count; ++index) {
    const std::string rack = rack_count == 0 ? "" : fmt::format("r{}", index % rack_count);
    nodes.push_back(
        {{fmt::format("n{}", index), fmt::format("h{}", index), rack}, ProcessId{index}});
  }
  return nodes;
}

inline ClusterMap CreateTestMap(uint32_t node_count, uint32_t rack_count,
                                uint32_t tolerated_failures = 1) {
  return *CreateInitialMap({tolerated_failures}, DescribeNodes(node_count, rack_count),
                           MakeNodeId("n0"));
}

}  // namespace rostrum
