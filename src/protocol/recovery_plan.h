// The session messages of `rostrum recover`.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/ids.h"
#include "protocol/message.h"
#include "protocol/recovery_generation.h"
#include "rostrum/types.h"

namespace rostrum {

// A group whose running members cannot elect a leader.
struct LostRaftGroup {
  RaftGroupId group{};
  std::vector<NodeId> missing_voters;  // They are not running, or cannot write.
  std::string bootstrap_voter;  // The name of the node with the most up-to-date surviving log.
  uint64_t entry_count = 0;     // Of that log.
};

struct RecoveryPlan {
  std::vector<LostRaftGroup> lost_groups;
  RecoveryGeneration last_generation{};  // The highest that a running node knows.
  std::set<NodeId> inspected_nodes;
  // No group is intact, so all surviving logs may lack an acknowledged stream change.
  bool may_undo_stream_changes = false;
};

namespace session {

// Changes nothing.
struct PlanRecoveryRequest {
  static constexpr MessageType kType{Plane::kSession, "session.PlanRecovery"};
  using Reply = RecoveryPlan;

  Duration timeout{};
};

// Bootstraps every lost group again in `generation`, which no other request may have used. Returns
// those groups once they serve requests.
struct RecoverRequest {
  static constexpr MessageType kType{Plane::kSession, "session.Recover"};
  using Reply = std::vector<LostRaftGroup>;

  RecoveryGeneration generation{};
  Duration timeout{};
  // If set, the request fails with kLost instead of bootstrap any other group.
  std::optional<std::set<RaftGroupId>> accepted_groups;
};

struct DiscardUnknownCopiesRequest {
  static constexpr MessageType kType{Plane::kSession, "session.DiscardUnknownCopies"};
  using Reply = EmptyReply;

  Duration timeout{};
};

}  // namespace session
}  // namespace rostrum
