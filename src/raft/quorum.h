// Quorum arithmetic. journal/consensus-recovery.md has the safety argument for recovery quorums.
#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <type_traits>
#include <utility>
#include <vector>

#include "raft/types.h"

namespace rostrum::raft {

constexpr size_t GetMajoritySize(size_t voter_count) { return voter_count / 2 + 1; }

// Returns whether `members`, a subset of `voters`, are a quorum: a
// majority that does not fit in `tolerated_failures` domains, unless all the voters do.
bool IsQuorum(std::span<const MemberId> members, std::span<const MemberId> voters,
              const Configuration& configuration, uint32_t tolerated_failures);

// Likewise for a recovery quorum. It shares more than `tolerated_failures` domains with every
// quorum, so that stale or empty disks cannot hide a committed entry or a vote.
bool IsRecoveryQuorum(std::span<const MemberId> members, std::span<const MemberId> voters,
                      const Configuration& configuration, uint32_t tolerated_failures);

// Returns the greatest value that `get_value(voter)` reaches for a quorum of `configuration`.
template <typename Function>
auto GetQuorumValue(const Configuration& configuration, uint32_t tolerated_failures,
                    Function get_value) {
  using Value = std::invoke_result_t<Function, MemberId>;
  const auto is_quorum = configuration.is_recovering ? IsRecoveryQuorum : IsQuorum;
  const auto get_set_value = [&](const std::vector<MemberId>& voters) -> Value {
    boost::container::small_vector<std::pair<Value, MemberId>, 8> values;
    for (const MemberId& voter : voters) values.emplace_back(get_value(voter), voter);
    std::sort(values.begin(), values.end(), std::greater());
    boost::container::small_vector<MemberId, 8> members;
    for (const auto& [value, voter] : values) {
      members.push_back(voter);
      if (is_quorum({members.data(), members.size()}, voters, configuration, tolerated_failures)) {
        return value;
      }
    }
    return Value{};
  };
  const Value value = get_set_value(configuration.voters);
  if (configuration.previous_voters.empty()) return value;
  return std::min(value, get_set_value(configuration.previous_voters));
}

// Returns null if no member of `members` is on `node`.
const MemberId* FindMember(std::span<const MemberId> members, NodeId node);

// Returns whether `members`, the running ones of a group, can elect a leader. A present leader
// proves nothing, because it notices the loss of its quorum only after an election timeout.
bool CanElectLeader(std::span<const MemberSummary> members, uint32_t tolerated_failures);

// The votes or pre-votes that a candidate has received in one term, at most one per node.
class VoteTally {
 public:
  void AddVote(MemberId voter, bool has_empty_disk);

  // Counts only the members that `configuration` names.
  bool HasQuorum(const Configuration& configuration, uint32_t tolerated_failures) const;

  // True if the node of every voter has voted, also as a restarted member.
  bool IsUnanimous(const Configuration& configuration) const;

  // If a recovery quorum of the nodes has voted, also as restarted members, returns `configuration`
  // with those members in place of their predecessors.
  std::optional<Configuration> FindRecoveryConfiguration(Configuration configuration,
                                                         uint32_t tolerated_failures) const;

 private:
  struct Vote {
    MemberId voter;
    bool has_empty_disk = false;
  };

  const Vote* FindVote(NodeId node) const;

  std::vector<Vote> votes_;
};

}  // namespace rostrum::raft
