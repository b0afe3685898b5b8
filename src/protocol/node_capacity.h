#pragma once

#include <cstdint>

namespace rostrum {

// The limits with which a node's process was started. All are 0 if a release before feature level 4
// joined it.
struct NodeCapacity {
  uint64_t ram_bytes = 0;
  uint64_t disk_bytes = 0;
  uint64_t max_copy_count = 0;
  uint64_t filesystem_id = 0;  // See NodeUsage.

  bool operator==(const NodeCapacity&) const = default;
};

}  // namespace rostrum
