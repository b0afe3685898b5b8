#include "raft/quorum.h"

namespace rostrum::raft {

const MemberId* FindMember(std::span<const MemberId> members, NodeId node) {
  const auto member = std::ranges::find(members, node, &MemberId::node);
  return member == members.end() ? nullptr : &*member;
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
  for (std::vector<MemberId>* voters : {&configuration.voters, &configuration.previous_voters}) {
    if (voters->empty()) continue;
    size_t log_count = 0;
    size_t empty_count = 0;
    for (MemberId& voter : *voters) {
      const Vote* vote = FindVote(voter.node);
      if (vote == nullptr) continue;
      ++(vote->has_empty_disk ? empty_count : log_count);
      voter = vote->voter;
    }
    // Further empty disks are known to exceed the tolerated failures, and prove nothing.
    const size_t vote_count = log_count + std::min<size_t>(empty_count, tolerated_failures);
    if (vote_count < GetRecoveryQuorumSize(voters->size(), tolerated_failures)) return std::nullopt;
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
