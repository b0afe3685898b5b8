// Pure functions that compare a version's replicas with the protection that it needs (I11).
#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/inline_vector.h"
#include "protocol/cluster_map.h"
#include "protocol/records.h"

namespace rostrum {

// An accepted ReplicaClaim, with its fields ordered to take 24 bytes instead of 32.
struct Replica {
  NodeId node{};
  Generation generation{};
  Incarnation incarnation{};
  Durability durability = Durability::kMemory;

  static Replica FromClaim(const ReplicaClaim& claim) {
    return {claim.id.node, claim.id.generation, claim.id.incarnation, claim.durability};
  }
  ReplicaId GetId() const { return {node, incarnation, generation}; }
  bool IsLive(const ClusterMap& map) const { return map.IsLive(node, incarnation); }
};

// Has at most one replica per node, oldest first.
using ReplicaList = InlineVector<Replica, 2>;
using DomainList = boost::container::small_vector<DomainId, 4>;

std::vector<ReplicaId> ListReplicaIds(const ReplicaList& replicas);

enum class Health : uint8_t {
  kProtected,
  kDraining,        // Protected only if the replicas on draining nodes count.
  kUnderProtected,  // Has a live replica.
  kUnavailable,     // Has no live replica, and is not lost yet.
  kLost,
};

enum class DrainingNodes : uint8_t { kIncluded, kExcluded };

// Returns the distinct failure domains that have a live replica with at least `durability`.
DomainList ListCoveredDomains(const ReplicaList& replicas, const ClusterMap& map,
                              Durability durability, DrainingNodes draining_nodes);

// Never returns kLost, which takes a committed decision.
Health AssessHealth(const ReplicaList& replicas, const ClusterMap& map, Protection protection);

// Returns the index of a replica that `protection` does not need. Prefers `replaced`, and then the
// newest replica, so that a redundant offer is refused.
std::optional<size_t> FindSurplusReplica(const ReplicaList& replicas, const ClusterMap& map,
                                         Protection protection, std::optional<ReplicaId> replaced);

}  // namespace rostrum
