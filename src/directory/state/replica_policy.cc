#include "directory/state/replica_policy.h"

#include <algorithm>

namespace rostrum {

std::vector<ReplicaId> ListReplicaIds(const ReplicaList& replicas) {
  std::vector<ReplicaId> ids(replicas.size());
  std::ranges::transform(replicas, ids.begin(), &Replica::GetId);
  return ids;
}

DomainList ListCoveredDomains(const ReplicaList& replicas, const ClusterMap& map,
                              Durability durability, DrainingNodes draining_nodes) {
  DomainList domains;
  for (const Replica& replica : replicas) {
    const NodeEntry* holder = map.FindNode(replica.node);
    if (holder == nullptr || holder->incarnation != replica.incarnation ||
        replica.durability < durability) {
      continue;
    }
    const bool is_counted =
        holder->state == NodeState::kUp ||
        (holder->state == NodeState::kDraining && draining_nodes == DrainingNodes::kIncluded);
    if (is_counted && std::ranges::count(domains, holder->domain) == 0) {
      domains.push_back(holder->domain);
    }
  }
  return domains;
}

Health AssessHealth(const ReplicaList& replicas, const ClusterMap& map, Protection protection) {
  const auto is_protected = [&](DrainingNodes draining_nodes) {
    return ListCoveredDomains(replicas, map, protection.durability, draining_nodes).size() >=
           protection.replica_count;
  };
  if (is_protected(DrainingNodes::kExcluded)) return Health::kProtected;
  if (is_protected(DrainingNodes::kIncluded)) return Health::kDraining;
  const bool has_live_replica =
      std::ranges::any_of(replicas, [&](const Replica& replica) { return replica.IsLive(map); });
  return has_live_replica ? Health::kUnderProtected : Health::kUnavailable;
}

std::optional<size_t> FindSurplusReplica(const ReplicaList& replicas, const ClusterMap& map,
                                         Protection protection, std::optional<ReplicaId> replaced) {
  if (replicas.size() <= protection.replica_count) return std::nullopt;
  std::optional<size_t> surplus_index;
  for (size_t index = 0; index < replicas.size(); ++index) {
    ReplicaList others = replicas;
    others.erase(&others[index]);
    if (AssessHealth(others, map, protection) != Health::kProtected) continue;
    if (replicas[index].GetId() == replaced) return index;
    surplus_index = index;
  }
  return surplus_index;
}

}  // namespace rostrum
