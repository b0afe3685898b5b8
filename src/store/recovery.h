#pragma once

#include <memory>
#include <vector>

#include "store/disk_tier.h"
#include "store/store.h"

namespace rostrum {

// Inserts the copies in the spill files of an earlier process into `table`. It reads only their
// headers, unless an object has two blocks. Store documents the public methods.
class CopyRecovery {
 public:
  using Copies = std::vector<std::shared_ptr<Copy>>;

  CopyRecovery(EventLoop& loop, CopyTable& table, DiskTier& disk, uint64_t max_copy_count)
      : loop_(loop), table_(table), disk_(disk), max_copy_count_(max_copy_count) {}

  void StartScan(std::vector<SpillFileInfo> files);
  Task<Copies> TakeRecoveredCopies();
  Task<Copies> RecoverUnreadableFiles();
  ScanState GetScanState() const;
  // Returns whether every file had been scanned once by `deadline`.
  Task<bool> AwaitScan(TimePoint deadline) const { return scan_end_.Wait(deadline); }

 private:
  Task<Copies> ScanNextFiles();
  // Takes files from the end of `files`: at least one, and more while the table has capacity.
  Task<Copies> RecoverFiles(std::vector<SpillFileInfo>& files);
  Task<> InsertCopies(CopyList copies, Copies& inserted_copies);
  bool IsTableFull() const { return table_.GetCopyCount() >= max_copy_count_; }

  EventLoop& loop_;
  CopyTable& table_;
  DiskTier& disk_;
  const uint64_t max_copy_count_;
  std::vector<SpillFileInfo> unscanned_files_;
  std::vector<SpillFileInfo> files_to_retry_;
  // Copies of which neither this block nor the one in the table could be read.
  CopyList unreadable_duplicates_;
  std::optional<Future<Copies>> first_copies_;
  Future<bool> scan_end_{loop_};
  TaskGroup first_scan_;
};

}  // namespace rostrum
