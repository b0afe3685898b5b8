#pragma once

#include <vector>

#include "directory/state/catalog.h"
#include "protocol/replica_messages.h"

namespace rostrum {

// The results of one log entry that the shard's leader must act on.
struct ShardEffects {
  bool has_new_version = false;
  std::vector<DroppedReplica> drops;
  std::vector<VersionId> degraded_versions;  // Not kProtected. They may have retired since.
  std::vector<ObjectId> retired_inputs;      // Pins keep their replicas.
  std::vector<std::string> returned_names;   // See ReturnedVersions.

  void Clear() {
    has_new_version = false;
    drops.clear();
    returned_names.clear();
    retired_inputs.clear();
    degraded_versions.clear();
  }
};

}  // namespace rostrum
