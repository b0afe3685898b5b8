#pragma once

#include <cstdint>
#include <memory>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/cluster_view.h"
#include "directory/subscription/event_source.h"
#include "directory/subscription/group_tunables.h"
#include "net/rpc.h"
#include "raft/group.h"

namespace rostrum {

// The subscribers and group assignments of one shard, as soft state for one term of leadership.
// The shard calls the On methods after it has applied the change.
class ShardSubscriptions {
 public:
  virtual ~ShardSubscriptions() = default;

  virtual void OnVersionCommitted(const ObjectDescriptor& object, NodeId producer) = 0;
  virtual void OnAcknowledged(std::string_view name, std::string_view group,
                              VersionRange range) = 0;
  virtual void OnVersionParked(const ParkVersionRequest& request) = 0;
  virtual void OnParkedVersionsRetried(const RetryParkedRequest& request) = 0;
  // A version that some group has acknowledged as lost is readable.
  virtual void OnVersionReturned(std::string_view name) = 0;
  virtual void OnMapApplied() = 0;
  virtual void OnRunRecordApplied(std::string_view stream) = 0;
  virtual RollbackHold ExpectRollback(const RollbackScope& scope) = 0;
  // See PendingRollbacks::AdmitPut.
  virtual bool AdmitPut(std::string_view name, int64_t step) = 0;
  // A recovered shard serves no request until it has been opened.
  virtual void SetShardOpen(bool /*is_open*/) {}

  // Returns a few nodes whose subscribers will read the next version of `name`.
  virtual std::vector<NodeId> FindConsumers(std::string_view name, uint64_t size,
                                            NodeId producer) = 0;
  virtual std::set<NodeId> ListSubscriberNodes() const = 0;
  // Describes the parked versions, and the slow members of the groups that this shard balances.
  virtual std::vector<std::string> ListProblems() = 0;
};

// Handles protocol/subscription_messages.h and group_messages.h for the shards that this node
// leads.
class SubscriptionService {
 public:
  static std::unique_ptr<SubscriptionService> Create(Rpc& rpc, ClusterView& view,
                                                     const GroupTunables& tunables = {});
  virtual ~SubscriptionService() = default;

  // Serves `shard` until the result is destroyed, which the shard does when its leadership ends.
  virtual std::unique_ptr<ShardSubscriptions> ServeShard(RaftGroupId shard,
                                                         const EventSource& source,
                                                         raft::Group& group) = 0;
};

}  // namespace rostrum
