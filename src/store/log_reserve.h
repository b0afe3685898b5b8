#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <mutex>
#include <vector>

#include "base/clock.h"
#include "store/disk.h"
#include "store/spill_parent.h"

namespace rostrum {

// The bytes and inodes that spill leaves to the consensus logs, which must record the retirements
// that free a full disk (I19). Part of them is allocated in reserve files, because a quota, a thin
// volume or another program can exhaust what the filesystem reports as free. Methods block, and are
// thread-safe.
class LogReserve {
 public:
  // The reserve files grow with `disk_bytes`, the capacity of the disk tier. `saved_log_directory`
  // is set if `parent` is in --spill-dir, and has the logs that the node saves there when it stops.
  LogReserve(std::shared_ptr<SpillParent> parent, uint64_t disk_bytes,
             std::filesystem::path saved_log_directory = {});

  const std::shared_ptr<SpillParent>& parent() const { return parent_; }
  // The nodes of one filesystem divide one reserve. See UsableShares::filesystem. It does not
  // block.
  void set_filesystem_share(double share) { filesystem_share_ = share; }

  // Returns the part of the filesystem that spill files may take.
  Result<FreeSpace> ReadFreeSpace() const;
  // Call it before creating a spill file. Fails if less than a quarter of the reserve files can be
  // allocated.
  Status AllocateReserveFiles();
  // Call it periodically. In --spill-dir it adapts the files to the size of the logs, which need
  // them also if the node never spills.
  void AdjustReserveFiles();
  // Deletes one reserve file. Returns false if there is none.
  bool ReleaseReserveFile();

 private:
  // These require `mutex_`.
  uint64_t GetTargetBytes() const;
  Status GrowReserve(uint64_t target_bytes, uint64_t file_size);
  void RemoveLastFile();

  // Returns the size of the file, which is less than `size` if writing it has reached `deadline`.
  Result<uint64_t> AllocateFile(const std::string& name, uint64_t size, TimePoint deadline) const;

  const std::shared_ptr<SpillParent> parent_;
  const std::filesystem::path saved_log_directory_;
  const uint64_t max_bytes_;
  std::atomic<double> filesystem_share_;
  std::mutex mutex_;  // Held to change the files, and for the next three members.
  uint64_t log_bytes_ = 0;
  TimePoint refill_time_;
  std::vector<uint64_t> file_sizes_;
  std::atomic<uint64_t> file_count_ = 0;
  std::atomic<uint64_t> allocated_bytes_ = 0;
};

}  // namespace rostrum
