#include "raft/reconfiguration.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>
#include <set>

#include "raft/quorum.h"

namespace rostrum::raft {
namespace {

// Node N is in domain N % `domain_count`.
struct Topology {
  uint32_t tolerated_failures = 0;
  uint64_t domain_count = 0;

  bool IsSafe(const std::vector<MemberId>& voters) const {
    std::vector<size_t> counts(domain_count);
    for (const MemberId& voter : voters) ++counts[ToInteger(voter.node) % domain_count];
    std::ranges::sort(counts);
    return std::reduce(counts.begin(), counts.end() - tolerated_failures) >=
           GetMajoritySize(voters.size());
  }

  std::vector<MemberId> DrawSafeVoters(std::mt19937_64& random) const {
    std::vector<MemberId> voters;
    while (voters.empty() || !IsSafe(voters)) {
      voters.clear();
      for (uint64_t node = 0; node < 3 * domain_count; ++node) voters.push_back({NodeId{node}, 1});
      std::ranges::shuffle(voters, random);
      voters.resize(2 * tolerated_failures + 3);
    }
    return voters;
  }
};

TEST(ReconfigurationTest, EveryStepReplacesOneVoterAndSurvivesTheToleratedDomains) {
  for (uint32_t seed = 0; seed < 2000; ++seed) {
    std::mt19937_64 random(seed);
    const uint32_t failures = 1 + seed % 2;
    const Topology topology{failures, 2 * failures + 2 - failures % 2 + random() % 3};
    std::vector<MemberId> voters = topology.DrawSafeVoters(random);
    const std::vector<MemberId> target = topology.DrawSafeVoters(random);
    Placement placement{
        .get_domain =
            [&](NodeId node) { return DomainId{ToInteger(node) % topology.domain_count}; },
        .is_dead = [](NodeId) { return false; }};
    for (const MemberId& member : target) placement.voters.push_back(member.node);

    while (const auto next_voters = PlanNextVoters(voters, target, placement)) {
      const auto is_new = [&](MemberId voter) { return FindMember(voters, voter.node) == nullptr; };
      ASSERT_EQ(std::ranges::count_if(*next_voters, is_new), 1);
      voters = *next_voters;
      ASSERT_TRUE(topology.IsSafe(voters)) << "seed " << seed;
    }
    ASSERT_TRUE(std::ranges::is_permutation(voters, target));
  }
}

TEST(ReconfigurationTest, GrowthWaitsForEveryLearner) {
  const std::vector<MemberId> members{{NodeId{1}, 1}, {NodeId{2}, 1}, {NodeId{3}, 1}};
  const Placement placement{{NodeId{1}, NodeId{2}, NodeId{3}}};
  EXPECT_EQ(PlanNextVoters({members[0]}, std::span(members).first(2), placement), std::nullopt);
  EXPECT_EQ(PlanNextVoters({members[0]}, members, placement), members);
}

std::vector<MemberId> SelectMembers(const std::vector<MemberId>& voters, uint32_t mask) {
  std::vector<MemberId> members;
  for (size_t index = 0; index < voters.size(); ++index) {
    if ((mask >> index) % 2 == 1) members.push_back(voters[index]);
  }
  return members;
}

Configuration MakeConfiguration(uint64_t voter_count, uint64_t domain_count) {
  Configuration configuration;
  for (uint64_t index = 0; index < voter_count; ++index) {
    configuration.voters.push_back({NodeId{index}, 1});
    configuration.domains[NodeId{index}] = DomainId{index % domain_count};
  }
  return configuration;
}

void ExpectQuorumsShareAnIntactDomain(const Configuration& configuration, uint32_t failures) {
  const std::vector<MemberId>& voters = configuration.voters;
  for (uint32_t first = 0; first < 1U << voters.size(); ++first) {
    if (!IsRecoveryQuorum(SelectMembers(voters, first), voters, configuration, failures)) continue;
    ASSERT_TRUE(IsQuorum(SelectMembers(voters, first), voters, configuration, failures));
    for (uint32_t second = 0; second < 1U << voters.size(); ++second) {
      if (!IsQuorum(SelectMembers(voters, second), voters, configuration, failures)) continue;
      std::set<DomainId> shared_domains;
      for (const MemberId& member : SelectMembers(voters, first & second)) {
        shared_domains.insert(configuration.GetDomain(member.node));
      }
      ASSERT_GT(shared_domains.size(), failures);
    }
  }
}

TEST(QuorumTest, RecoveryQuorumSharesAnIntactDomainWithEveryQuorum) {
  for (uint32_t failures = 0; failures <= 3; ++failures) {
    for (size_t count = 2 * failures + 1; count <= 2 * failures + 4; ++count) {
      for (size_t domain_count = failures + 1; domain_count <= count; ++domain_count) {
        ExpectQuorumsShareAnIntactDomain(MakeConfiguration(count, domain_count), failures);
      }
    }
    const Configuration spread = MakeConfiguration(2 * failures + 3, 2 * failures + 3);
    EXPECT_TRUE(
        IsRecoveryQuorum(std::span(spread.voters).subspan(1), spread.voters, spread, failures));
  }
}

}  // namespace
}  // namespace rostrum::raft
