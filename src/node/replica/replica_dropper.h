#pragma once

#include <vector>

#include "net/rpc.h"
#include "node/replica/replica_offerer.h"

namespace rostrum {

// Deletes the replicas that their shards have dropped. A move can commit after its target has
// failed, so the source of a sole replica first checks that the target has outlived the commit.
// Otherwise it keeps its copy, and offers it again (I18).
class ReplicaDropper {
 public:
  ReplicaDropper(Rpc& rpc, ClusterView& view, Store& store, ReplicaClaims& claims,
                 ReplicaOfferer& offerer);

  bool HasDeferredOffers() const { return deferred_offers_.GetTaskCount() > 0; }

 private:
  Task<Result<DropReplicasReply>> HandleDropReplicas(DropReplicasRequest request);
  // `target` identifies the incarnation that has the only other replica of each of the `drops`.
  // Returns true if it has answered.
  Task<bool> DropMovedReplicas(ReplicaId target, std::vector<DroppedReplica> drops);
  Task<> OfferAfterFailure(ReplicaId target, std::vector<DroppedReplica> renewed_replicas);
  Task<bool> IsRunning(ReplicaId holder);

  EventLoop& loop_;
  Rpc& rpc_;
  ClusterView& view_;
  Store& store_;
  ReplicaClaims& claims_;
  ReplicaOfferer& offerer_;
  TaskGroup deferred_offers_;
  RpcHandlers handlers_;
};

}  // namespace rostrum
