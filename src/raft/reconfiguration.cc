#include "raft/reconfiguration.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "raft/quorum.h"

namespace rostrum::raft {
namespace {

// Returns the voter that a new voter on `successor` replaces. Requires a voter that is not placed.
MemberId& SelectOutgoingVoter(std::vector<MemberId>& voters, NodeId successor,
                              const Placement& placement) {
  const auto get_domain = [&](const MemberId& voter) { return placement.get_domain(voter.node); };
  return *std::ranges::max_element(voters, {}, [&](const MemberId& voter) {
    const DomainId domain = get_domain(voter);
    return std::tuple(!placement.Contains(voter.node), domain == placement.get_domain(successor),
                      std::ranges::count(voters, domain, get_domain),
                      placement.is_dead(voter.node));
  });
}

std::optional<std::vector<MemberId>> PlanResize(std::span<const MemberId> voters,
                                                std::span<const MemberId> ready_members,
                                                const Placement& placement) {
  std::vector<MemberId> next_voters;
  for (const NodeId node : placement.voters) {
    const MemberId* member = FindMember(voters, node);
    if (member == nullptr) member = FindMember(ready_members, node);
    if (member == nullptr) return std::nullopt;
    next_voters.push_back(*member);
  }
  return next_voters;
}

}  // namespace

std::optional<std::vector<MemberId>> PlanNextVoters(std::vector<MemberId> voters,
                                                    std::span<const MemberId> ready_members,
                                                    const Placement& placement) {
  for (MemberId& voter : voters) {
    const MemberId* restarted = FindMember(ready_members, voter.node);
    if (restarted == nullptr || *restarted == voter) continue;
    voter = *restarted;
    return voters;
  }
  if (placement.voters.empty()) return std::nullopt;
  if (placement.voters.size() != voters.size()) return PlanResize(voters, ready_members, placement);
  for (const NodeId node : placement.voters) {
    const MemberId* learner = FindMember(ready_members, node);
    if (learner == nullptr || FindMember(voters, node) != nullptr) continue;
    SelectOutgoingVoter(voters, node, placement) = *learner;
    return voters;
  }
  return std::nullopt;
}

Configuration AssignDomains(Configuration configuration, const Placement& placement) {
  const auto previous_domains = std::exchange(configuration.domains, {});
  for (const auto* voters : {&configuration.voters, &configuration.previous_voters}) {
    for (const MemberId& voter : *voters) {
      const auto previous = previous_domains.find(voter.node);
      // A restarted leader has no placement at first, or one that does not know every voter.
      const bool has_placement = !placement.voters.empty();
      if (previous != previous_domains.end() && (!has_placement || placement.is_dead(voter.node))) {
        configuration.domains.insert(*previous);
      } else if (has_placement) {
        configuration.domains[voter.node] = placement.get_domain(voter.node);
      }
    }
  }
  return configuration;
}

}  // namespace rostrum::raft
