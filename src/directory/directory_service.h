// The entry point of this module, whose parts are (see docs/directory.md):
//   state/: the replicated state of a shard, which only its log changes. Start at shard_state.h.
//   shard.h: connects that state to its Raft group.
//   shard_leader.h: the soft state of one term, with repair/, subscription/, steps/ and cut/.
//   runs/ and lineage/: each has a replicated part in state/, and the leader's part in leader/.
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
