#pragma once

#include "cluster/leader_client.h"
#include "net/rpc.h"
#include "node/replica/replica_claims.h"
#include "protocol/admission_messages.h"

namespace rostrum {

// Tells the store what its admission needs to know of the space: the limits that follow from the
// cluster map, the streams' settings, and the replicas that versions with lineage lack.
//
// The only holder of such a version counts its missing replicas against its own limit, until
// another node stores them within that node's limit. The limits of puts therefore bound all
// replicas that the space can come to need.
class CapacityAccountant {
 public:
  CapacityAccountant(Rpc& rpc, ClusterView& view, LeaderClient& leaders, Store& store,
                     const ReplicaClaims& claims);

  CopyOptions GetCopyOptions(const ReplicateVersionRequest& request) const;
  // Call it after the shard has listed this node's replica for `request`.
  void RecordReplica(const ReplicateVersionRequest& request);

 private:
  Task<> FollowMap();
  // Lowers the holders' counts if the version has more replicas than `requested_record` lists.
  Task<> ReleaseMissingReplicas(VersionRecord requested_record);
  Result<EmptyReply> HandleCheckCapacity(const CheckCapacityRequest& request);

  Rpc& rpc_;
  ClusterView& view_;
  LeaderClient& leaders_;
  Store& store_;
  const ReplicaClaims& claims_;
  TaskGroup map_follower_;
  TaskGroup releases_;
  RpcHandlers handlers_;
};

}  // namespace rostrum
