#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "cluster/cluster_view.h"

namespace rostrum {

// Returns a few responsive nodes that do not vote in `group`.
inline std::vector<NodeId> SampleRelays(const ClusterView& view, RaftGroupId group, uint32_t seed) {
  constexpr size_t kMaxRelayCount = 3;
  const auto& nodes = view.map().nodes;
  std::vector<NodeId> relays;
  if (!view.map().HasRaftGroup(group)) return relays;
  for (size_t offset = 0; offset < nodes.size() && relays.size() < kMaxRelayCount; ++offset) {
    const NodeId node = nodes.nth((seed + offset) % nodes.size())->first;
    if (node != view.local_node() && view.IsResponsive(node) &&
        std::ranges::count(view.map().GetPlacement(group).voters, node) == 0) {
      relays.push_back(node);
    }
  }
  return relays;
}

}  // namespace rostrum
