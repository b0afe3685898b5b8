// Which nodes watch each other. Every node derives the same graph from the cluster map.
#pragma once

#include <boost/container/flat_set.hpp>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "protocol/cluster_map.h"

namespace rostrum {

inline constexpr size_t kMaxNeighborCount = 4;

// Returns the predecessor and successor of the live node `node` on two rings of the live nodes, or
// all other nodes in a small space. The relation is symmetric. Each ring interleaves the failure
// domains in its own pseudorandom order, so neighbors are in other domains where domain sizes allow
// it, and a death changes only the links of the dead node.
std::vector<NodeId> SelectNeighbors(const ClusterMap& map, NodeId node);

// Returns up to `count` live nodes other than `node`, equally many from each domain where domain
// sizes allow it.
std::vector<NodeId> SampleNodes(const ClusterMap& map, NodeId node, size_t count, uint64_t seed);

// The number of live nodes in each failure domain.
using DomainSizes = boost::container::flat_map<DomainId, size_t>;
DomainSizes CountLiveNodesByDomain(const ClusterMap& map);

// True if `suspects` has at least half of the live nodes of at least half of the domains other than
// that of `node`.
bool SuspectsMostDomains(const ClusterMap& map, const DomainSizes& domain_sizes, NodeId node,
                         const boost::container::flat_set<NodeId>& suspects);

// Returns whether `node` is cut off, given which nodes of a `sample` have answered. Quorums consist
// of failure domains, so a large domain counts no more than a small one.
bool IsIsolated(const ClusterMap& map, NodeId node, const std::vector<NodeId>& sample,
                const std::vector<bool>& answers);

}  // namespace rostrum
