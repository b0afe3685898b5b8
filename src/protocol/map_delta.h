#pragma once

#include <map>
#include <string>
#include <vector>

#include "protocol/cluster_map.h"

namespace rostrum {

// The difference between two cluster maps. A map of 1,000 nodes has about 100 KB, and the delta for
// one failure about 200 bytes.
struct MapDelta {
  Epoch base_epoch{};
  // The newer map with only its changed nodes and streams, and without its placements.
  ClusterMap changes;
  std::map<RaftGroupId, RaftGroupPlacement> changed_placements;
  std::vector<std::string> removed_streams;
};

// `target` must have every node and shard of `base`.
MapDelta ComputeMapDelta(const ClusterMap& base, const ClusterMap& target);

// Returns false, and leaves `map` unchanged, unless `delta` is based on its epoch.
[[nodiscard]] bool ApplyMapDelta(ClusterMap& map, const MapDelta& delta);

}  // namespace rostrum
