#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "base/event_loop.h"
#include "store/disk.h"

namespace rostrum {

// The spill files of one simulated node, in memory. It outlives the node's processes:
//
//   Store::Open(loop, options, disk.Open(loop));
class SimulatedDisk {
 public:
  struct Conditions {
    // Each job runs after a random delay in this range.
    Duration min_delay = std::chrono::microseconds(100);
    Duration max_delay = std::chrono::milliseconds(1);
    // If either is set, the jobs share one queue, so the disk can saturate. Each then takes
    // `seek_time` more, and the bytes that it reads or writes delay the next one.
    Duration seek_time{};
    uint64_t bytes_per_second = 0;
    uint64_t filesystem_bytes = 1024 * kGiB;
    uint64_t log_reserve_bytes = 0;         // Of the filesystem. It is only declared, not enforced.
    std::optional<WriteLimit> write_limit;  // It is only declared, not enforced.
    bool supports_holes = true;
    bool fails_reads = false;
    bool fails_writes = false;  // Also creations and syncs.
    bool fails_syncs = false;
    bool is_hung = false;  // No job runs.
  };

  struct File {
    Bytes contents;
    uint64_t allocated_bytes = 0;
    std::vector<uint64_t> unsynced_sector_offsets;
    bool is_name_synced = false;
    std::optional<uint64_t> unreadable_offset;  // A read that includes this byte fails.
    std::set<uint64_t> hole_offsets;            // Of the sectors that have been punched.
  };
  using FileMap = std::map<SpillFileId, File>;

  // Returns one process's access to the files. Destroying it discards the jobs that have not run.
  std::unique_ptr<Disk> Open(EventLoop& loop);

  // Loses a random part of the unsynced sectors and files, and restores a random part of the files
  // whose removal was not synced. No process may have the disk open.
  void LosePower(EventLoop& loop);

  // Flips one random bit. Returns false if there is no file.
  bool FlipRandomBit(EventLoop& loop);

  uint64_t GetAllocatedBytes() const;

  Conditions conditions;
  FileMap files;  // Clear it to wipe the disk, or assign an earlier value to roll it back.
  Bytes reserve_usage;
  uint64_t read_count = 0;
  uint64_t write_count = 0;
  uint64_t sync_count = 0;

 private:
  class Handle;

  FileMap unsynced_removals_;
};

}  // namespace rostrum
