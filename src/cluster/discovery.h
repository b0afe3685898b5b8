#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "cluster/broadcaster.h"
#include "cluster/cluster_view.h"
#include "cluster/membership_messages.h"
#include "cluster/seed_source.h"
#include "net/rpc.h"

namespace rostrum {

// Returns whether the process of `entry` still answers, given that another process of that node
// listens on `other_endpoint`.
Task<bool> IsProcessRunning(Rpc& rpc, NodeEntry entry, Endpoint other_endpoint, TimePoint deadline);

// Finds running nodes, and is the only caller of Rpc::SetEndpoint. Endpoints come from the cluster
// map, except those of processes that cannot join yet: before init, and while restarted voters need
// each other to recover the controller.
class Discovery {
 public:
  Discovery(Rpc& rpc, SeedSource& seeds, ClusterView& view, NodeDescription local_node);

  NodeDescription DescribeLocalNode() const;

  // Call it before `map` replaces the map of the view.
  void UpdateEndpoints(const ClusterMap& map);
  // Records that a process of `node` listens on `endpoint`. That never diverts messages from a
  // running process that the map lists.
  void LearnEndpoint(NodeId node, const Endpoint& endpoint);
  std::vector<NodeId> ListUnmappedNodes() const;

  // Returns the other node that listens on `endpoint`, which Rpc can then reach.
  Task<std::optional<NodeId>> IdentifyNode(Endpoint endpoint);
  // Returns every running process that the seeds or the map lead to, this one included. The cost
  // is proportional to the size of the space, so only a few nodes may call it.
  Task<std::vector<NodeDescription>> DiscoverAllNodes();

 private:
  TimePoint MakeCallDeadline() const;
  Task<> ResolveConflict(NodeId node, NodeEntry entry);
  Task<std::optional<NodeId>> ResolveEndpoint(BroadcastTarget target, TimePoint deadline);
  Result<DescribeReply> HandleDescribe(const DescribeRequest& request);
  Task<Result<std::vector<NodeDescription>>> HandleDiscoverNodes(DiscoverNodesRequest request);

  Rpc& rpc_;
  SeedSource& seeds_;
  ClusterView& view_;
  NodeDescription local_node_;
  std::map<NodeId, Endpoint> unmapped_endpoints_;
  std::set<NodeId> conflicting_nodes_;  // ResolveConflict runs for these.
  Broadcaster broadcaster_;
  TaskGroup tasks_;
  RpcHandlers handlers_;
};

}  // namespace rostrum
