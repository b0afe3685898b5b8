#include "directory/shard_budget.h"

#include <algorithm>

namespace rostrum {

uint64_t ChooseShardBudget(const ClusterView& view, RaftGroupId shard, const ShardState& state) {
  const ClusterMap& map = view.map();
  uint64_t budget_bytes = view.settings().shard_memory_bytes;
  for (const NodeId voter : map.GetPlacement(shard).voters) {
    const NodeEntry* entry = map.FindNode(voter);
    if (entry == nullptr || entry->directory_memory_bytes == 0) continue;
    const uint64_t shard_count =
        std::ranges::count_if(map.shards, [voter](const RaftGroupPlacement& placement) {
          return std::ranges::count(placement.voters, voter) > 0;
        });
    budget_bytes = std::min(budget_bytes, entry->directory_memory_bytes / shard_count);
  }
  // A budget that fell below the usage would leave nothing for the next stage's output (I19).
  const uint64_t used_bytes = state.GetMemoryBytes();
  return std::max(budget_bytes,
                  std::min(state.memory_budget_bytes(), used_bytes + used_bytes / 16));
}

}  // namespace rostrum
