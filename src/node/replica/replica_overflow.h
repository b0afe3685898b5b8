#pragma once

#include <deque>
#include <map>
#include <memory>

#include "cluster/leader_client.h"
#include "cluster/placement.h"
#include "node/replica/replica_claims.h"

namespace rostrum {

// Only a move for which a restore waits is overdue. Its target admits it like a restored replica.
inline bool IsMoveForRestore(const ReplicateVersionRequest& request) {
  return request.replaces && request.time_until_overdue;
}

// Moves replicas from RAM to other nodes while this node's disk is too slow, full or failed, so
// that the whole space absorbs a stall. The shard swaps the two replicas in one log entry (I11).
class ReplicaOverflow {
 public:
  ReplicaOverflow(Rpc& rpc, ClusterView& view, LeaderClient& leaders, Store& store,
                  ReplicaClaims& claims);

  // Moves the listed replica `copy` to another node, which admits it as overflow or as repair,
  // or with `is_for_restore` as a restored replica.
  Task<Status> MoveReplica(const Copy& copy, bool is_overflow, bool is_for_restore = false);

  // Call it after each commit of a restored version that this node coordinates.
  void RecordRestoredObject(ObjectId object);
  // Call it after too few failure domains have admitted the restored `object`. If this node is
  // full, it moves replicas to the nodes that are not, so that it can take one of the next attempt.
  void HandleRefusedRestore(const ObjectDescriptor& object);

 private:
  Task<> FreeCapacityFor(ObjectDescriptor object);
  Task<> ExpireRestoredObjects();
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
  // Only these local replicas move for a restore. Others would take the reserves of other nodes,
  // and the deletion of a failed import would not return them.
  std::deque<ObjectId> restored_objects_;
  TimePoint restore_expiry_time_;
  TaskGroup restore_expiry_;
  TaskGroup restore_moves_;
  TaskGroup moves_;
  TaskGroup driver_;
};

}  // namespace rostrum
