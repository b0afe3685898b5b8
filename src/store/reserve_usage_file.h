#pragma once

#include <cstdint>

#include "store/admission.h"
#include "store/disk_queue.h"

namespace rostrum {

struct ReserveUsages {
  ReserveUsage bytes;
  ReserveUsage disk_bytes;  // Of the durable streams.
  ReserveUsage copy_count;

  bool operator==(const ReserveUsages&) const = default;
};

// Keeps a node's ReserveUsages across restarts. It writes in the background, and only while puts
// have filled over three quarters of a limit. See docs/formats/spill-file.md.
class ReserveUsageFile {
 public:
  // Returns empty usages if `disk` has none, or damaged ones. It blocks.
  static ReserveUsages ReadUsages(Disk& disk);

  ReserveUsageFile(EventLoop& loop, DiskQueue& queue, const ReserveUsages& stored_usages)
      : loop_(loop), queue_(queue), usages_(stored_usages), stored_usages_(stored_usages) {}

  const ReserveUsages& usages() const { return usages_; }
  void SetUsages(const ReserveUsages& usages);

 private:
  Task<> WriteUsages();

  EventLoop& loop_;
  DiskQueue& queue_;
  ReserveUsages usages_;
  ReserveUsages stored_usages_;
  TaskGroup writer_;
};

}  // namespace rostrum
