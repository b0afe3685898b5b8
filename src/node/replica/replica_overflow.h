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

  // Moves the listed replica `copy` to another node, which admits it as overflow or as repair.
  Task<Status> MoveReplica(const Copy& copy, bool is_overflow);

 private:
  Task<> StartMoves();
  Task<> RunMove(std::shared_ptr<Copy> copy);
  Task<Status> AwaitDrop(ObjectId object, ReplicaId replica);
  Duration GetExclusionTime() const;
  bool IsMovable(const Copy& copy);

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
