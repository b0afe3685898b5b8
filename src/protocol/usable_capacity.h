// The part of each node's capacity that puts may fill. The rest stays free, so that the survivors
// of any f failure domains can hold every replica. See docs/memory-and-disk.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/ids.h"

namespace rostrum {

struct ClusterMap;

// Once the disk is full, the last eighth of the arena is all that readers have.
constexpr uint64_t GetReplicaMemoryBytes(uint64_t ram_bytes) { return ram_bytes - ram_bytes / 8; }

// The tiers do not add up, so a node can flush wherever its disk can hold its RAM.
constexpr uint64_t GetNodeCapacityBytes(uint64_t ram_bytes, uint64_t disk_bytes) {
  return std::max(disk_bytes, GetReplicaMemoryBytes(ram_bytes));
}

// What the largest streams can fill of the `limit` of puts. The rest lets a full space drain.
constexpr uint64_t GetStreamLimit(uint64_t limit) { return limit - limit / 9; }

// Above this, the survivors of a failure may be too small. It includes the sixteenth that the
// `limit` of puts leaves for after the repair.
constexpr uint64_t GetRepairableLimit(uint64_t limit) { return limit + limit / 15; }

// Returns the fraction of a resource that puts may fill in a failure domain that has
// `own_capacity`, which is one of `domain_capacities`. Repair then succeeds in any order, whichever
// `tolerated_failures` domains fail and wherever the replicas are, and leaves a sixteenth free.
double ComputeUsableShare(std::vector<uint64_t> domain_capacities, uint64_t own_capacity,
                          uint32_t tolerated_failures);

// ComputeUsableShare for each resource of a node.
struct UsableShares {
  double bytes = 1;
  double durable_bytes = 1;  // Of the disk alone.
  double copy_count = 1;
  // The part of its filesystem's free space that the node counts, because other nodes share it.
  double filesystem = 1;
};

// A failure never raises the result, because puts would then take what its repair needs.
UsableShares GetUsableShares(const ClusterMap& map, NodeId node);

// Returns the sum of the nodes' limits of puts, as their options allow, once the draining nodes and
// `removed_node` have left. It is 0 if a node has not reported its capacity.
uint64_t ComputeSpaceLimitBytes(const ClusterMap& map, std::optional<NodeId> removed_node);

// Returns the size above which no node admits a put, even if it is empty, every member is up, and
// no smaller domain limits it. With `may_exceed_limits`, a put may take all of a node. It is
// UINT64_MAX if a capacity is unknown.
uint64_t ComputeMaxObjectBytes(const ClusterMap& map, bool may_exceed_limits);

}  // namespace rostrum
