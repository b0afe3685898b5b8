#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <memory>
#include <set>
#include <vector>

#include "base/partitioned_map.h"
#include "cluster/cluster_view.h"
#include "store/store.h"

namespace rostrum {

struct HeldReplica {
  std::shared_ptr<Copy> copy;
  ReplicaClaim claim;       // Its incarnation is 0 for a copy that was recovered from disk.
  Version version = 0;      // Set once the shard is known to list the claim.
  bool is_renewed = false;  // An earlier incarnation held the copy.
  bool is_retired = false;  // A lookup has said so, and a checkpoint may delay the drop.
  FlushRole flush_role;
};

// The copies that this node deletes only on the decision of their shards (I3).
class ReplicaClaims {
 public:
  ReplicaClaims(ClusterView& view, Store& store) : view_(view), store_(store) {}

  // These return null if there is no such replica. A pointer is invalid after the next Add or
  // Claim.
  HeldReplica* Find(ObjectId object);
  HeldReplica* Find(ObjectId object, ReplicaId id);
  bool IsEmpty() const { return replicas_.size() == 0; }
  // Suspends between large partitions (I13), so it may miss a new replica or list a deleted one.
  Task<std::vector<ObjectId>> ListObjects(EventLoop& loop) const;

  // True if the claim is of this node's present incarnation. Any other does not count (I8).
  bool IsCurrent(const HeldReplica& replica) const;
  // After StopClaiming, the node still reports its listed replicas that are not intact, because its
  // last flush can wait for a failed disk without a limit (I18).
  bool CanOffer(const HeldReplica& replica) const;

  // Returns the entry of the complete `copy`, which has no claim if it is new.
  HeldReplica& Add(const std::shared_ptr<Copy>& copy);
  // Gives the verified `copy` a new generation, unless it has a current claim. It replaces a
  // quarantined copy of its object.
  HeldReplica& Claim(const std::shared_ptr<Copy>& copy);
  // Gives a current, listed replica a new generation, which has to be offered.
  void RenewGeneration(HeldReplica& replica);
  void MarkListed(HeldReplica& replica, Version version);
  // Records that the shard has listed or refused the claim.
  void MarkDecided(const HeldReplica& replica);
  // Deletes the copy and its claim, if it has one.
  void Delete(ObjectId object);

  // The claim of an active put is not offered, because that would fence it against the commit.
  bool IsPutActive(ObjectId object) const { return active_puts_.contains(object); }
  void SetPutActive(ObjectId object, bool is_active);

  // Afterwards no claim is current, so none is made or reported to a coordinator.
  void StopClaiming() { is_stopped_ = true; }
  bool is_stopped() const { return is_stopped_; }
  // True if Claim yields a current claim.
  bool CanClaim() const { return !is_stopped_ && view_.local_incarnation() != Incarnation{}; }
  // Fails with kUnavailable unless this node can claim and is not draining.
  Status CheckAcceptsReplicas() const;

  // Every current claim below this generation is listed or deleted.
  Generation GetDecidedBound() const;

 private:
  ClusterView& view_;
  Store& store_;
  PartitionedMap<ObjectId, HeldReplica> replicas_;
  boost::unordered_flat_set<ObjectId> active_puts_;
  bool is_stopped_ = false;
  Incarnation incarnation_{};  // Of the following generations.
  Generation last_generation_{};
  std::set<Generation> undecided_generations_;
};

}  // namespace rostrum
