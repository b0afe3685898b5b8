#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <map>
#include <set>
#include <vector>

#include "directory/state/snapshot_table.h"
#include "protocol/replica_messages.h"

namespace rostrum {

// A shard's decisions against the claims of live incarnations (I3): the claims that it will never
// accept, and the drops that their holders have not confirmed. Every ReplicaId argument must belong
// to the live incarnation of its node.
class ClaimTable {
 public:
  struct Fence {
    Generation floor{};  // Every lower generation is fenced.
    std::set<Generation> generations;
  };
  using FenceMap = std::map<NodeId, Fence>;

  enum class DropId : uint32_t {};
  using DropTable = SnapshotTable<DropId, DroppedReplica>;

  const FenceMap& fences() const { return fences_; }
  const DropTable& drops() const { return drops_; }

  bool IsFenced(const ReplicaId& replica) const;
  void FenceClaim(const ReplicaId& replica);
  void FenceClaimsBelow(NodeId node, Generation floor);

  void AddDrop(const DroppedReplica& drop);
  void ConfirmDrop(NodeId node, Generation generation);
  std::vector<DroppedReplica> ListDrops() const;
  std::vector<ObjectId> ListDroppedObjects(NodeId node) const;

  // Call when the node's incarnation ends. The next one offers its copies under new claims.
  void ForgetNode(NodeId node);

  void RestoreFences(FenceMap fences) { fences_ = std::move(fences); }
  bool RestoreDrop(DropId id, const DroppedReplica& drop);

 private:
  FenceMap fences_;
  DropTable drops_;
  boost::unordered_flat_map<NodeId, boost::unordered_flat_map<Generation, DropId>> drop_ids_;
};

}  // namespace rostrum
