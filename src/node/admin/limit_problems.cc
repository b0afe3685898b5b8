#include "node/admin/limit_problems.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <string_view>
#include <utility>

#include "base/units.h"
#include "directory/stream_usage.h"

namespace rostrum {
namespace {

constexpr size_t kMaxListedNodeCount = 8;  // In a full space, every node is at a limit.

// Each node compares only its own replicas with the free space.
void AddSharedFilesystemProblems(SpaceStatus& status) {
  struct Filesystem {
    size_t node_count = 0;
    uint64_t required_bytes = 0;
    uint64_t free_bytes = 0;
  };
  std::map<std::pair<std::string_view, uint64_t>, Filesystem> filesystems;
  for (const NodeStatus& node : status.nodes) {
    if (node.usage.filesystem_id == 0) continue;
    std::string_view host = node.entry.contact.host;
    if (node.usage.filesystem_id == kSharedFilesystemId) host = {};
    Filesystem& filesystem = filesystems[{host, node.usage.filesystem_id}];
    ++filesystem.node_count;
    filesystem.required_bytes += node.usage.flush_required_bytes;
    filesystem.free_bytes = std::max(filesystem.free_bytes, node.usage.flush_free_bytes);
  }
  size_t listed_count = 0;
  for (const auto& [key, filesystem] : filesystems) {
    if (filesystem.node_count == 1 || filesystem.required_bytes <= filesystem.free_bytes) continue;
    if (++listed_count > kMaxListedNodeCount) break;
    const bool is_spill_directory = key.second == kSharedFilesystemId;
    status.problems.push_back(fmt::format(
        "{} nodes{} cannot flush all their replicas at a shutdown: {} are only in RAM, "
        "and their shared filesystem has space for {}; free space in {}, or lower --ram",
        filesystem.node_count, is_spill_directory ? "" : fmt::format(" on host {:?}", key.first),
        FormatSize(filesystem.required_bytes), FormatSize(filesystem.free_bytes),
        is_spill_directory ? "--spill-dir" : "--data-dir"));
  }
}

}  // namespace

void AddLimitProblems(SpaceStatus& status, const SpaceSettings& settings) {
  AddSharedFilesystemProblems(status);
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
  uint64_t retired_input_bytes = 0;
  for (const RaftGroupSummary& shard : status.shards)
    retired_input_bytes += shard.usage.retired_input_bytes;
  if (node_count > 0 && retired_input_bytes > 0)
    status.problems.push_back(DescribeRetiredInputs(retired_input_bytes));
  for (size_t index = 0; index < status.shards.size(); ++index) {
    const ShardUsage& usage = status.shards[index].usage;
    if (usage.memory_bytes <= usage.memory_budget_bytes * 9 / 10) continue;
    status.problems.push_back(fmt::format(
        "{} uses {} of its memory budget of {}, near which it refuses puts; retire versions, or "
        "{}",
        DescribeRaftGroup(static_cast<RaftGroupId>(index)), FormatSize(usage.memory_bytes),
        FormatSize(usage.memory_budget_bytes),
        usage.memory_budget_bytes < settings.shard_memory_bytes
            ? "give its voters a higher memory limit or a smaller --ram, or use more --shards in a "
              "new space"
            : "raise shard_memory"));
  }
}

}  // namespace rostrum
