#pragma once

#include <vector>

#include "net/rpc.h"
#include "node/replica/replica_claims.h"

namespace rostrum {

// Returns those of `objects` whose replica on the node passes IsFlushed.
struct ListFlushedCopiesRequest {
  static constexpr MessageType kType{Plane::kData, "ListFlushedCopies"};
  using Reply = std::vector<ObjectId>;

  std::vector<ObjectId> objects;
};

// True if the replica would survive a crash of its node, although its stream may not require that.
// The replica that replaces it is then synced too.
inline bool IsFlushed(const HeldReplica& replica, const Store& store) {
  return replica.claim.durability == Durability::kDisk ||
         (replica.is_renewed && store.IsOnDisk(*replica.copy));
}

// Any other node could not sync all the replicas that it admits.
bool HasDiskForAllReplicas(const NodeEntry& node);

// Tells the target of a repair or a drain which of its source's replicas are flushed. The shard
// does not know that.
class FlushedCopyLister {
 public:
  FlushedCopyLister(Rpc& rpc, ClusterView& view, Store& store, ReplicaClaims& claims);

  // Returns, in order, those of `objects` that this node has to sync when it copies them from
  // `source`. That is all of them if `source` does not answer.
  Task<std::vector<ObjectId>> ListObjectsToSync(NodeId source, std::vector<ObjectId> objects);

 private:
  Result<std::vector<ObjectId>> HandleListFlushedCopies(ListFlushedCopiesRequest request);

  Rpc& rpc_;
  ClusterView& view_;
  Store& store_;
  ReplicaClaims& claims_;
  RpcHandlers handlers_;
};

}  // namespace rostrum
