#pragma once

#include <cstdint>

#include "cluster/cluster_view.h"
#include "directory/state/shard_state.h"

namespace rostrum {

// Returns the memory budget that the leader of `shard` proposes with the map of `view`: the setting
// `shard_memory`, or what its voter with the least memory can hold (I12).
uint64_t ChooseShardBudget(const ClusterView& view, RaftGroupId shard, const ShardState& state);

}  // namespace rostrum
