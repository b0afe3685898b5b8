#pragma once

#include <cstdint>

namespace rostrum {

// The filesystem_id of every --spill-dir. A device number means nothing on another host, so all
// these directories count as one filesystem.
inline constexpr uint64_t kSharedFilesystemId = UINT64_MAX;

// The limits with which a node's process was started. All are 0 if a release before feature level 4
// joined it.
struct NodeCapacity {
  uint64_t ram_bytes = 0;
  uint64_t disk_bytes = 0;
  uint64_t max_copy_count = 0;
  uint64_t filesystem_id = 0;    // See NodeUsage.
  bool has_logs_in_ram = false;  // With --spill-dir. No stream can then have Durability::kDisk.

  bool HasSharedFilesystem() const { return filesystem_id == kSharedFilesystemId; }
  bool operator==(const NodeCapacity&) const = default;
};

}  // namespace rostrum
