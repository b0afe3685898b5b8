#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <vector>

#include "cluster/rack_spread.h"
#include "directory/leader_context.h"
#include "protocol/replica_messages.h"

namespace rostrum {

// Moves a replica to another rack if its version has two in one, and RackSpread prefers more racks.
// That happens after a put or repair for which the other racks were suspect or full.
class RackBalancer {
 public:
  explicit RackBalancer(const LeaderContext& context);

 private:
  struct Move {
    NodeId target{};
    ReplicateVersionRequest request;
  };

  Task<> RunPasses();
  // Returns false if a version still needs a move.
  Task<bool> RunPass();
  // Returns the replica that shares its rack with another, if the version lacks a rack.
  std::optional<Replica> FindMisplacedReplica(const VersionRow& row);
  std::optional<Move> PlanMove(VersionId id, const Replica& replica);
  RackSpread::RackList ListAvoidedRacks(const VersionRow& row);
  Task<> RunMove(Move move);

  const LeaderContext& context_;
  RackSpread racks_{context_.view()};
  std::vector<NodeId> targets_;  // Those that have not failed in this pass.
  size_t running_move_count_ = 0;
  Notifier move_finished_{context_.loop()};
  TaskGroup tasks_;
};

}  // namespace rostrum
