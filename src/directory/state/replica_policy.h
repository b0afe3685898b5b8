// The only definition of what a listed replica may be used for (I18), and pure functions that
// compare a version's replicas with the protection that it needs (I11).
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
  CopyCondition condition = CopyCondition::kIntact;

  static Replica FromClaim(const ReplicaClaim& claim) {
    return {claim.id.node, claim.id.generation, claim.id.incarnation, claim.durability,
            claim.condition};
  }
  ReplicaId GetId() const { return {node, incarnation, generation}; }
  // True if the holder's incarnation has not ended. GetPermissions says whether the copy is usable.
  bool IsLive(const ClusterMap& map) const { return map.IsLive(node, incarnation); }
};

// Has at most one replica per node, oldest first.
using ReplicaList = InlineVector<Replica, 2>;
using DomainList = boost::container::small_vector<DomainId, 4>;

std::vector<ReplicaId> ListReplicaIds(const ReplicaList& replicas);

enum class ReplicaState : uint8_t {
  kVerified,
  kDraining,  // Its node is draining, or its disk is failing.
  // The space is stopping, or the holder has not rejoined since a cold start. Its process may be
  // gone although the map lists it.
  kAwaitingRestart,
  kUnverified,  // The holder has restarted, and has not offered the copy again.
  kUnreadable,  // The holder has quarantined the copy.
  kDead,
};

struct ReplicaPermissions {
  bool is_readable = false;    // It completes a step, and is a source for repair and lineage.
  bool is_protection = false;  // Its version is not under-protected or lost for want of it.
  bool is_permanent = false;   // It is protection, and repair need not replace it.
  bool permits_drop = false;   // Another replica may be deleted because this one exists.
};

ReplicaState ClassifyReplica(const Replica& replica, const ClusterMap& map);
ReplicaPermissions GetPermissions(const Replica& replica, const ClusterMap& map);

enum class Health : uint8_t {
  kProtected,
  kDraining,        // Protected only if the draining replicas count.
  kUnderProtected,  // Has a replica that is protection.
  kUnavailable,     // Has none, and is not lost yet.
  kLost,
};

// Returns the distinct failure domains that have a replica with `permission` and at least
// `durability`.
DomainList ListCoveredDomains(const ReplicaList& replicas, const ClusterMap& map,
                              Durability durability, bool ReplicaPermissions::*permission);

// Never returns kLost, which takes a committed decision.
Health AssessHealth(const ReplicaList& replicas, const ClusterMap& map, Protection protection);

// True if the holder of replica `index` has a rack label, and another replica there permits a drop.
bool SharesRack(const ReplicaList& replicas, size_t index, const ClusterMap& map);

// Returns the index of a replica that `protection` does not need. Prefers `replaced`, then with
// `considers_racks` one that is not its rack's only one, and then the newest, so that a redundant
// offer is refused.
std::optional<size_t> FindSurplusReplica(const ReplicaList& replicas, const ClusterMap& map,
                                         Protection protection, std::optional<ReplicaId> replaced,
                                         bool considers_racks);

}  // namespace rostrum
