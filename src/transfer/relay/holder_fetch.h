#pragma once

#include <memory>
#include <vector>

#include "base/event_loop.h"
#include "transfer/bulk_transfer.h"

namespace rostrum {

// Completes `copy` from all of `holders` at the same time. Each sends in proportion to its rate, so
// the read is not limited by one slow path or disk. Fails after every holder has failed.
Task<Status> FetchFromAllHolders(EventLoop& loop, BulkTransfer& transfer,
                                 std::shared_ptr<Copy> copy, std::vector<NodeId> holders);

}  // namespace rostrum
