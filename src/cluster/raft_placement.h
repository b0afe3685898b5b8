#pragma once

#include <memory>

#include "protocol/cluster_map.h"
#include "raft/group.h"

namespace rostrum {

inline raft::Placement MakeRaftPlacement(const std::shared_ptr<const ClusterMap>& map,
                                         GroupId group) {
  const auto get_domain = [map](NodeId node) {
    const NodeEntry* entry = map->FindNode(node);
    return entry == nullptr ? DomainId{} : entry->domain;
  };
  return {.voters = map->GetPlacement(group).voters,
          .get_domain = get_domain,
          .is_dead = [map](NodeId node) { return map->IsDead(node); },
          .generation = map->GetPlacement(group).generation};
}

}  // namespace rostrum
