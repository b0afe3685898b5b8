#include "cluster/placement.h"

#include <algorithm>
#include <tuple>

namespace rostrum {

std::vector<NodeId> ChoosePeerSet(const ClusterMap& map, NodeId node) {
  struct Candidate {
    uint32_t rank_in_domain = 0;
    uint64_t hash = 0;
    NodeId node{};
    DomainId domain{};
  };

  const NodeEntry* own_entry = map.FindNode(node);
  if (own_entry == nullptr) return {};
  std::vector<Candidate> candidates;
  for (const auto& [other, entry] : map.nodes) {
    if (entry.state != NodeState::kUp || entry.domain == own_entry->domain) continue;
    // Rendezvous hashing. The hash is symmetric, so most peers choose each other.
    candidates.push_back({0, MixBits(ToInteger(node) ^ ToInteger(other)), other, entry.domain});
  }
  std::ranges::sort(candidates, {}, &Candidate::hash);
  boost::unordered_flat_map<DomainId, uint32_t> domain_counts;
  for (Candidate& candidate : candidates)
    candidate.rank_in_domain = domain_counts[candidate.domain]++;
  std::ranges::stable_sort(candidates, {}, &Candidate::rank_in_domain);

  std::vector<NodeId> peers(std::min(candidates.size(), kPeerSetSize));
  for (size_t i = 0; i < peers.size(); ++i) peers[i] = candidates[i].node;
  return peers;
}

bool ReplicaPlacer::IsEligible(NodeId node, const NodeFilter& is_allowed) const {
  const NodeEntry* entry = view_.map().FindNode(node);
  return entry != nullptr && node != view_.local_node() && entry->state == NodeState::kUp &&
         !view_.snapshot().suspects.contains(node) && is_allowed(node, entry->domain);
}

std::optional<NodeId> ReplicaPlacer::ChooseTarget(uint64_t object_size,
                                                  const NodeFilter& is_allowed) {
  RefreshCandidates();
  for (const std::vector<NodeId>* candidates : {&peers_, &all_nodes_}) {
    const std::optional<NodeId> first = SampleNode(*candidates, is_allowed);
    if (!first) continue;
    const NodeId second = SampleNode(*candidates, [&](NodeId node, DomainId domain) {
                            return node != *first && is_allowed(node, domain);
                          }).value_or(*first);
    const NodeId target =
        EstimateCost(second, object_size) < EstimateCost(*first, object_size) ? second : *first;
    // A burst of puts is placed before any of their replies brings a new report.
    if (const auto entry = loads_.find(target); entry != loads_.end()) {
      entry->second.load.incoming_bytes += object_size;
    }
    return target;
  }
  return std::nullopt;
}

void ReplicaPlacer::RecordLoad(NodeId node, const LoadReport& load) {
  loads_[node] = {load, loop_.MakeDeadline(view_.settings().failure_timeout)};
}

std::optional<NodeId> ReplicaPlacer::SampleNode(const std::vector<NodeId>& nodes,
                                                const NodeFilter& is_allowed) {
  const uint32_t start = loop_.GenerateRandom();
  for (size_t i = 0; i < nodes.size(); ++i) {
    const NodeId node = nodes[(start + i) % nodes.size()];
    if (IsEligible(node, is_allowed)) return node;
  }
  return std::nullopt;
}

double ReplicaPlacer::EstimateCost(NodeId node, uint64_t object_size) const {
  // Disk capacity only orders the nodes that have no RAM left.
  constexpr double kDiskBytesPerRamByte = 1024;
  const auto entry = loads_.find(node);
  if (entry == loads_.end() || loop_.HasPassed(entry->second.expiry)) return 0;
  const LoadReport& load = entry->second.load;
  return static_cast<double>(load.incoming_bytes + object_size + 1) /
         (static_cast<double>(load.available_ram_bytes + 1) +
          static_cast<double>(load.available_disk_bytes) / kDiskBytesPerRamByte);
}

void ReplicaPlacer::RefreshCandidates() {
  const ClusterMap& map = view_.map();
  if (std::exchange(candidates_epoch_, map.epoch) == map.epoch) return;
  peers_ = ChoosePeerSet(map, view_.local_node());
  all_nodes_.clear();
  for (const auto& [node, entry] : map.nodes) all_nodes_.push_back(node);
}

}  // namespace rostrum
