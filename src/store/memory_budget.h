#pragma once

#include <cstdint>

#include "store/cgroup_limits.h"

namespace rostrum {

// What a node may use outside its arena, so that it refuses puts before the kernel kills it (I12).
struct MemoryBudget {
  uint64_t max_copy_count = 0;
  uint64_t directory_bytes = 0;  // The state of all the shards that it votes in.
};

// A `max_copy_count` of 0 is derived from the other arguments. Fails with kInvalidArgument if the
// arena or that many copies exceed `limit`, which `node_count` such nodes share.
Result<MemoryBudget> ComputeMemoryBudget(const MemoryLimit& limit, uint64_t ram_bytes,
                                         uint64_t max_copy_count, uint32_t node_count = 1);

}  // namespace rostrum
