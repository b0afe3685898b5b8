#pragma once

#include <map>
#include <memory>

#include "cluster/leader_client.h"
#include "cluster/placement.h"
#include "node/replica/replica_claims.h"

namespace rostrum {

// Moves replicas from RAM to other nodes while this node's disk is too slow, full or failed, so
// that the whole space absorbs a stall. The shard swaps the two replicas in one log entry (I11).
class ReplicaOverflow {
 public:
  ReplicaOverflow(Rpc& rpc, ClusterView& view, LeaderClient& leaders, Store& store,
                  ReplicaClaims& claims);

  // Moves `copy`, which IsMovable, to another node.
  Task<Status> MoveReplica(const Copy& copy, MoveReason reason);
  bool IsMovable(const Copy& copy);
  // For how long a node that has declined a move gets no other.
  Duration GetExclusionTime() const;

 private:
  Task<> StartMoves();
  Task<> RunMove(std::shared_ptr<Copy> copy);
  Task<Status> AwaitDrop(ObjectId object, ReplicaId replica);
  // True if the replica was synced, or found on the disk at a start.
  bool IsFlushed(const Copy& copy);

  EventLoop& loop_;
  Rpc& rpc_;
  ClusterView& view_;
  LeaderClient& leaders_;
  Store& store_;
  ReplicaClaims& claims_;
  ReplicaPlacer placer_;
  std::map<NodeId, TimePoint> excluded_until_;  // At most one entry per node of the map.
  Duration backoff_{};                          // Zero unless the last move failed.
  TimePoint retry_time_;
  Notifier move_finished_;
  TaskGroup moves_;
  TaskGroup driver_;
};

}  // namespace rostrum
