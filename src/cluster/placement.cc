#include "cluster/placement.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <limits>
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
  return ChooseAmongPeers(object_size, /*has_local_replica=*/true, is_allowed);
}

std::optional<NodeId> ReplicaPlacer::ChooseAmongPeers(uint64_t object_size, bool has_local_replica,
                                                      const NodeFilter& is_allowed,
                                                      bool balances_disks) {
  RefreshCandidates();
  // Inline objects are so many that random placement balances them.
  const bool is_balanced = balance_ != nullptr && !balances_disks && object_size > kMaxInlineBytes;
  std::optional<NodeId> target;
  if (is_balanced) target = ChooseLeastSharedPeer(object_size, is_allowed);
  if (!target) target = ChooseLessLoadedNode(peers_, object_size, is_allowed, balances_disks);
  // Otherwise one producer fills the other domains, and its own cannot take two replicas.
  if (target && !has_local_replica) {
    const std::optional<NodeId> neighbor =
        ChooseLessLoadedNode(domain_peers_, object_size, is_allowed, balances_disks);
    if (neighbor && EstimateCost(*neighbor, object_size, balances_disks) <
                        EstimateCost(*target, object_size, balances_disks)) {
      target = neighbor;
    }
  }
  if (!target) target = ChooseLessLoadedNode(all_nodes_, object_size, is_allowed, balances_disks);
  if (!target) return std::nullopt;
  if (is_balanced) balance_->RecordSharedObject(*target, object_size);
  // A burst of puts is placed before any of their replies brings a new report.
  if (const auto entry = loads_.find(*target); entry != loads_.end()) {
    entry->second.load.incoming_bytes += object_size;
  }
  return target;
}

std::optional<NodeId> ReplicaPlacer::ChooseTarget(uint64_t object_size,
                                                  const NodeFilter& is_allowed,
                                                  const RackSpread::NodeList& holders,
                                                  bool balances_disks) {
  const bool has_local_replica = std::ranges::count(holders, view_.local_node()) > 0;
  if (const RackSpread::RackList avoided_racks = racks_.ListAvoidedRacks(holders);
      !avoided_racks.empty()) {
    const std::optional<NodeId> target = ChooseAmongPeers(
        object_size, has_local_replica,
        [&](NodeId node, DomainId domain) {
          return racks_.IsOutsideRacks(node, avoided_racks) && is_allowed(node, domain);
        },
        balances_disks);
    if (target) return target;
  }
  return ChooseAmongPeers(object_size, has_local_replica, is_allowed, balances_disks);
}

std::optional<NodeId> ReplicaPlacer::ChooseLeastSharedPeer(uint64_t object_size,
                                                           const NodeFilter& is_allowed) {
  // Excludes a peer that is receiving another such object, or has much less free RAM than others.
  constexpr double kMaxRelativeCost = 1.5;
  struct Candidate {
    NodeId node{};
    double cost = 0;
    uint64_t shared_bytes = 0;
  };

  boost::container::static_vector<Candidate, kPeerSetSize> candidates;
  double min_known_cost = 1 / kMaxRelativeCost;  // A cost above 1 means that the RAM is too small.
  const uint32_t start = loop_.GenerateRandom();
  for (size_t i = 0; i < peers_.size(); ++i) {
    const NodeId node = peers_[(start + i) % peers_.size()];
    if (!IsEligible(node, is_allowed)) continue;
    const double cost = EstimateCost(node, object_size);
    if (cost > 0) min_known_cost = std::min(min_known_cost, cost);
    candidates.push_back(
        {node, cost, balance_->GetSharedBytes(view_.map().FindNode(node)->domain)});
  }
  const Candidate* best = nullptr;
  for (const Candidate& candidate : candidates) {
    if (candidate.cost > kMaxRelativeCost * min_known_cost) continue;
    if (best == nullptr || std::tie(candidate.shared_bytes, candidate.cost) <
                               std::tie(best->shared_bytes, best->cost)) {
      best = &candidate;
    }
  }
  return best == nullptr ? std::nullopt : std::optional(best->node);
}

std::optional<NodeId> ReplicaPlacer::ChooseLessLoadedNode(const std::vector<NodeId>& nodes,
                                                          uint64_t object_size,
                                                          const NodeFilter& is_allowed,
                                                          bool balances_disks) {
  const std::optional<NodeId> first = SampleNode(nodes, is_allowed);
  if (!first) return std::nullopt;
  const NodeId second = SampleNode(nodes, [&](NodeId node, DomainId domain) {
                          return node != *first && is_allowed(node, domain);
                        }).value_or(*first);
  return EstimateCost(second, object_size, balances_disks) <
                 EstimateCost(*first, object_size, balances_disks)
             ? second
             : *first;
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

double ReplicaPlacer::EstimateCost(NodeId node, uint64_t object_size, bool balances_disks) const {
  // Disk capacity only orders the nodes that have no RAM left.
  constexpr double kDiskBytesPerRamByte = 1024;
  if (view_.IsDegraded(node)) return std::numeric_limits<double>::infinity();
  const auto entry = loads_.find(node);
  if (entry == loads_.end() || loop_.HasPassed(entry->second.expiry)) return 0;
  const LoadReport& load = entry->second.load;
  if (balances_disks) {
    return 1 / static_cast<double>(
                   SubtractSaturating(load.available_disk_bytes, load.incoming_bytes) + 1);
  }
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
  domain_peers_.clear();
  const NodeEntry* own_entry = map.FindNode(view_.local_node());
  for (const auto& [node, entry] : map.nodes) {
    if (own_entry != nullptr && entry.domain == own_entry->domain) domain_peers_.push_back(node);
  }
}

}  // namespace rostrum
