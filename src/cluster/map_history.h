#pragma once

#include <cstddef>
#include <deque>
#include <memory>

#include "cluster/membership_messages.h"

namespace rostrum {

// A node's newest cluster map, and the recent deltas with which other nodes catch up.
class MapHistory {
 public:
  const std::shared_ptr<const ClusterMap>& map() const { return map_; }

  // These return whether the map advanced.
  bool ApplyDelta(const MapDelta& delta);
  bool ReplaceMap(ClusterMap map);

  FetchMapReply GetChangesSince(Epoch base_epoch) const;

 private:
  std::shared_ptr<const ClusterMap> map_ = std::make_shared<ClusterMap>();
  std::deque<MapDelta> deltas_;  // Consecutive, and ending at `map_`.
  size_t delta_entry_count_ = 0;
};

}  // namespace rostrum
