#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "store/disk_tier.h"

namespace rostrum {

// Decides when replicas are written to disk. Spill runs ahead of demand, so that an allocation
// only has to drop a clean copy.
class Spiller {
 public:
  // `on_written` runs after each write.
  Spiller(EventLoop& loop, CopyTable& table, DiskSpace& space, DiskTier& disk, uint64_t watermark,
          std::function<void()> on_written);

  // Starts writes while the replicas that exist only in RAM exceed the watermark.
  void StartSpills();

  // Writes a complete replica to disk, unless it is there.
  Task<Status> WriteCopy(std::shared_ptr<StoredCopy> copy);

  // True if `added_bytes` more of replicas in RAM would cause a spill.
  bool ExceedsWatermark(uint64_t added_bytes) const;

 private:
  std::vector<StoredCopy*> SampleVictims();
  void StartPackWrite(std::vector<StoredCopy*> victims);
  void StartFileWrite(const std::shared_ptr<StoredCopy>& copy);
  void RequestWrite(const std::shared_ptr<StoredCopy>& copy);
  void MarkWriting(StoredCopy& copy);
  Task<> RunWrite(CopyList copies, Task<Status> write);
  Task<> WriteRequestedCopies();

  EventLoop& loop_;
  CopyTable& table_;
  DiskSpace& space_;
  DiskTier& disk_;
  const uint64_t watermark_;
  std::function<void()> on_written_;
  size_t write_count_ = 0;
  // Small copies that WriteCopy waits for. Those that arrive during one write share the next.
  std::deque<std::shared_ptr<StoredCopy>> requested_copies_;
  TaskGroup requested_writes_;
  TaskGroup tasks_;
};

}  // namespace rostrum
