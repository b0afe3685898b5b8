#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "directory/lineage/state/lineage_table.h"
#include "directory/state/claim_table.h"
#include "directory/state/shard_commands.h"
#include "directory/state/shard_effects.h"
#include "directory/state/stream_counters.h"
#include "directory/state/version_scan.h"

namespace rostrum {

// Decides which replicas each live version lists (I3, I4, I11), and indexes them by node.
//
// Decisions use GetHealth, a pure function of the replicated state. The recorded health, which
// feeds the counters and repair, is a cache. After a map change each replica refreshes it in steps
// of its own, because a node can hold a million of the shard's versions
// (journal/directory-state.md).
class ReplicaTracker {
 public:
  static constexpr size_t kRefreshStepSize = kScanStepSize;

  struct HolderCursor {
    size_t node_index = 0;
    VersionId version{};
  };

  ReplicaTracker(const ShardRules& rules, const ClusterMap& map, Catalog& catalog,
                 ClaimTable& claims, LineageTable& lineage, StreamCounters& counters,
                 ShardEffects& effects)
      : rules_(rules),
        map_(map),
        catalog_(catalog),
        claims_(claims),
        lineage_(lineage),
        counters_(counters),
        effects_(effects) {}

  // An id that is not in use needs no repair, so it is kProtected.
  Health GetHealth(VersionId id) const;
  Health GetRecordedHealth(VersionId id) const { return health_[ToInteger(id)]; }
  // The counters keep a version as lost until it has a replica again, and so returns to its groups.
  Health GetCountedHealth(VersionId id) const {
    return is_counted_as_lost_[ToInteger(id)] ? Health::kLost : GetRecordedHealth(id);
  }
  // Returns the protection of the version's stream, or more if a pin requires it.
  Protection GetPromisedProtection(VersionId id) const;
  // Returns the part of the promised protection that replicas must provide.
  Protection GetRequiredProtection(VersionId id) const;
  // Uses the recorded health. RefreshHealth reports the remaining versions as effects.
  // Runs one step from `cursor` and advances it, or resets it after the last version.
  std::vector<VersionId> ScanDegradedVersions(std::optional<VersionId>& cursor) const;
  // Omits lost versions, which list their former holders although those have nothing to move.
  size_t CountReplicas(NodeId node) const;
  // True if some version has a replica on one of the sorted `nodes`, and no live replica elsewhere.
  // Runs one step from `cursor` and advances it, or resets it once the result is final.
  bool ScanForVersionOnlyOn(const std::vector<NodeId>& nodes,
                            std::optional<HolderCursor>& cursor) const;
  bool HasReplicas(NodeId node) const { return versions_by_node_.contains(node); }

  // Returns the claims that a new version may list, at most one per node. A draining node's are not
  // among them, because it stops as soon as no shard lists a replica on it.
  ReplicaList FilterClaims(const std::vector<ReplicaClaim>& claims) const;

  void AddVersion(VersionId id);
  // Drops the version's replicas.
  void RemoveVersion(VersionId id);
  // Retires a pinned version, and continues to protect its replicas.
  void DetachVersion(VersionId id);

  // Returns the version that lists the offered replica, or fences the claim, which must be live.
  std::optional<Version> DecideOffer(const ReplicaOffer& offer);
  void RemoveBadReplica(ObjectId object, const ReplicaId& replica);
  // Ignores the claim of an incarnation that is not live, which no commit can list.
  void FenceClaim(const ReplicaId& claim);
  void MarkLost(ObjectId object, Epoch probe_epoch);

  // Removes the replicas that the version does not need, and updates its health.
  void ReassessVersion(VersionId id, std::optional<ReplicaId> replaced = std::nullopt);

  // Call when the map's entry of `node`, or its phase, has changed.
  void InvalidateHealth(NodeId node);
  bool HasStaleHealth() const { return !refresh_cursors_.empty(); }
  // Runs one step. It changes no replicated state.
  void RefreshHealth();
  // The versions that need ReassessVersion to drop a replica that a map change made surplus. They
  // are protected without it, so no repair will. The set differs between replicas.
  const std::set<VersionId>& surplus_versions() const { return surplus_versions_; }

 private:
  bool HasSurplusReplica(VersionId id) const;
  std::optional<size_t> FindReplicaIndex(VersionId id, NodeId node) const;
  bool IsListed(VersionId id, const ReplicaId& replica) const;
  void AcceptClaim(VersionId id, const ReplicaClaim& claim);
  void RemoveReplica(VersionId id, size_t index);
  void DropReplica(VersionId id, const Replica& replica);
  void UnindexLostReplica(VersionId id, NodeId node);
  void ChargeLineage(VersionId id, int64_t sign);
  void UpdateLineage(VersionId id);
  void UpdateHealth(VersionId id);
  void RecordRetiredStep(VersionId id);

  const ShardRules& rules_;
  const ClusterMap& map_;
  Catalog& catalog_;
  ClaimTable& claims_;
  LineageTable& lineage_;
  StreamCounters& counters_;
  ShardEffects& effects_;
  std::vector<Health> health_;                   // As recorded. Indexed by VersionId.
  std::vector<bool> is_counted_as_lost_;         // Likewise.
  std::map<NodeId, VersionId> refresh_cursors_;  // The next version of each changed node.
  std::set<VersionId> surplus_versions_;
  boost::unordered_flat_map<NodeId, SortedIdSet<VersionId>> versions_by_node_;
  // The subsets whose recorded health is kLost.
  boost::unordered_flat_map<NodeId, SortedIdSet<VersionId>> lost_versions_by_node_;
};

}  // namespace rostrum
