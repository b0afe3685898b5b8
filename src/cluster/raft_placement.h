#pragma once

#include <memory>

#include "cluster/cluster_view.h"
#include "cluster/overload_detector.h"
#include "raft/group.h"

namespace rostrum {

inline raft::Placement MakeRaftPlacement(const ClusterSnapshot& snapshot, GroupId group) {
  const std::shared_ptr<const ClusterMap>& map = snapshot.map;
  const auto get_domain = [map](NodeId node) {
    const NodeEntry* entry = map->FindNode(node);
    return entry == nullptr ? DomainId{} : entry->domain;
  };
  return {.voters = map->GetPlacement(group).voters,
          .get_domain = get_domain,
          .is_dead = [map](NodeId node) { return map->IsDead(node); },
          .generation = map->GetPlacement(group).generation,
          .suspects = {snapshot.suspects.begin(), snapshot.suspects.end()},
          .timeout_factor = snapshot.is_overloaded ? kOverloadTimeoutFactor : 1};
}

}  // namespace rostrum
