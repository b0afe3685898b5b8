#pragma once

#include <string>
#include <vector>

#include "directory/state/catalog.h"
#include "protocol/replica_messages.h"

namespace rostrum {

// What a reader of a version's replicas needs after its row has gone.
struct RemovedVersion {
  ObjectId object;
  Version version = 0;
  uint64_t size = 0;
  uint64_t checksum = 0;
  Duration commit_time{};
  PayloadKind kind = PayloadKind::kBytes;
  uint8_t chunk_size_log2 = 0;
  std::string stream;
};

struct RetiredStep {
  std::string name;
  int64_t step = 0;
};

// The results of one log entry that the shard's leader must act on.
struct ShardEffects {
  struct Acknowledgement {
    std::string name;
    std::string group;
    VersionRange range;
  };

  bool has_new_version = false;
  std::vector<Acknowledgement> acknowledgements;  // Those that succeeded.
  std::vector<DroppedReplica> drops;
  std::vector<RemovedVersion> removed_versions;
  std::vector<VersionId> degraded_versions;  // Not kProtected. They may have retired since.
  std::vector<ObjectId> retired_inputs;      // Pins keep their replicas.
  std::vector<std::string> returned_names;   // See ReturnedVersions.
  std::vector<std::string> lost_names;       // New, and only entries that a recovery lost had them.
  std::vector<RetiredStep> retired_steps;    // Of the versions that counted for their step.

  void Clear() {
    retired_steps.clear();
    has_new_version = false;
    acknowledgements.clear();
    drops.clear();
    lost_names.clear();
    removed_versions.clear();
    returned_names.clear();
    retired_inputs.clear();
    degraded_versions.clear();
  }
};

}  // namespace rostrum
