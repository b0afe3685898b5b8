#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <mutex>

#include "base/clock.h"
#include "store/disk.h"
#include "store/filesystem_space.h"

namespace rostrum {

// The bytes and inodes that spill leaves to the consensus logs, which must record the retirements
// that free a full disk (I19). Part of them is allocated in reserve files, because a quota, a thin
// volume or another program can exhaust what the filesystem reports as free. Methods block, and are
// thread-safe.
class LogReserve {
 public:
  // `directory` exists. The reserve files grow with `disk_bytes`, the capacity of the disk tier.
  LogReserve(std::filesystem::path directory, uint64_t disk_bytes);

  // Returns the part of the filesystem that spill files may take.
  Result<FreeSpace> ReadFreeSpace() const;
  // Call it before creating a spill file. Fails unless a quarter of the reserve files are allocated
  // afterwards.
  Status AllocateReserveFiles();
  // Deletes one reserve file. Returns false if there is none.
  bool ReleaseReserveFile();

 private:
  Status AllocateFile(const std::string& name) const;

  const std::filesystem::path directory_;
  const FileDescriptor descriptor_;  // Of the directory, which the user may rename.
  const uint64_t file_size_;
  std::mutex mutex_;  // Held to change the files, and for `refill_time_`.
  TimePoint refill_time_;
  std::atomic<uint64_t> file_count_ = 0;
};

}  // namespace rostrum
