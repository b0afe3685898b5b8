#pragma once

#include <memory>

#include "cluster/cluster_view.h"
#include "cluster/leader_announcer.h"
#include "net/rpc.h"
#include "raft/host.h"

namespace rostrum {

// Runs the shards that the cluster map places on this node, and routes requests to those that it
// leads. It runs on the consensus plane's loop.
class DirectoryService {
 public:
  static std::unique_ptr<DirectoryService> Create(Rpc& rpc, ClusterView& view, raft::Host& host,
                                                  LeaderAnnouncer announce_leader);
  virtual ~DirectoryService() = default;
};

}  // namespace rostrum
