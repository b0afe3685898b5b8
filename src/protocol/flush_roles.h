// Assigns the FlushRole of each replica of a version.
#pragma once

#include <span>
#include <vector>

#include "protocol/replica_messages.h"

namespace rostrum {

// `replicas` are those of the version with `object`, in any order, and include one on `holder`.
FlushRole ChooseFlushRole(ObjectId object, std::span<const ReplicaId> replicas, NodeId holder);

// A shard's notice to the holders of versions of which a replica was offered: after a restart, a
// repair or a move. Its loss only changes the order of a flush.
struct FlushRolesNotice {
  static constexpr MessageType kType{Plane::kData, "FlushRoles"};

  struct Assignment {
    ObjectId object;
    FlushRole role;
  };

  std::vector<Assignment> assignments;
};

}  // namespace rostrum
