// The bounded scan of a shard's versions. A million in one step would stall the consensus loop for
// seconds (I13).
#pragma once

#include <functional>
#include <string_view>

#include "directory/state/catalog.h"
#include "protocol/stream_messages.h"

namespace rostrum {

// The number of versions and names that one step changes. It takes about a millisecond.
inline constexpr size_t kScanStepSize = 512;

// Visits the live versions of `cursor.name` from `cursor.version`, then those of the later names
// that match `pattern`, in the same order on every replica. Each version and each name uses one
// unit of `budget`. `visit` may retire its version. Returns true after the last name.
bool ScanVersions(const Catalog& catalog, std::string_view pattern, ScanCursor& cursor,
                  size_t& budget, const std::function<void(VersionId)>& visit);

}  // namespace rostrum
