#pragma once

#include <cstdint>

namespace rostrum {

// What a responsive node has found out about itself. It is soft state.
struct NodeCondition {
  // Not 0 while the node is degraded by stalls: the share of the time for which its process was
  // stalled, and the median share of its neighbors at that time.
  uint8_t stall_percent = 0;
  uint8_t neighbor_stall_percent = 0;
  // The second is not 0 while the node is degraded by its link: what that link carried in a
  // self-test, and what the link of another node carried from the same source.
  uint64_t link_bytes_per_second = 0;
  uint64_t peer_link_bytes_per_second = 0;
  // Only voters announce the following.
  bool is_congested = false;       // Its link delays the heartbeats of most neighbors.
  bool runs_ranks = false;         // A client has stayed connected to it.
  bool has_settled_ranks = false;  // The other ranks of that stage have had time to connect too.

  bool HasSlowLink() const { return peer_link_bytes_per_second != 0; }
  bool IsDegraded() const { return stall_percent != 0 || HasSlowLink(); }
  // The voter with the lowest cost should lead a group. A leader's ranks count later than another
  // voter's, or the start of a stage would pass the leadership from voter to voter.
  int GetLeadershipCost(bool is_leader) const {
    const bool has_ranks = is_leader ? has_settled_ranks : runs_ranks;
    return (IsDegraded() ? 4 : 0) + (is_congested ? 2 : 0) + (has_ranks ? 1 : 0);
  }
  bool operator==(const NodeCondition&) const = default;
};

}  // namespace rostrum
