#pragma once

#include <cstdint>

#include "base/notifier.h"
#include "store/disk_space.h"

namespace rostrum {

// Tests the disk and a sample of the spill files every few seconds, so that a fault is noticed
// before a replica is needed, also on an idle node (I18).
class DiskMonitor {
 public:
  DiskMonitor(EventLoop& loop, DiskQueue& queue, DiskSpace& space);

  // An error while the disk hangs, or fails writes, syncs or reads. A full disk has not failed.
  const Status& failure() const { return space_.disk_failure(); }
  // An error while the filesystem or the quota has no space for the probe.
  const Status& space_shortage() const { return space_shortage_; }
  // Increases when the disk fails or recovers, and when another spill file is found missing or
  // unreadable. Any copy on the disk may be affected then.
  uint64_t change_count() const { return change_count_; }
  Notifier::Waiter WaitForChange(TimePoint deadline = kNoDeadline) {
    return changed_.Wait(deadline);
  }

 private:
  Task<> RunProbes();
  void RecordFailure(const Status& status);
  Task<> CheckFiles();
  void RecordChange();

  EventLoop& loop_;
  DiskQueue& queue_;
  DiskSpace& space_;
  Status space_shortage_;
  uint64_t change_count_ = 0;
  Notifier changed_;
  TaskGroup tasks_;
};

}  // namespace rostrum
