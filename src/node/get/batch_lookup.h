#pragma once

#include <optional>
#include <vector>

#include "cluster/leader_client.h"
#include "protocol/batch_messages.h"

namespace rostrum {

// Returns one result for each key, with one request to each shard. A shard's failure is the result
// of its keys only.
Task<std::vector<LookupResult>> LookUpVersions(EventLoop& loop, const ClusterView& view,
                                               LeaderClient& leaders, std::vector<VersionKey> keys,
                                               std::optional<Epoch> start_epoch,
                                               TimePoint deadline);

}  // namespace rostrum
