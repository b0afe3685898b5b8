#include "node/admin/limit_problems.h"

#include <fmt/core.h>

#include "base/units.h"

namespace rostrum {

void AddLimitProblems(SpaceStatus& status, const SpaceSettings& settings) {
  constexpr size_t kMaxListedNodeCount = 8;  // In a full space, every node is at a limit.
  size_t node_count = 0;
  for (const NodeStatus& node : status.nodes) {
    if (node.usage.limits.empty() || ++node_count > kMaxListedNodeCount) continue;
    for (const std::string& limit : node.usage.limits)
      status.problems.push_back(fmt::format("node {:?} {}", node.entry.contact.name, limit));
  }
  if (node_count > kMaxListedNodeCount) {
    status.problems.push_back(
        fmt::format("{} more nodes are at a limit; see their `limits` in `rostrum status --json`",
                    node_count - kMaxListedNodeCount));
  }
  for (size_t index = 0; index < status.shards.size(); ++index) {
    const ShardUsage& usage = status.shards[index].usage;
    if (usage.memory_bytes <= usage.memory_budget_bytes * 9 / 10) continue;
    status.problems.push_back(fmt::format(
        "{} uses {} of its memory budget of {}, near which it refuses puts; retire versions, or "
        "raise {}",
        DescribeGroup(static_cast<GroupId>(index)), FormatSize(usage.memory_bytes),
        FormatSize(usage.memory_budget_bytes),
        usage.memory_budget_bytes < settings.shard_memory_bytes ? "the memory limit of its voters"
                                                                : "shard_memory"));
  }
}

}  // namespace rostrum
