#pragma once

#include <set>
#include <string>

#include "archive/checkpoint_directory.h"

namespace rostrum {

class ShardState;

// Decides whether a space's new checkpoint may replace `previous`, which it must not if that has
// the only copy of a version that nobody has retired.
struct ReplacementGuard {
  // Checks the names of `previous` that belong to `shard`. Returns true if its files must be kept,
  // because it is unknown whether an earlier release restored the space from it.
  Result<bool> CheckShard(RaftGroupId shard, const ShardState& state) const;
  // Fails if this space wrote `previous` after a recovery that its shards, whose highest generation
  // is `generation`, have not applied.
  Status CheckGeneration(RecoveryGeneration generation) const;

  const std::filesystem::path& directory;
  const CheckpointManifest& previous;
  const std::string& space_id;
  const std::optional<SpaceAncestry>& ancestry;   // Release 0.2 recorded none.
  const std::set<std::string>& selected_streams;  // Empty means all.
};

// Returns the ancestry of a space that is restored from `manifest`.
SpaceAncestry ExtendAncestry(const CheckpointManifest& manifest);

}  // namespace rostrum
