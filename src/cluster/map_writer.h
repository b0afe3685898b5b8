#pragma once

#include <functional>
#include <variant>
#include <vector>

#include "base/future.h"
#include "cluster/cluster_view.h"
#include "cluster/controller_messages.h"
#include "cluster/controller_state.h"
#include "net/rpc.h"
#include "raft/group.h"

namespace rostrum {

// Commits changes of the cluster map during one term of leadership. Changes that arrive together
// share a log entry and an epoch, because every epoch costs work on every node.
class MapWriter {
 public:
  // Edits the next map. If it fails, it must leave the map unchanged.
  using Edit = std::function<Status(ClusterMap&)>;
  using Change = std::variant<Edit, StreamChangeRequest>;

  MapWriter(Rpc& rpc, const ClusterView& view, raft::Group& group, const ControllerState& state);
  // Fails the pending changes with kOutcomeUnknown.
  ~MapWriter();

  const ClusterMap& map() const { return state_.map; }

  // Queues `change` at once; the task may outlive the writer. A stream change with the `id` of an
  // earlier one does not run, and has the earlier outcome.
  Task<Result<MapChangeReply>> CommitChange(Change change);

 private:
  struct PendingChange {
    Change change;
    Future<Result<MapChangeReply>> reply;
    Status status;
    bool is_superseded = false;
  };

  Task<> CommitBatches();
  // Passes the map to the control plane. `delta` is the one that has led to it, if that is known.
  void PublishMap(const MapDelta* delta);
  Task<ControllerCommand> PrepareCommand(size_t batch_size);
  void PrepareStreamChange(PendingChange& pending, ClusterMap& next,
                           std::vector<RequestOutcome>& new_outcomes) const;

  Rpc& rpc_;
  const ClusterView& view_;
  raft::Group& group_;
  const ControllerState& state_;
  std::vector<PendingChange> pending_;  // The batch that is being committed comes first.
  Epoch published_epoch_{};
  TaskGroup commit_task_;
};

}  // namespace rostrum
