#include "directory/state/claim_table.h"

#include <algorithm>

namespace rostrum {

bool ClaimTable::IsFenced(const ReplicaId& replica) const {
  const auto entry = fences_.find(replica.node);
  if (entry == fences_.end()) return false;
  const Fence& fence = entry->second;
  return replica.generation < fence.floor || fence.generations.contains(replica.generation);
}

void ClaimTable::FenceClaim(const ReplicaId& replica) {
  Fence& fence = fences_[replica.node];
  if (replica.generation >= fence.floor) fence.generations.insert(replica.generation);
}

void ClaimTable::FenceClaimsBelow(NodeId node, Generation floor) {
  Fence& fence = fences_[node];
  fence.floor = std::max(fence.floor, floor);
  fence.generations.erase(fence.generations.begin(), fence.generations.lower_bound(fence.floor));
}

void ClaimTable::AddDrop(const DroppedReplica& drop) {
  const auto [entry, is_new] = drop_ids_[drop.replica.node].try_emplace(drop.replica.generation);
  if (is_new) entry->second = drops_.InsertRow(drop);
}

void ClaimTable::ConfirmDrop(NodeId node, Generation generation) {
  auto& ids = drop_ids_[node];
  const auto entry = ids.find(generation);
  if (entry == ids.end()) return;
  drops_.EraseRow(entry->second);
  ids.erase(entry);
}

std::vector<DroppedReplica> ClaimTable::ListDrops() const {
  std::vector<DroppedReplica> drops;
  DropTable::Cursor cursor(drops_);
  while (const DroppedReplica* drop = cursor.ReadNextRow().second) drops.push_back(*drop);
  return drops;
}

std::vector<ObjectId> ClaimTable::ListDroppedObjects(NodeId node) const {
  std::vector<ObjectId> objects;
  if (const auto ids = drop_ids_.find(node); ids != drop_ids_.end()) {
    for (const auto& [generation, id] : ids->second) objects.push_back(drops_.GetRow(id).object);
  }
  return objects;
}

void ClaimTable::ForgetNode(NodeId node) {
  for (const auto& [generation, id] : drop_ids_[node]) drops_.EraseRow(id);
  drop_ids_.erase(node);
  fences_.erase(node);
}

bool ClaimTable::RestoreDrop(DropId id, const DroppedReplica& drop) {
  return drops_.RestoreRow(id, drop) &&
         drop_ids_[drop.replica.node].emplace(drop.replica.generation, id).second;
}

}  // namespace rostrum
