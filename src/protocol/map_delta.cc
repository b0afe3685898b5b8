#include "protocol/map_delta.h"

#include <boost/pfr/tuple_size.hpp>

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
  for (const auto& entry : target) {
    const auto previous = base.find(entry.first);
    if (previous == base.end() || *previous != entry) changed.insert(changed.end(), entry);
  }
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
  for (const GroupId group : target.ListGroups()) {
    if (!base.HasGroup(group) || base.GetPlacement(group) != target.GetPlacement(group)) {
      delta.changed_placements.emplace(group, target.GetPlacement(group));
    }
  }
  return delta;
}

bool ApplyMapDelta(ClusterMap& map, const MapDelta& delta) {
  if (delta.base_epoch != map.epoch) return false;
  CopyScalarFields(delta.changes, map);
  for (const auto& [node, entry] : delta.changes.nodes) map.nodes[node] = entry;
  for (const auto& [stream, entry] : delta.changes.streams) map.streams[stream] = entry;
  for (const std::string& stream : delta.removed_streams) map.streams.erase(stream);
  for (const auto& [group, placement] : delta.changed_placements) {
    if (ToInteger(group) == map.shards.size()) map.shards.emplace_back();
    if (map.HasGroup(group)) map.GetPlacement(group) = placement;
  }
  return true;
}

}  // namespace rostrum
