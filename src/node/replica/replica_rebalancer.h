#pragma once

#include <boost/container/flat_map.hpp>
#include <string_view>
#include <vector>

#include "node/replica/replica_overflow.h"

namespace rostrum {

struct RebalancingTunables {
  size_t max_move_count = 4;  // At a time.
  // After this many failed moves in a row, no other node seems to have capacity.
  size_t max_failure_count = 16;
  // The next attempt then waits for a change of the map, or for this many timeouts.
  int retry_failure_timeout_count = 4;

  bool IsValid() const {
    return max_move_count > 0 && max_failure_count > 0 && retry_failure_timeout_count > 0;
  }
};

// Moves replicas from a full node to nodes that are well below their limits. After a failure,
// repair fills the surviving domains, and the failed one may return empty. A put needs capacity in
// several domains, so without these moves the space would refuse puts below its usable capacity.
//
// A node that is above its limit may fill the others up to theirs. Puts would otherwise take that
// space, and exceed the usable capacity.
class ReplicaRebalancer {
 public:
  ReplicaRebalancer(EventLoop& loop, ClusterView& view, Store& store, ReplicaClaims& claims,
                    ReplicaOverflow& overflow, RebalancingTunables tunables = {});

  // Call it after the store has refused a put's copy. Most such puts succeed on another node, for
  // one transfer less than a move. So this acts only once the put keeps returning here.
  void HandleRefusedPut(std::string_view name);
  // Starts to move replicas if this node is full.
  void StartPass();

 private:
  // Those of one name that have followed one another closely.
  struct Refusals {
    uint32_t count = 0;
    TimePoint last_time;
  };

  Task<> FollowMap();
  Task<> RunPass();
  Task<Status> MoveReplicas();  // Always succeeds.
  // True if this node holds more than `share` of its limit of bytes or of copies.
  bool ExceedsShare(double share) const;

  EventLoop& loop_;
  ClusterView& view_;
  Store& store_;
  ReplicaClaims& claims_;
  ReplicaOverflow& overflow_;
  const RebalancingTunables tunables_;
  boost::container::flat_map<uint64_t, Refusals> refusals_;  // By the hash of the name.
  std::vector<ObjectId> candidates_;
  size_t failure_count_ = 0;
  TimePoint retry_time_;
  TaskGroup pass_;
  TaskGroup map_follower_;
};

}  // namespace rostrum
