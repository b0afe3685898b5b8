#pragma once

#include "base/errors.h"
#include "protocol/cluster_map.h"

namespace rostrum {

// Fails with kInvalidArgument unless `shard`, which a client has named, is a shard of `map`.
inline Status CheckShard(const ClusterMap& map, RaftGroupId shard) {
  if (ToInteger(shard) < map.shards.size()) return {};
  return MakeError(ErrorCode::kInvalidArgument, "the space has no shard {}", ToInteger(shard));
}

}  // namespace rostrum
