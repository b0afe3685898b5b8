#pragma once

#include <memory>

#include "store/disk_tier.h"

namespace rostrum {

// Checks a complete copy in each tier that has it. If only one of two tiers is bad, removes the
// copy from that one and succeeds. Fails with kUnavailable if the check could not run.
Task<Status> VerifyTiers(EventLoop& loop, CopyTable& table, DiskTier& disk,
                         std::shared_ptr<StoredCopy> copy);

}  // namespace rostrum
