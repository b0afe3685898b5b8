#pragma once

#include <cstdint>

#include "rostrum/types.h"

namespace rostrum {

// How the put of a regenerated output stores it. The output's shard chooses the values.
struct RegenerationOptions {
  // The protection of the pinned inputs. While it suffices for the stream, the put stores one copy,
  // and repair adds the others.
  uint32_t pinned_replica_count = 0;
  Durability min_durability = Durability::kMemory;
  bool is_awaited = false;  // A reader waits, so it precedes other jobs and repairs.
};

}  // namespace rostrum
