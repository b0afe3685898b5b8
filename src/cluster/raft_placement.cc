#include "cluster/raft_placement.h"

#include <algorithm>
#include <memory>
#include <tuple>
#include <vector>

#include "base/hash.h"
#include "cluster/overload_detector.h"

namespace rostrum {
namespace {

// Only the leader acts on the result, so preferring the local node among equals saves a transfer.
void MovePreferredLeaderFirst(const ClusterSnapshot& snapshot, RaftGroupId group, NodeId local_node,
                              std::vector<NodeId>& voters) {
  const RaftGroupPlacement& placement = snapshot.map->GetPlacement(group);
  if (snapshot.conditions.empty() || voters.empty() || !snapshot.map->is_ready ||
      placement.bootstrap_state != BootstrapState::kBootstrapped) {
    return;
  }
  const NodeId mapped_leader = voters.front();
  const auto leader = std::ranges::min_element(voters, {}, [&](NodeId voter) {
    const bool is_unavailable = snapshot.map->IsDead(voter) || snapshot.suspects.contains(voter) ||
                                !placement.active_voters.contains(voter);
    const int cost = snapshot.GetCondition(voter).GetLeadershipCost(voter == local_node);
    return std::tuple(is_unavailable, cost, voter != mapped_leader || cost > 0, voter != local_node,
                      MixBits(ToInteger(voter) + ToInteger(group)));
  });
  std::ranges::iter_swap(voters.begin(), leader);
}

}  // namespace

raft::Placement MakeRaftPlacement(const ClusterSnapshot& snapshot, RaftGroupId group,
                                  NodeId local_node) {
  const std::shared_ptr<const ClusterMap>& map = snapshot.map;
  const auto get_domain = [map](NodeId node) {
    const NodeEntry* entry = map->FindNode(node);
    return entry == nullptr ? DomainId{} : entry->domain;
  };
  std::vector<NodeId> voters = map->GetPlacement(group).voters;
  MovePreferredLeaderFirst(snapshot, group, local_node, voters);
  return {.voters = std::move(voters),
          .get_domain = get_domain,
          .is_dead = [map](NodeId node) { return map->IsDead(node); },
          .generation = map->GetPlacement(group).generation,
          .suspects = {snapshot.suspects.begin(), snapshot.suspects.end()},
          .timeout_factor = snapshot.is_overloaded ? kOverloadTimeoutFactor : 1,
          .is_bootstrapped = map->is_ready};
}

}  // namespace rostrum
