// Keeps a shard's applied map, which has no contacts and no voters, in step with the cluster map.
#pragma once

#include "directory/state/shard_commands.h"

namespace rostrum {

UpdateMapCommand MakeMapUpdate(const ClusterMap& applied_map, const ClusterMap& new_map,
                               uint64_t memory_budget_bytes);

void ApplyMapUpdate(const UpdateMapCommand& update, ClusterMap& applied_map);

}  // namespace rostrum
