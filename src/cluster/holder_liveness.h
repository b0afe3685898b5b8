#pragma once

#include <algorithm>

#include "cluster/cluster_view.h"
#include "protocol/records.h"

namespace rostrum {

// True if a replica of `record` belongs to a live incarnation whose node is not suspect.
inline bool HasResponsiveHolder(const VersionRecord& record, const ClusterView& view) {
  return std::ranges::any_of(record.replicas, [&](const ReplicaId& replica) {
    return view.map().IsLive(replica.node, replica.incarnation) && view.IsResponsive(replica.node);
  });
}

}  // namespace rostrum
