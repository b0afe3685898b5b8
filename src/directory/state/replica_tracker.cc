#include "directory/state/replica_tracker.h"

#include <algorithm>
#include <utility>

#include "protocol/names.h"

namespace rostrum {

Health ReplicaTracker::GetHealth(VersionId id) const {
  if (!catalog_.versions().Contains(id)) return Health::kProtected;
  const VersionRow& row = catalog_.GetVersion(id);
  const Health health = AssessHealth(row.replicas, map_, GetRequiredProtection(id));
  return health == Health::kUnavailable && row.IsLossCurrent(map_) ? Health::kLost : health;
}

Protection ReplicaTracker::GetPromisedProtection(VersionId id) const {
  Protection protection = map_.GetProtection(catalog_.GetNameOf(id).name());
  protection.replica_count = std::max(
      protection.replica_count, lineage_.GetPinnedReplicaCount(catalog_.GetVersion(id).object));
  return protection;
}

Protection ReplicaTracker::GetRequiredProtection(VersionId id) const {
  Protection protection = GetPromisedProtection(id);
  if (lineage_.ProvidesProtection(catalog_.GetVersion(id).object, protection)) {
    protection.replica_count = 1;
  }
  return protection;
}

std::vector<VersionId> ReplicaTracker::ScanDegradedVersions(
    std::optional<VersionId>& cursor) const {
  constexpr size_t kMaxVisitCount = 1 << 18;  // A visit reads one byte.
  std::vector<VersionId> ids;
  uint32_t index = ToInteger(cursor.value());
  const size_t end_index = std::min(health_.size(), index + kMaxVisitCount);
  for (; index < end_index && ids.size() < kScanStepSize; ++index) {
    if (health_[index] != Health::kProtected) ids.push_back(VersionId{index});
  }
  cursor = index < health_.size() ? std::optional(VersionId{index}) : std::nullopt;
  return ids;
}

bool ReplicaTracker::ScanForVersionOnlyOn(const std::vector<NodeId>& nodes,
                                          std::optional<HolderCursor>& cursor) const {
  constexpr size_t kMaxVisitCount = 8 * kScanStepSize;  // A visit changes nothing.
  const auto is_elsewhere = [&](const Replica& replica) {
    return map_.IsLive(replica.node, replica.incarnation) &&
           !std::ranges::binary_search(nodes, replica.node);
  };
  bool is_found = false;
  size_t visit_count = 0;
  for (HolderCursor& position = cursor.value(); position.node_index < nodes.size() && !is_found;
       position = {position.node_index + 1}) {
    const auto entry = versions_by_node_.find(nodes[position.node_index]);
    if (entry == versions_by_node_.end()) continue;
    entry->second.VisitIds(position.version, [&](VersionId id) {
      is_found = std::ranges::none_of(catalog_.GetVersion(id).replicas, is_elsewhere);
      position.version = GetSuccessor(id);
      return !is_found && ++visit_count < kMaxVisitCount;
    });
    if (visit_count == kMaxVisitCount) return false;
  }
  cursor.reset();
  return is_found;
}

size_t ReplicaTracker::CountReplicas(NodeId node) const {
  const auto count_versions = [node](const auto& index) {
    const auto entry = index.find(node);
    return entry == index.end() ? 0 : entry->second.size();
  };
  return count_versions(versions_by_node_) - count_versions(lost_versions_by_node_);
}

ReplicaList ReplicaTracker::FilterClaims(const std::vector<ReplicaClaim>& claims) const {
  ReplicaList replicas;
  for (const ReplicaClaim& claim : claims) {
    const Replica replica = Replica::FromClaim(claim);
    if (GetPermissions(replica, map_).is_permanent && !claims_.IsFenced(claim.id) &&
        std::ranges::count(replicas, replica.node, &Replica::node) == 0) {
      replicas.push_back(replica);
    }
  }
  return replicas;
}

void ReplicaTracker::AddVersion(VersionId id) {
  health_.resize(std::max<size_t>(health_.size(), ToInteger(id) + 1), Health::kProtected);
  is_counted_as_lost_.resize(health_.size());
  for (const Replica& replica : catalog_.GetVersion(id).replicas) {
    versions_by_node_[replica.node].InsertId(id);
  }
  counters_.AddVersion(id, Health::kProtected);
  ChargeLineage(id, 1);
  UpdateHealth(id);
}

void ReplicaTracker::RemoveVersion(VersionId id) {
  const VersionRow& row = catalog_.GetVersion(id);
  effects_.removed_versions.push_back({row.object, row.version, row.size, row.checksum,
                                       row.commit_time, row.kind, row.chunk_size_log2,
                                       std::string(GetStreamName(catalog_.GetNameOf(id).name()))});
  if (!catalog_.IsDetached(id)) RecordRetiredStep(id);
  // No fence is needed: an offer finds no record, and PutHistory stops a repeated commit.
  for (const Replica& replica : catalog_.GetVersion(id).replicas) DropReplica(id, replica);
  surplus_versions_.erase(id);
  ChargeLineage(id, -1);
  counters_.SubtractVersion(id, GetCountedHealth(id));
  health_[ToInteger(id)] = Health::kProtected;
  is_counted_as_lost_[ToInteger(id)] = false;
}

void ReplicaTracker::RecordRetiredStep(VersionId id) {
  const VersionRow& row = catalog_.GetVersion(id);
  if (row.step_state == StepState::kCurrent)
    effects_.retired_steps.push_back({std::string(catalog_.GetNameOf(id).name()), row.step});
}

void ReplicaTracker::DetachVersion(VersionId id) {
  RecordRetiredStep(id);
  counters_.SubtractVersion(id, GetCountedHealth(id));
  catalog_.DetachVersion(id);
  effects_.retired_inputs.push_back(lineage_.GetOriginalId(catalog_.GetVersion(id).object));
}

std::optional<Version> ReplicaTracker::DecideOffer(const ReplicaOffer& offer) {
  if (const std::optional<VersionId> id = catalog_.FindObject(offer.object)) {
    if (catalog_.GetVersion(*id).checksum == offer.checksum) {
      AcceptClaim(*id, offer.claim);
      ReassessVersion(*id, offer.replaces);
    }
    if (IsListed(*id, offer.claim.id)) return catalog_.GetVersion(*id).version;
  }
  claims_.FenceClaim(offer.claim.id);
  return std::nullopt;
}

void ReplicaTracker::RemoveBadReplica(ObjectId object, const ReplicaId& replica) {
  FenceClaim(replica);
  const std::optional<VersionId> id = catalog_.FindObject(object);
  if (!id || !IsListed(*id, replica)) return;
  RemoveReplica(*id, FindReplicaIndex(*id, replica.node).value());
  UpdateHealth(*id);
}

void ReplicaTracker::FenceClaim(const ReplicaId& claim) {
  if (map_.IsLive(claim.node, claim.incarnation)) claims_.FenceClaim(claim);
}

void ReplicaTracker::MarkLost(ObjectId object, Epoch probe_epoch) {
  const std::optional<VersionId> id = catalog_.FindObject(object);
  if (!id || GetHealth(*id) != Health::kUnavailable) return;
  catalog_.SetLost(*id, true);
  catalog_.GetMutableVersion(*id).probe_epoch = probe_epoch;
  UpdateHealth(*id);
}

void ReplicaTracker::ReassessVersion(VersionId id, std::optional<ReplicaId> replaced) {
  const Protection protection = GetRequiredProtection(id);
  while (const std::optional<size_t> index =
             FindSurplusReplica(catalog_.GetVersion(id).replicas, map_, protection, replaced,
                                /*considers_racks=*/rules_ >= ShardRules::kRelease5)) {
    RemoveReplica(id, *index);
  }
  surplus_versions_.erase(id);
  UpdateHealth(id);
  if (GetRecordedHealth(id) >= Health::kUnavailable) return;
  catalog_.SetLost(id, false);
  UpdateLineage(id);
}

void ReplicaTracker::InvalidateHealth(NodeId node) {
  if (versions_by_node_.contains(node)) refresh_cursors_[node] = VersionId{};
}

void ReplicaTracker::RefreshHealth() {
  size_t version_count = 0;
  while (HasStaleHealth()) {
    const auto cursor = refresh_cursors_.begin();
    if (const auto entry = versions_by_node_.find(cursor->first);
        entry != versions_by_node_.end()) {
      entry->second.VisitIds(cursor->second, [&](VersionId id) {
        UpdateHealth(id);
        if (HasSurplusReplica(id)) surplus_versions_.insert(id);
        cursor->second = GetSuccessor(id);
        return ++version_count < kRefreshStepSize;
      });
    }
    if (version_count == kRefreshStepSize) return;
    refresh_cursors_.erase(cursor);
  }
}

bool ReplicaTracker::HasSurplusReplica(VersionId id) const {
  return GetRecordedHealth(id) == Health::kProtected &&
         FindSurplusReplica(catalog_.GetVersion(id).replicas, map_, GetRequiredProtection(id),
                            /*replaced=*/std::nullopt, /*considers_racks=*/false);
}

std::optional<size_t> ReplicaTracker::FindReplicaIndex(VersionId id, NodeId node) const {
  const ReplicaList& replicas = catalog_.GetVersion(id).replicas;
  const auto replica = std::ranges::find(replicas, node, &Replica::node);
  return replica == replicas.end() ? std::nullopt
                                   : std::optional<size_t>(replica - replicas.begin());
}

bool ReplicaTracker::IsListed(VersionId id, const ReplicaId& replica) const {
  return std::ranges::count(catalog_.GetVersion(id).replicas, replica, &Replica::GetId) > 0;
}

void ReplicaTracker::AcceptClaim(VersionId id, const ReplicaClaim& claim) {
  // The floor of a fence also covers listed replicas, whose durability may still increase.
  if (claims_.IsFenced(claim.id) && !IsListed(id, claim.id)) return;
  ReplicaList& replicas = catalog_.GetMutableVersion(id).replicas;
  const std::optional<size_t> index = FindReplicaIndex(id, claim.id.node);
  if (!index) {
    replicas.push_back(Replica::FromClaim(claim));
    versions_by_node_[claim.id.node].InsertId(id);
    return;
  }
  Replica& listed = replicas[*index];
  if (listed.GetId() == claim.id) {
    listed.durability = std::max(listed.durability, claim.durability);
    listed.condition = std::max(listed.condition, claim.condition);
  } else if (listed.GetId() < claim.id) {
    // A node has one copy of an object, so its newer claim supersedes the listed one.
    FenceClaim(listed.GetId());
    listed = Replica::FromClaim(claim);
  }
}

void ReplicaTracker::RemoveReplica(VersionId id, size_t index) {
  ReplicaList& replicas = catalog_.GetMutableVersion(id).replicas;
  // A delayed duplicate of the replica's offer must not list the deleted copy again (I3).
  FenceClaim(replicas[index].GetId());
  DropReplica(id, replicas[index]);
  replicas.erase(&replicas[index]);
}

void ReplicaTracker::DropReplica(VersionId id, const Replica& replica) {
  if (GetRecordedHealth(id) == Health::kLost) UnindexLostReplica(id, replica.node);
  auto& indexed_ids = versions_by_node_[replica.node];
  indexed_ids.EraseId(id);
  if (replica.IsLive(map_)) {
    effects_.drops.push_back({catalog_.GetVersion(id).object, replica.GetId()});
    claims_.AddDrop(effects_.drops.back());
  } else if (indexed_ids.size() == 0) {
    versions_by_node_.erase(replica.node);
  }
}

void ReplicaTracker::UnindexLostReplica(VersionId id, NodeId node) {
  auto& lost_ids = lost_versions_by_node_[node];
  lost_ids.EraseId(id);
  if (lost_ids.size() == 0) lost_versions_by_node_.erase(node);
}

void ReplicaTracker::ChargeLineage(VersionId id, int64_t sign) {
  if (const OutputRow* output = lineage_.FindOutput(catalog_.GetVersion(id).object)) {
    catalog_.ChargeStream(catalog_.GetNameOf(id).name(),
                          sign * static_cast<int64_t>(EstimateMemory(output->lineage)));
  }
}

void ReplicaTracker::UpdateLineage(VersionId id) {
  const ObjectId object = catalog_.GetVersion(id).object;
  if (lineage_.FindOutput(object) == nullptr) return;
  const bool has_all_replicas = GetHealth(id) == Health::kProtected &&
                                !lineage_.ProvidesProtection(object, GetPromisedProtection(id));
  lineage_.UpdateOutput(object, [&](OutputRow& row) {
    row.failure.clear();
    if (has_all_replicas) row.state = OutputState::kIndependent;
  });
}

void ReplicaTracker::UpdateHealth(VersionId id) {
  const Health health = GetHealth(id);
  const Health counted_health = GetCountedHealth(id);
  for (const Replica& replica : catalog_.GetVersion(id).replicas) {
    if (health == Health::kLost) {
      lost_versions_by_node_[replica.node].InsertId(id);
    } else if (GetRecordedHealth(id) == Health::kLost) {
      UnindexLostReplica(id, replica.node);
    }
  }
  health_[ToInteger(id)] = health;
  is_counted_as_lost_[ToInteger(id)] =
      health >= Health::kUnavailable && catalog_.GetVersion(id).is_lost;
  counters_.ChangeHealth(id, counted_health, GetCountedHealth(id));
  if (health != Health::kProtected) effects_.degraded_versions.push_back(id);
}

}  // namespace rostrum
