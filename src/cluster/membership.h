// The control plane's entry to this module, whose parts are (see docs/membership.md):
//   controller_service.h: the Raft group that decides on the cluster map, the only authority.
//   gossip_service.h: spreads that map, and suspicions and leaders, which are only hints.
//   cluster_view.h: each event loop's copy of both, which the other modules read.
//   leader_client.h: sends requests to the leader of a Raft group.
//   placement.h and voter_placement.h: choose the nodes of replicas and of voters.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "cluster/cluster_view.h"
#include "cluster/seed_source.h"
#include "net/rpc.h"
#include "raft/group.h"

namespace rostrum {

struct MembershipOptions {
  NodeContact contact;
  SpaceSettings settings;
  std::vector<RaftGroupId> stored_groups;  // From raft::Host::ListStoredGroups.
  // Receives every new snapshot, in order, after Rpc::SetEndpoint for the nodes of its map.
  std::function<void(const ClusterSnapshot&)> publish_snapshot;
  // The controller refuses this process permanently, for example because a running process has its
  // name. The process should exit with the status, which is ok after a drain.
  std::function<void(Status)> on_join_refused;
  uint64_t directory_memory_bytes = 0;  // See NodeEntry.
  uint64_t space_directory_id = 0;      // See NodeEntry.
  RecoveryGeneration log_generation{};  // The newest that an entry in a log of this node has.
  NodeCapacity capacity;
  bool has_stale_logs = false;  // See raft::HardState.
};

// Keeps this node a member of its space, and its ClusterSnapshot current: it discovers other nodes,
// joins, detects failures and disseminates changes. It and its callbacks run on the control plane's
// loop.
class Membership {
 public:
  static std::unique_ptr<Membership> Create(Rpc& rpc, SeedSource& seeds, MembershipOptions options);
  virtual ~Membership() = default;

  // Tells every node that this node leads `group` in `term`.
  virtual void AnnounceLeader(RaftGroupId group, raft::Term term) = 0;
};

}  // namespace rostrum
