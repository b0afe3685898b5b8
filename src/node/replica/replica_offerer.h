#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "cluster/leader_client.h"
#include "node/replica/replica_claims.h"
#include "protocol/directory_messages.h"

namespace rostrum {

// Asks the shards for their decisions on this node's claims, in batches, and applies them.
class ReplicaOfferer {
 public:
  ReplicaOfferer(EventLoop& loop, ClusterView& view, LeaderClient& leaders, Store& store,
                 ReplicaClaims& claims)
      : loop_(loop), view_(view), leaders_(leaders), store_(store), claims_(claims) {}

  // Repeats the offer until there is a decision or the claim's incarnation ends. The result says
  // whether the shard lists the replica.
  Future<bool> Offer(const HeldReplica& replica, std::optional<ReplicaId> replaces = std::nullopt);

  // Ignores the shards that are lost, or have not answered for `timeout`.
  bool HasAnswerableOffers(Duration timeout) const;
  bool HasPendingOffers() const { return !queues_.empty(); }

  // The copies that this node keeps although their recovered shards do not know them.
  size_t CountUnknownCopies() const { return unknown_objects_.size(); }

 private:
  struct QueuedOffer {
    ReplicaOffer offer;
    Future<bool> is_listed;
  };

  Task<> SendOffers(RaftGroupId shard);
  Task<> ChargeMissingReplicas(RaftGroupId shard, std::vector<QueuedOffer> batch);
  std::vector<QueuedOffer> TakeBatch(std::deque<QueuedOffer>& queue);
  void ApplyDecision(const QueuedOffer& queued_offer, std::optional<Version> version);
  bool KeepsUnknownCopy(const HeldReplica& replica) const;
  Task<> AwaitDiscard();

  EventLoop& loop_;
  ClusterView& view_;
  LeaderClient& leaders_;
  Store& store_;
  ReplicaClaims& claims_;
  std::map<RaftGroupId, std::deque<QueuedOffer>> queues_;  // Each has one SendOffers task.
  // Since when each shard has failed every request. Empty if it is lost.
  std::map<RaftGroupId, std::optional<TimePoint>> failure_times_;
  std::set<ObjectId> unknown_objects_;
  TaskGroup discard_task_;
  TaskGroup tasks_;
};

}  // namespace rostrum
