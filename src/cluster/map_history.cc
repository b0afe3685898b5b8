#include "cluster/map_history.h"

#include <algorithm>

namespace rostrum {
namespace {

// About 100 KB of memory. A larger space keeps the deltas of a restart of every node.
constexpr size_t kMinDeltaEntryCount = 512;

size_t CountEntries(const MapDelta& delta) {
  return 1 + delta.changes.nodes.size() + delta.changes.streams.size() +
         delta.changed_placements.size();
}

}  // namespace

bool MapHistory::ApplyDelta(const MapDelta& delta) {
  if (delta.base_epoch != map_->epoch || delta.changes.epoch <= map_->epoch) return false;
  auto map = std::make_shared<ClusterMap>(*map_);
  if (!ApplyMapDelta(*map, delta)) return false;
  map_ = std::move(map);
  delta_entry_count_ += CountEntries(deltas_.emplace_back(delta));
  while (delta_entry_count_ > kMinDeltaEntryCount + map_->nodes.size()) {
    delta_entry_count_ -= CountEntries(deltas_.front());
    deltas_.pop_front();
  }
  return true;
}

bool MapHistory::ReplaceMap(ClusterMap map) {
  if (map.epoch <= map_->epoch) return false;
  *this = {};
  map_ = std::make_shared<ClusterMap>(std::move(map));
  return true;
}

FetchMapReply MapHistory::GetChangesSince(Epoch base_epoch) const {
  if (base_epoch >= map_->epoch) return {};
  const auto first = std::ranges::find(deltas_, base_epoch, &MapDelta::base_epoch);
  if (first == deltas_.end()) return {.map = *map_};
  return {.deltas = {first, deltas_.end()}};
}

}  // namespace rostrum
