#pragma once

#include <memory>

#include "cluster/cluster_view.h"
#include "cluster/leader_announcer.h"
#include "net/rpc.h"
#include "raft/host.h"

namespace rostrum {

// This node's member of the group that replicates the cluster map. It is passive on a node that is
// not a voter. It runs on the consensus plane's loop, and sends each committed map to this node's
// Membership through `rpc`.
class ControllerService {
 public:
  static std::unique_ptr<ControllerService> Create(Rpc& rpc, ClusterView& view, raft::Host& host,
                                                   LeaderAnnouncer announce_leader);
  virtual ~ControllerService() = default;
};

}  // namespace rostrum
