#pragma once

#include "protocol/cluster_map.h"
#include "protocol/records.h"

namespace rostrum {

// Describes `record` to a user. Replicas that `map` knows to be dead are left out.
inline VersionInfo MakeVersionInfo(const ClusterMap& map, const VersionRecord& record) {
  VersionInfo info{.name = record.object.name,
                   .version = record.version,
                   .step = record.metadata.step,
                   .size = record.object.size,
                   .checksum = record.checksum,
                   .attributes = record.metadata.attributes,
                   .lineage = record.lineage,
                   .relies_on_lineage = record.relies_on_lineage,
                   .run = record.metadata.run,
                   .origin = record.origin};
  for (const ReplicaId& replica : record.replicas) {
    const NodeEntry* entry = map.FindNode(replica.node);
    if (entry == nullptr) continue;
    if (replica.incarnation > entry->incarnation || map.IsLive(replica.node, replica.incarnation)) {
      info.replicas.push_back({entry->contact.name, entry->contact.rack});
    }
  }
  return info;
}

}  // namespace rostrum
