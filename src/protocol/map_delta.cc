#include "protocol/map_delta.h"

#include <boost/pfr/tuple_size.hpp>

#include "base/sorted_maps.h"

namespace rostrum {
namespace {

void CopyScalarFields(const ClusterMap& source, ClusterMap& destination) {
  static_assert(boost::pfr::tuple_size_v<ClusterMap> == 14, "a delta must cover every field");
  destination.epoch = source.epoch;
  destination.is_ready = source.is_ready;
  destination.tolerated_failures = source.tolerated_failures;
  destination.failure_domain = source.failure_domain;
  destination.phase = source.phase;
  destination.phase_epoch = source.phase_epoch;
  destination.feature_level = source.feature_level;
  destination.forgotten_deletion_epoch = source.forgotten_deletion_epoch;
  destination.interrupted_restart_epoch = source.interrupted_restart_epoch;
  destination.follows_clean_stop = source.follows_clean_stop;
}

template <typename Map>
Map SelectChangedEntries(const Map& base, const Map& target) {
  Map changed;
  VisitEntryPairs(base, target, [&](const auto& key, const auto* previous, const auto* value) {
    if (value != nullptr && (previous == nullptr || *previous != *value))
      changed.emplace_hint(changed.end(), key, *value);
  });
  return changed;
}

}  // namespace

MapDelta ComputeMapDelta(const ClusterMap& base, const ClusterMap& target) {
  MapDelta delta{.base_epoch = base.epoch};
  CopyScalarFields(target, delta.changes);
  delta.changes.nodes = SelectChangedEntries(base.nodes, target.nodes);
  delta.changes.streams = SelectChangedEntries(base.streams, target.streams);
  for (const auto& [stream, entry] : base.streams) {
    if (!target.streams.contains(stream)) delta.removed_streams.push_back(stream);
  }
  for (const RaftGroupId group : target.ListRaftGroups()) {
    if (!base.HasRaftGroup(group) || base.GetPlacement(group) != target.GetPlacement(group)) {
      delta.changed_placements.emplace(group, target.GetPlacement(group));
    }
  }
  return delta;
}

bool ApplyMapDelta(ClusterMap& map, const MapDelta& delta) {
  if (delta.base_epoch != map.epoch) return false;
  CopyScalarFields(delta.changes, map);
  // Each single insertion would move half of the entries.
  decltype(map.nodes) new_nodes;
  for (const auto& [node, entry] : delta.changes.nodes) {
    const auto existing = map.nodes.find(node);
    (existing == map.nodes.end() ? new_nodes[node] : existing->second) = entry;
  }
  if (!new_nodes.empty())
    map.nodes.insert(boost::container::ordered_unique_range, new_nodes.begin(), new_nodes.end());
  for (const auto& [stream, entry] : delta.changes.streams) map.streams[stream] = entry;
  for (const std::string& stream : delta.removed_streams) map.streams.erase(stream);
  for (const auto& [group, placement] : delta.changed_placements) {
    if (ToInteger(group) == map.shards.size()) map.shards.emplace_back();
    if (map.HasRaftGroup(group)) map.GetPlacement(group) = placement;
  }
  return true;
}

}  // namespace rostrum
