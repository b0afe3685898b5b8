#include "directory/state/map_update.h"

#include <functional>

#include "base/sorted_maps.h"

namespace rostrum {
namespace {

// Adds to `changes` the entries whose projections differ.
template <typename Map, typename Changes>
void CollectChanges(const Map& old_entries, const Map& new_entries, auto project,
                    Changes& changes) {
  VisitEntryPairs(old_entries, new_entries,
                  [&](const auto& key, const auto* previous, const auto* value) {
                    if (value == nullptr) {
                      changes[key] = std::nullopt;
                    } else if (previous == nullptr || project(*previous) != project(*value)) {
                      changes[key] = project(*value);
                    }
                  });
}

UpdateMapCommand::Node ProjectNode(const NodeEntry& entry) {
  return {entry.domain, entry.incarnation, entry.state, entry.join_epoch, entry.contact.rack};
}

}  // namespace

UpdateMapCommand MakeMapUpdate(const ClusterMap& applied_map, const ClusterMap& new_map,
                               uint64_t memory_budget_bytes) {
  UpdateMapCommand update{.base_epoch = applied_map.epoch,
                          .epoch = new_map.epoch,
                          .phase = new_map.phase,
                          .phase_epoch = new_map.phase_epoch,
                          .tolerated_failures = new_map.tolerated_failures,
                          .shard_count = static_cast<uint16_t>(new_map.shards.size()),
                          .memory_budget_bytes = memory_budget_bytes,
                          .forgotten_deletion_epoch = new_map.forgotten_deletion_epoch};
  CollectChanges(applied_map.nodes, new_map.nodes, ProjectNode, update.nodes);
  CollectChanges(applied_map.streams, new_map.streams, std::identity(), update.streams);
  return update;
}

void ApplyMapUpdate(const UpdateMapCommand& update, ClusterMap& applied_map) {
  applied_map.epoch = update.epoch;
  applied_map.phase = update.phase;
  applied_map.phase_epoch = update.phase_epoch;
  applied_map.forgotten_deletion_epoch = update.forgotten_deletion_epoch;
  applied_map.tolerated_failures = update.tolerated_failures;
  applied_map.shards.resize(update.shard_count);
  for (const auto& [id, node] : update.nodes) {
    if (node) {
      applied_map.nodes[id] = {.domain = node->domain,
                               .incarnation = node->incarnation,
                               .state = node->state,
                               .join_epoch = node->join_epoch};
      applied_map.nodes[id].contact.rack = node->rack;
    } else {
      applied_map.nodes.erase(id);
    }
  }
  for (const auto& [name, stream] : update.streams) {
    if (stream) {
      applied_map.streams[name] = *stream;
    } else {
      applied_map.streams.erase(name);
    }
  }
}

}  // namespace rostrum
