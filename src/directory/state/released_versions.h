#pragma once

#include "directory/state/shard_state.h"
#include "protocol/stream_messages.h"

namespace rostrum {

// Returns the retention conditions and groups of `options` that `new_options` removes. If it adds a
// first condition instead, the result has no condition, and so holds every version. Returns no
// value if the update releases nothing.
std::optional<StreamOptions> FindRemovedRetention(const StreamOptions& options,
                                                  const StreamOptions& new_options);

ReleasedVersionCount CountReleasedVersions(const ShardState& state,
                                           const CountReleasedVersionsRequest& request);

}  // namespace rostrum
