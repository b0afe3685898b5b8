#pragma once

#include <memory>
#include <vector>

#include "store/disk_tier.h"

namespace rostrum {

// Inserts the copies in the spill files of an earlier process into `table`, and returns them. It
// reads only their headers.
Task<std::vector<std::shared_ptr<Copy>>> RecoverCopies(EventLoop& loop, CopyTable& table,
                                                       DiskTier& disk,
                                                       std::vector<SpillFileInfo> files);

}  // namespace rostrum
