#include "raft/quorum.h"

namespace rostrum::raft {
namespace {

using MemberList = boost::container::small_vector<MemberId, 8>;

// Returns `members` without those in the `domain_count` domains that have the most of them.
MemberList ExcludeLargestDomains(std::span<const MemberId> members,
                                 const Configuration& configuration, uint32_t domain_count) {
  const auto get_domain = [&](MemberId member) { return configuration.GetDomain(member.node); };
  MemberList remaining(members.begin(), members.end());
  for (; domain_count > 0 && !remaining.empty(); --domain_count) {
    const DomainId largest = get_domain(std::ranges::max(remaining, {}, [&](MemberId member) {
      return std::ranges::count(remaining, get_domain(member), get_domain);
    }));
    remaining.erase(std::ranges::remove(remaining, largest, get_domain).begin(), remaining.end());
  }
  return remaining;
}

bool FitsInDomains(std::span<const MemberId> members, const Configuration& configuration,
                   uint32_t domain_count) {
  boost::container::small_vector<DomainId, 8> domains;
  for (const MemberId& member : members) {
    const DomainId domain = configuration.GetDomain(member.node);
    if (std::ranges::count(domains, domain) == 0) domains.push_back(domain);
    if (domains.size() > domain_count) return false;
  }
  return true;
}

}  // namespace

bool IsQuorum(std::span<const MemberId> members, std::span<const MemberId> voters,
              const Configuration& configuration, uint32_t tolerated_failures) {
  return members.size() >= GetMajoritySize(voters.size()) &&
         (!FitsInDomains(members, configuration, tolerated_failures) ||
          FitsInDomains(voters, configuration, tolerated_failures));
}

bool IsRecoveryQuorum(std::span<const MemberId> members, std::span<const MemberId> voters,
                      const Configuration& configuration, uint32_t tolerated_failures) {
  if (members.size() == voters.size()) return true;
  const size_t majority = GetMajoritySize(voters.size());
  const size_t intact_count =
      ExcludeLargestDomains(members, configuration, tolerated_failures).size();
  return members.size() >= majority && intact_count + majority > voters.size();
}

const MemberId* FindMember(std::span<const MemberId> members, NodeId node) {
  const auto member = std::ranges::find(members, node, &MemberId::node);
  return member == members.end() ? nullptr : &*member;
}

bool CanElectLeader(std::span<const MemberSummary> members, uint32_t tolerated_failures) {
  if (members.empty()) return false;
  const MemberSummary& candidate = *std::ranges::max_element(members, {}, &MemberSummary::last);
  if (candidate.is_fenced || candidate.configuration.voters.empty()) return false;
  VoteTally tally;
  for (const MemberSummary& member : members) {
    if (member.voting_position > candidate.last) continue;
    tally.AddVote(member.id, member.is_stale || member.voting_position == LogPosition{});
  }
  return tally.HasQuorum(candidate.configuration, tolerated_failures) ||
         tally.FindRecoveryConfiguration(candidate.configuration, tolerated_failures);
}

void VoteTally::AddVote(MemberId voter, bool has_empty_disk) {
  if (FindVote(voter.node) == nullptr) votes_.push_back({voter, has_empty_disk});
}

bool VoteTally::HasQuorum(const Configuration& configuration, uint32_t tolerated_failures) const {
  return GetQuorumValue(configuration, tolerated_failures, [this](MemberId voter) {
    const Vote* vote = FindVote(voter.node);
    return vote != nullptr && vote->voter == voter;
  });
}

bool VoteTally::IsUnanimous(const Configuration& configuration) const {
  const auto has_voted = [this](MemberId voter) { return FindVote(voter.node) != nullptr; };
  return std::ranges::all_of(configuration.voters, has_voted) &&
         std::ranges::all_of(configuration.previous_voters, has_voted);
}

std::optional<Configuration> VoteTally::FindRecoveryConfiguration(
    Configuration configuration, uint32_t tolerated_failures) const {
  // The voters of a group that is being bootstrapped again may fit in the tolerated domains.
  if (std::ranges::all_of(votes_, &Vote::has_empty_disk)) return std::nullopt;
  for (std::vector<MemberId>* voters : {&configuration.voters, &configuration.previous_voters}) {
    if (voters->empty()) continue;
    std::vector<MemberId> members;
    std::vector<MemberId> empty_members;
    for (MemberId& voter : *voters) {
      const Vote* vote = FindVote(voter.node);
      if (vote == nullptr) continue;
      voter = members.emplace_back(vote->voter);
      if (vote->has_empty_disk) empty_members.push_back(voter);
    }
    // Further empty disks are known to exceed the tolerated failures, and prove nothing.
    for (const MemberId& member :
         ExcludeLargestDomains(empty_members, configuration, tolerated_failures)) {
      std::erase(members, member);
    }
    if (!IsRecoveryQuorum(members, *voters, configuration, tolerated_failures)) return std::nullopt;
  }
  configuration.is_recovering = true;
  return configuration;
}

const VoteTally::Vote* VoteTally::FindVote(NodeId node) const {
  const auto vote =
      std::ranges::find(votes_, node, [](const Vote& other) { return other.voter.node; });
  return vote == votes_.end() ? nullptr : &*vote;
}

}  // namespace rostrum::raft
