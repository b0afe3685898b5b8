#pragma once

#include <vector>

#include "cluster/leader_client.h"
#include "cluster/map_writer.h"

namespace rostrum {

// Returns the entries of those live `nodes` whose mapped process does not answer a probe.
Task<std::vector<NodeEntry>> FindSilentNodes(Rpc& rpc, const ClusterMap& map,
                                             std::vector<NodeId> nodes, Duration timeout);

// What the controller's leader decides without a request: deaths, the active voters and stalled
// learners of each group, and the end of the phases kStopping and kRestarting. It sends nothing
// while the space is healthy.
class Supervisor {
 public:
  Supervisor(Rpc& rpc, ClusterView& view, MapWriter& writer);

  // Keeps the space in kStopping for at least another failure_timeout.
  void RenewStoppingLease();

 private:
  const ClusterMap& map() const { return writer_.map(); }

  Task<> DeclareDeaths();
  Task<> SupervisePhase();
  // Returns the nodes that have stayed silent for the whole grace period.
  Task<std::vector<NodeEntry>> AwaitRestartedNodes();
  // Returns those of `nodes` that are silent after `delay`.
  Task<std::vector<NodeEntry>> ProbeBatch(std::vector<NodeId> nodes, Duration delay);
  Task<> SuperviseRaftGroup(RaftGroupId group);
  Task<bool> CanVotersElectLeader(RaftGroupId group);
  Task<> ReadmitStalledLearners(RaftGroupId group);
  Task<Result<ControllerStatus>> QueryVoters(RaftGroupId group);

  Rpc& rpc_;
  EventLoop& loop_;
  ClusterView& view_;
  MapWriter& writer_;
  LeaderClient leaders_;
  Duration failure_timeout_;
  Duration suspicion_timeout_;
  TimePoint stopping_deadline_;
  TaskGroup tasks_;
};

}  // namespace rostrum
