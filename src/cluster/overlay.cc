#include "cluster/overlay.h"

#include <algorithm>
#include <map>

namespace rostrum {
namespace {

struct RingNode {
  DomainId domain{};
  uint64_t position = 0;
  NodeId node{};
  bool is_dead = false;

  auto operator<=>(const RingNode&) const = default;
};

// Returns all nodes, grouped by domain, and within a domain in an order that `seed` determines.
std::vector<RingNode> ShuffleWithinDomains(const ClusterMap& map, uint64_t seed) {
  std::vector<RingNode> nodes;
  nodes.reserve(map.nodes.size());
  for (const auto& [node, entry] : map.nodes) {
    nodes.push_back(
        {entry.domain, MixBits(ToInteger(node) + seed), node, entry.state == NodeState::kDead});
  }
  std::sort(nodes.begin(), nodes.end());
  return nodes;
}

// Spaces the nodes of each domain evenly around a ring of 2^64 positions.
std::vector<RingNode> BuildRing(const ClusterMap& map, uint64_t ring_index) {
  std::vector<RingNode> nodes = ShuffleWithinDomains(map, ring_index);
  for (auto first = nodes.begin(); first != nodes.end();) {
    const auto last =
        std::ranges::upper_bound(first, nodes.end(), first->domain, {}, &RingNode::domain);
    const uint64_t stride = UINT64_MAX / (last - first);
    for (uint64_t position = MixBits(ToInteger(first->domain) + ring_index); first != last;
         ++first) {
      first->position = position += stride;
    }
  }
  return nodes;
}

}  // namespace

std::vector<NodeId> SelectNeighbors(const ClusterMap& map, NodeId node) {
  std::vector<NodeId> neighbors = map.ListLiveNodes();
  std::erase(neighbors, node);
  if (neighbors.size() <= kMaxNeighborCount) return neighbors;

  neighbors.clear();
  for (uint64_t ring_index = 0; ring_index < kMaxNeighborCount / 2; ++ring_index) {
    std::vector<RingNode> ring = BuildRing(map, ring_index);
    const uint64_t origin = std::ranges::find(ring, node, &RingNode::node)->position;
    std::erase_if(ring, [&](const RingNode& other) { return other.node == node || other.is_dead; });
    const auto [successor, predecessor] = std::ranges::minmax(
        ring, {}, [&](const RingNode& other) { return other.position - origin; });
    for (const NodeId neighbor : {successor.node, predecessor.node}) {
      if (std::ranges::count(neighbors, neighbor) == 0) neighbors.push_back(neighbor);
    }
  }
  return neighbors;
}

std::vector<NodeId> SampleNodes(const ClusterMap& map, NodeId node, size_t count, uint64_t seed) {
  std::vector<RingNode> nodes = ShuffleWithinDomains(map, seed);
  std::erase_if(nodes, [&](const RingNode& other) { return other.node == node || other.is_dead; });
  for (size_t index = 0; index < nodes.size(); ++index) {
    const bool continues_domain = index > 0 && nodes[index].domain == nodes[index - 1].domain;
    nodes[index].position = continues_domain ? nodes[index - 1].position + 1 : 0;
  }
  std::ranges::sort(nodes, {}, [seed](const RingNode& other) {
    return std::pair(other.position, MixBits(ToInteger(other.domain) + seed));
  });
  std::vector<NodeId> sample;
  for (size_t index = 0; index < std::min(count, nodes.size()); ++index)
    sample.push_back(nodes[index].node);
  return sample;
}

DomainSizes CountLiveNodesByDomain(const ClusterMap& map) {
  DomainSizes sizes;
  for (const auto& [node, entry] : map.nodes) {
    if (entry.state != NodeState::kDead) ++sizes[entry.domain];
  }
  return sizes;
}

bool SuspectsMostDomains(const ClusterMap& map, const DomainSizes& domain_sizes, NodeId node,
                         const boost::container::flat_set<NodeId>& suspects) {
  if (suspects.empty() || map.IsDead(node)) return false;
  DomainSizes suspect_counts;
  for (const NodeId suspect : suspects) {
    if (!map.IsDead(suspect)) ++suspect_counts[map.nodes.at(suspect).domain];
  }
  suspect_counts.erase(map.nodes.at(node).domain);
  const size_t silent_count = std::ranges::count_if(suspect_counts, [&](const auto& entry) {
    return 2 * entry.second >= domain_sizes.at(entry.first);
  });
  return silent_count > 0 && 2 * silent_count >= domain_sizes.size() - 1;
}

bool IsIsolated(const ClusterMap& map, NodeId node, const std::vector<NodeId>& sample,
                const std::vector<bool>& answers) {
  std::map<DomainId, bool> is_reached;
  for (size_t index = 0; index < sample.size(); ++index) {
    if (const NodeEntry* entry = map.FindNode(sample[index]))
      is_reached[entry->domain] |= answers[index];
  }
  if (const NodeEntry* entry = map.FindNode(node); entry != nullptr && is_reached.size() > 1)
    is_reached.erase(entry->domain);
  const size_t reached_count =
      std::ranges::count_if(is_reached, [](const auto& domain) { return domain.second; });
  return 2 * reached_count < is_reached.size();
}

}  // namespace rostrum
