#include "cluster/voter_placement.h"

#include <algorithm>
#include <numeric>
#include <set>
#include <tuple>
#include <unordered_map>
#include <utility>

namespace rostrum {
namespace {

struct Load {
  uint32_t voter_count = 0;
  uint32_t leader_count = 0;
  uint32_t selected_count = 0;  // In the group that is being placed.
};

struct Candidate {
  NodeId node{};
  Load load;
  Load* domain_load = nullptr;
};

size_t FindIndex(const std::vector<NodeId>& nodes, NodeId node) {
  return std::ranges::find(nodes, node) - nodes.begin();
}

// True if the nodes that are up and can vote are in fewer domains than the groups need.
bool LacksVoterDomains(const ClusterMap& map) {
  std::set<DomainId> domains;
  for (const auto& [node, entry] : map.nodes) {
    if (entry.state == NodeState::kUp && entry.voter_fault.empty()) domains.insert(entry.domain);
    if (domains.size() > 2 * size_t{map.tolerated_failures}) return false;
  }
  return true;
}

class VoterSelector {
 public:
  explicit VoterSelector(const ClusterMap& map) {
    // After a failure during a drain, the draining node votes again, which suspends its drain.
    const NodeState max_state = LacksVoterDomains(map) ? NodeState::kDraining : NodeState::kUp;
    for (const auto& [node, entry] : map.nodes) {
      if (entry.state <= max_state && entry.voter_fault.empty())
        candidates_.push_back({node, {}, &domain_loads_[entry.domain]});
    }
    for (const RaftGroupId group : map.ListRaftGroups()) AddLoad(map.GetPlacement(group).voters, 1);
  }

  // Returns 0 if there are too few nodes.
  size_t ChooseVoterCount(uint32_t tolerated_failures) {
    const size_t min_count = 2 * size_t{tolerated_failures} + 1;
    if (candidates_.size() < min_count + 2) return candidates_.size() < min_count ? 0 : min_count;
    if (domain_loads_.size() < min_count || domain_loads_.size() >= min_count + 2)
      return min_count + 2;

    SelectCandidates({}, min_count + 2);
    std::vector<size_t> counts;
    counts.reserve(domain_loads_.size());
    for (const auto& [domain, load] : domain_loads_) counts.push_back(load.selected_count);
    std::ranges::sort(counts, std::greater());
    const size_t max_failed_count =
        std::reduce(counts.begin(), counts.begin() + tolerated_failures);
    return 2 * max_failed_count < min_count + 2 ? min_count + 2 : min_count;
  }

  void ReplaceVoters(RaftGroupPlacement& placement, size_t voter_count, NodeId current_leader) {
    std::vector<NodeId>& voters = placement.voters;
    AddLoad(voters, -1);
    std::vector<const Candidate*> selected = SelectCandidates(placement, voter_count);
    // A current voter can lead at once; a new one must catch up first.
    const auto leader = std::ranges::min_element(selected, {}, [&](const Candidate* candidate) {
      const size_t index = FindIndex(voters, candidate->node);
      return std::tuple(index != 0, index == voters.size(), candidate->load.leader_count,
                        candidate->node != current_leader, candidate->domain_load->leader_count);
    });
    std::ranges::iter_swap(selected.begin(), leader);
    voters.clear();
    for (const Candidate* candidate : selected) voters.push_back(candidate->node);
    std::sort(voters.begin() + 1, voters.end());
    AddLoad(voters, 1);
  }

 private:
  std::vector<const Candidate*> SelectCandidates(const RaftGroupPlacement& placement,
                                                 size_t count) {
    for (Candidate* candidate : std::exchange(selected_, {}))
      candidate->load.selected_count = candidate->domain_load->selected_count = 0;
    while (selected_.size() < count) {
      Candidate* best = selected_.emplace_back(&FindBestCandidate(placement));
      ++best->load.selected_count;
      ++best->domain_load->selected_count;
    }
    return {selected_.begin(), selected_.end()};
  }

  Candidate& FindBestCandidate(const RaftGroupPlacement& placement) {
    // The scan would find the same voter, so a group that needs no replacement visits no other
    // node.
    for (const NodeId voter : placement.voters) {
      Candidate* candidate = FindCandidate(voter);
      if (candidate != nullptr && candidate->domain_load->selected_count == 0 &&
          std::ranges::count(placement.stalled_learners, voter) == 0) {
        return *candidate;
      }
    }
    return *std::ranges::min_element(candidates_, {}, [&](const Candidate& candidate) {
      return std::tuple(candidate.load.selected_count,
                        std::ranges::count(placement.stalled_learners, candidate.node),
                        candidate.domain_load->selected_count,
                        FindIndex(placement.voters, candidate.node), candidate.load.voter_count,
                        candidate.domain_load->voter_count);
    });
  }

  Candidate* FindCandidate(NodeId node) {
    const auto candidate = std::ranges::lower_bound(candidates_, node, {}, &Candidate::node);
    return candidate == candidates_.end() || candidate->node != node ? nullptr : &*candidate;
  }

  void AddLoad(const std::vector<NodeId>& voters, int increment) {
    for (const NodeId voter : voters) {
      Candidate* candidate = FindCandidate(voter);
      if (candidate == nullptr) continue;
      for (Load* load : {&candidate->load, candidate->domain_load}) {
        load->voter_count += increment;
        if (voter == voters.front()) load->leader_count += increment;
      }
    }
  }

  std::unordered_map<DomainId, Load> domain_loads_;
  std::vector<Candidate> candidates_;  // In id order.
  std::vector<Candidate*> selected_;   // By the last SelectCandidates.
};

}  // namespace

void PlaceVoters(ClusterMap& map, const boost::container::flat_map<RaftGroupId, NodeId>& leaders) {
  VoterSelector selector(map);
  const size_t voter_count = selector.ChooseVoterCount(map.tolerated_failures);
  if (voter_count == 0) return;
  for (const RaftGroupId group : map.ListRaftGroups()) {
    RaftGroupPlacement& placement = map.GetPlacement(group);
    const bool has_lost_majority = map.HasLostQuorum(
        group, [&](NodeId node, Incarnation /*incarnation*/) { return map.IsDead(node); });
    if (has_lost_majority || placement.has_failed_recovery) continue;
    selector.ReplaceVoters(placement, voter_count,
                           leaders.contains(group) ? leaders.at(group) : NodeId{});
  }
}

void PlaceBootstrapVoters(ClusterMap& map, RaftGroupId group, NodeId bootstrap_voter) {
  RaftGroupPlacement& placement = map.GetPlacement(group);
  placement.stalled_learners.clear();
  std::erase(placement.voters, bootstrap_voter);
  placement.voters.insert(placement.voters.begin(), bootstrap_voter);
  VoterSelector selector(map);
  const size_t voter_count = selector.ChooseVoterCount(map.tolerated_failures);
  if (voter_count > 0) selector.ReplaceVoters(placement, voter_count, bootstrap_voter);
  // Too few nodes are up, or the bootstrap voter is draining. The group grows once it can.
  if (voter_count == 0 || placement.voters.front() != bootstrap_voter)
    placement.voters = {bootstrap_voter};
}

}  // namespace rostrum
