#pragma once

#include <map>
#include <utility>
#include <vector>

#include "base/notifier.h"
#include "directory/leader_context.h"

namespace rostrum {

// On the leader of an output's shard: replaces the reservations for missing replicas that have
// ended with their node's process, or that a drain has made useless. No log entry records them, so
// it asks the nodes at the start of a term and whenever the set of nodes that are up changes.
class ReservationRestorer {
 public:
  explicit ReservationRestorer(const LeaderContext& context);

  void OnMapApplied();

 private:
  struct Target {
    NodeId node{};
    DomainId domain{};
    uint64_t unreserved_bytes = 0;
    uint64_t min_refused_size = UINT64_MAX;
  };

  // What one pass knows about the nodes that are up.
  struct Inventory {
    std::vector<Target> targets;
    std::map<ObjectId, std::vector<size_t>> holder_indexes;  // Into `targets`.
  };

  Task<> RunPasses();
  // These return true if no reservation is left to restore.
  Task<bool> RunPass();
  Task<bool> RestoreReservations(ObjectId object, Inventory& inventory);
  // Fails unless every node that is up answers.
  Task<Result<Inventory>> FetchInventory();

  const LeaderContext& context_;
  std::vector<std::pair<NodeId, Incarnation>> up_nodes_;  // Empty unless the map allows repair.
  // Until then, a put may commit whose reservation has ended before the last change.
  TimePoint commit_end_time_;
  Duration pass_delay_{};
  Notifier nodes_changed_;
  TaskGroup passes_;
};

}  // namespace rostrum
