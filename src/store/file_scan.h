#pragma once

#include <set>
#include <vector>

#include "store/disk_queue.h"
#include "store/spill_format.h"

namespace rostrum {

struct FileScan {
  std::vector<BlockHeader> headers;
  std::set<uint64_t> intact_offsets;  // See DecodeBlockHeaders.
  Status status;                      // After an error, the file may have further blocks.
};

// Runs `job`, which may be repeated, until the disk gives an answer other than kUnavailable.
Task<Status> RunUntilAnswered(EventLoop& loop, DiskQueue& queue, DiskJob job);

// Reads the headers of a spill file, and waits while the disk is stalled. With `skips_bad_sectors`,
// a read error hides only the headers in the affected sectors, but a failing disk takes much
// longer.
Task<FileScan> ScanFile(EventLoop& loop, DiskQueue& queue, SpillFileInfo file,
                        bool skips_bad_sectors);

}  // namespace rostrum
