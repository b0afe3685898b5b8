#pragma once

#include <span>

#include "archive/archive_file.h"
#include "protocol/admin_messages.h"

namespace rostrum {

// Fails with kBackpressure, and names the node option that would suffice, if the replicas of
// `streams` would take the capacity that the space with `status` keeps for repair.
Status CheckRestoreCapacity(std::span<const ArchiveManifest> streams, const SpaceStatus& status);

}  // namespace rostrum
