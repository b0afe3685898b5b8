// Chooses the nodes that receive replicas.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "cluster/cluster_view.h"
#include "cluster/domain_balance.h"
#include "cluster/rack_spread.h"
#include "protocol/replica_messages.h"

namespace rostrum {

// Bounds a node's connections, and still gives the repair of that node this many sources.
inline constexpr size_t kPeerSetSize = 32;

// Returns up to kPeerSetSize nodes that are up and outside the failure domain of `node`, over as
// many domains as possible. A change of the map changes few of them.
std::vector<NodeId> ChoosePeerSet(const ClusterMap& map, NodeId node);

// Picks replica targets for the local node from its peer set. With `balance`, a large object goes
// to the domain that shares the fewest bytes with this node, unless its peers are busy. Any other
// goes to the less loaded of two random peers.
class ReplicaPlacer {
 public:
  using NodeFilter = std::function<bool(NodeId node, DomainId domain)>;

  ReplicaPlacer(EventLoop& loop, const ClusterView& view, DomainBalance* balance = nullptr)
      : loop_(loop), view_(view), balance_(balance) {}

  // True if `node` is another node, takes new replicas, is responsive and passes `is_allowed`.
  bool IsEligible(NodeId node, const NodeFilter& is_allowed) const;

  // Looks beyond the peer set if no peer is eligible.
  std::optional<NodeId> ChooseTarget(uint64_t object_size, const NodeFilter& is_allowed);
  // Prefers the racks that have none of the `holders` of the object's other replicas. Unless the
  // local node is one of them, the other nodes of its domain are candidates too. With
  // `balances_disks`, only the free disk capacity decides between two candidates.
  std::optional<NodeId> ChooseTarget(uint64_t object_size, const NodeFilter& is_allowed,
                                     const RackSpread::NodeList& holders,
                                     bool balances_disks = false);
  bool IsInPreferredRack(NodeId node, const RackSpread::NodeList& holders) {
    return racks_.IsOutsideRacks(node, racks_.ListAvoidedRacks(holders));
  }

  void RecordLoad(NodeId node, const LoadReport& load);
  // `node` declined a replica or did not answer in time.
  void RecordFailure(NodeId node) { RecordLoad(node, LoadReport{}); }

 private:
  struct TimedLoad {
    LoadReport load;
    TimePoint expiry;
  };

  std::optional<NodeId> ChooseAmongPeers(uint64_t object_size, bool has_local_replica,
                                         const NodeFilter& is_allowed, bool balances_disks = false);
  std::optional<NodeId> ChooseLeastSharedPeer(uint64_t object_size, const NodeFilter& is_allowed);
  std::optional<NodeId> ChooseLessLoadedNode(const std::vector<NodeId>& nodes, uint64_t object_size,
                                             const NodeFilter& is_allowed, bool balances_disks);
  // Returns the first eligible element of `nodes`, starting at a random index.
  std::optional<NodeId> SampleNode(const std::vector<NodeId>& nodes, const NodeFilter& is_allowed);
  double EstimateCost(NodeId node, uint64_t object_size, bool balances_disks = false) const;
  void RefreshCandidates();

  EventLoop& loop_;
  const ClusterView& view_;
  DomainBalance* balance_;
  RackSpread racks_{view_};
  Epoch candidates_epoch_{};
  std::vector<NodeId> peers_;
  std::vector<NodeId> domain_peers_;  // The nodes of the local failure domain.
  std::vector<NodeId> all_nodes_;
  boost::unordered_flat_map<NodeId, TimedLoad> loads_;  // At most one entry per node of the map.
};

}  // namespace rostrum
