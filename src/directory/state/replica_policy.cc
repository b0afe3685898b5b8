#include "directory/state/replica_policy.h"

#include <algorithm>
#include <array>

namespace rostrum {
namespace {

// Indexed by ReplicaState.
constexpr std::array<ReplicaPermissions, 6> kPermissions{{
    // is_readable, is_protection, is_permanent, permits_drop
    {true, true, true, true},      // kVerified
    {true, true, false, false},    // kDraining
    {false, true, true, false},    // kAwaitingRestart
    {false, false, false, false},  // kUnverified
    {false, false, false, false},  // kUnreadable
    {false, false, false, false},  // kDead
}};

// Log entries of format version 1 have no join epochs, and must replay to the same state.
bool PredatesColdStart(const NodeEntry& node, const ClusterMap& map) {
  return map.phase == SpacePhase::kRestarting && node.join_epoch != Epoch{} &&
         node.join_epoch < map.phase_epoch;
}

bool MeetsProtection(const ReplicaList& replicas, const ClusterMap& map, Protection protection,
                     bool ReplicaPermissions::*permission) {
  return ListCoveredDomains(replicas, map, protection.durability, permission).size() >=
         protection.replica_count;
}

}  // namespace

std::vector<ReplicaId> ListReplicaIds(const ReplicaList& replicas) {
  std::vector<ReplicaId> ids(replicas.size());
  std::ranges::transform(replicas, ids.begin(), &Replica::GetId);
  return ids;
}

ReplicaState ClassifyReplica(const Replica& replica, const ClusterMap& map) {
  using enum ReplicaState;
  const NodeEntry* holder = map.FindNode(replica.node);
  if (holder == nullptr || holder->state == NodeState::kDead) return kDead;
  if (holder->incarnation != replica.incarnation) return kUnverified;
  if (replica.condition == CopyCondition::kUnreadable) return kUnreadable;
  if (PredatesColdStart(*holder, map)) return kAwaitingRestart;
  if (holder->state == NodeState::kDraining || replica.condition == CopyCondition::kOnFailingDisk) {
    return kDraining;
  }
  return map.phase == SpacePhase::kStopping ? kAwaitingRestart : kVerified;
}

ReplicaPermissions GetPermissions(const Replica& replica, const ClusterMap& map) {
  return kPermissions[ToInteger(ClassifyReplica(replica, map))];
}

DomainList ListCoveredDomains(const ReplicaList& replicas, const ClusterMap& map,
                              Durability durability, bool ReplicaPermissions::*permission) {
  DomainList domains;
  for (const Replica& replica : replicas) {
    const bool is_durable =
        replica.durability == Durability::kDisk && replica.condition == CopyCondition::kIntact;
    if (durability == Durability::kDisk && !is_durable) continue;
    if (!(GetPermissions(replica, map).*permission)) continue;
    const DomainId domain = map.FindNode(replica.node)->domain;
    if (std::ranges::count(domains, domain) == 0) domains.push_back(domain);
  }
  return domains;
}

Health AssessHealth(const ReplicaList& replicas, const ClusterMap& map, Protection protection) {
  if (MeetsProtection(replicas, map, protection, &ReplicaPermissions::is_permanent)) {
    return Health::kProtected;
  }
  if (MeetsProtection(replicas, map, protection, &ReplicaPermissions::is_protection)) {
    return Health::kDraining;
  }
  return MeetsProtection(replicas, map, {.replica_count = 1}, &ReplicaPermissions::is_protection)
             ? Health::kUnderProtected
             : Health::kUnavailable;
}

bool SharesRack(const ReplicaList& replicas, size_t index, const ClusterMap& map) {
  const NodeEntry* holder = map.FindNode(replicas[index].node);
  if (holder == nullptr || holder->contact.rack.empty()) return false;
  return std::ranges::any_of(replicas, [&](const Replica& other) {
    return &other != &replicas[index] && GetPermissions(other, map).permits_drop &&
           map.FindNode(other.node)->contact.rack == holder->contact.rack;
  });
}

std::optional<size_t> FindSurplusReplica(const ReplicaList& replicas, const ClusterMap& map,
                                         Protection protection, std::optional<ReplicaId> replaced,
                                         bool considers_racks) {
  if (replicas.size() <= protection.replica_count) return std::nullopt;
  std::optional<size_t> surplus_index;
  bool is_surplus_in_shared_rack = false;
  for (size_t index = 0; index < replicas.size(); ++index) {
    ReplicaList others = replicas;
    others.erase(&others[index]);
    if (!MeetsProtection(others, map, protection, &ReplicaPermissions::permits_drop)) continue;
    if (replicas[index].GetId() == replaced) return index;
    const bool shares_rack = considers_racks && SharesRack(replicas, index, map);
    if (is_surplus_in_shared_rack && !shares_rack) continue;
    surplus_index = index;
    is_surplus_in_shared_rack = shares_rack;
  }
  return surplus_index;
}

}  // namespace rostrum
