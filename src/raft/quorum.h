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
#include <vector>

#include "raft/types.h"

namespace rostrum::raft {

constexpr size_t GetMajoritySize(size_t voter_count) { return voter_count / 2 + 1; }

// A recovery quorum shares `tolerated_failures + 1` nodes with every majority, so that stale or
// empty disks cannot hide a committed entry or a vote. A group too small for that needs every node.
constexpr size_t GetRecoveryQuorumSize(size_t voter_count, uint32_t tolerated_failures) {
  const size_t majority = GetMajoritySize(voter_count);
  return std::clamp(voter_count - majority + tolerated_failures + 1, majority, voter_count);
}

// Returns the greatest value that `get_value(voter)` reaches for a quorum of `configuration`.
template <typename Function>
auto GetQuorumValue(const Configuration& configuration, uint32_t tolerated_failures,
                    Function get_value) {
  using Value = std::invoke_result_t<Function, MemberId>;
  const auto get_set_value = [&](const std::vector<MemberId>& voters) -> Value {
    if (voters.empty()) return Value{};
    boost::container::small_vector<Value, 8> values;
    for (const MemberId& voter : voters) values.push_back(get_value(voter));
    std::sort(values.begin(), values.end(), std::greater());
    const size_t quorum_size = configuration.is_recovering
                                   ? GetRecoveryQuorumSize(voters.size(), tolerated_failures)
                                   : GetMajoritySize(voters.size());
    return values[quorum_size - 1];
  };
  const Value value = get_set_value(configuration.voters);
  if (configuration.previous_voters.empty()) return value;
  return std::min(value, get_set_value(configuration.previous_voters));
}

// Returns null if no member of `members` is on `node`.
const MemberId* FindMember(std::span<const MemberId> members, NodeId node);

// The votes or pre-votes that a candidate has received in one term, at most one per node.
class VoteTally {
 public:
  void AddVote(MemberId voter, bool has_empty_disk);

  // Counts only the members that `configuration` names.
  bool HasQuorum(const Configuration& configuration, uint32_t tolerated_failures) const;

  // Also counts restarted members.
  bool IsUnanimous(const Configuration& configuration) const;

  // Also counts restarted members. If a recovery quorum of the nodes has voted, returns
  // `configuration` with those members in place of their predecessors.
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
