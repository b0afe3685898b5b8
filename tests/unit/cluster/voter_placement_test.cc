#include "cluster/voter_placement.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>
#include <set>

#include "unit/cluster/test_maps.h"

namespace rostrum {
namespace {

bool SurvivesToleratedFailures(const ClusterMap& map, const std::vector<NodeId>& voters) {
  std::map<DomainId, size_t> counts_by_domain;
  for (const NodeId voter : voters) ++counts_by_domain[map.nodes.at(voter).domain];
  std::multiset<size_t, std::greater<>> counts;
  for (const auto& [domain, count] : counts_by_domain) counts.insert(count);
  return 2 * std::reduce(counts.begin(), std::next(counts.begin(), map.tolerated_failures)) <
         voters.size();
}

TEST(VoterPlacementTest, UsesTheLargestSafeVoterCount) {
  EXPECT_EQ(CreateTestMap(2, 0, 0).controller.voters.size(), 1);
  EXPECT_EQ(CreateTestMap(9, 1, 0).controller.voters.size(), 3);
  EXPECT_EQ(CreateTestMap(4, 4).controller.voters.size(), 3);
  EXPECT_EQ(CreateTestMap(5, 3).controller.voters.size(), 5);
  EXPECT_EQ(CreateTestMap(20, 5, 2).controller.voters.size(), 5);
  EXPECT_EQ(CreateTestMap(20, 6, 2).controller.voters.size(), 7);
}

TEST(VoterPlacementTest, SpreadsVotersAndLeaders) {
  const ClusterMap map = CreateTestMap(1000, 25);
  std::set<NodeId> voters;
  std::set<DomainId> leader_domains;
  for (const RaftGroupId group : map.ListRaftGroups()) {
    const std::vector<NodeId>& group_voters = map.GetPlacement(group).voters;
    voters.insert(group_voters.begin(), group_voters.end());
    leader_domains.insert(map.nodes.at(group_voters.front()).domain);
  }
  EXPECT_EQ(voters.size(), 9 * 5);
  EXPECT_EQ(leader_domains.size(), 9);
}

TEST(VoterPlacementTest, ADeathReplacesOnlyTheDeadVoterAndKeepsEveryGroupSafe) {
  for (uint32_t seed = 1; seed <= 40; ++seed) {
    std::mt19937 random(seed);
    const uint32_t tolerated_failures = seed % 3;
    ClusterMap map = CreateTestMap(80, 2 * tolerated_failures + 1 + seed % 4, tolerated_failures);
    for (int death_count = 0; death_count < 8; ++death_count) {
      const ClusterMap previous = map;
      const NodeId dead_node = map.shards[random() % 4].voters[random() % 3];
      map.nodes.at(dead_node).state = NodeState::kDead;
      PlaceVoters(map);
      for (const RaftGroupId group : map.ListRaftGroups()) {
        const std::vector<NodeId>& old_voters = previous.GetPlacement(group).voters;
        const std::vector<NodeId>& voters = map.GetPlacement(group).voters;
        ASSERT_TRUE(SurvivesToleratedFailures(map, voters)) << "seed " << seed;
        for (const NodeId voter : old_voters)
          EXPECT_EQ(std::ranges::count(voters, voter), voter == dead_node ? 0 : 1);
        EXPECT_TRUE(voters.front() == old_voters.front() || old_voters.front() == dead_node);
        EXPECT_EQ(std::ranges::count(old_voters, voters.front()), 1);
      }
    }
  }
}

TEST(VoterPlacementTest, TheElectedLeaderSucceedsADeadPreferredLeader) {
  for (size_t index = 1; index < 5; ++index) {
    ClusterMap map = CreateTestMap(50, 5);
    const std::vector<NodeId> voters = map.shards[0].voters;
    map.nodes.at(voters.front()).state = NodeState::kDead;
    PlaceVoters(map, {{RaftGroupId{0}, voters[index]}});
    EXPECT_EQ(map.shards[0].voters.front(), voters[index]);
  }
}

TEST(VoterPlacementTest, AGroupWithoutAMajorityWaitsForItsVoters) {
  ClusterMap map = CreateTestMap(20, 5);
  const std::vector<NodeId> voters = map.shards[0].voters;
  for (const NodeId voter : voters) map.shards[0].active_voters[voter] = Incarnation{1};
  for (size_t index = 0; index < 3; ++index) map.nodes.at(voters[index]).state = NodeState::kDead;
  PlaceVoters(map);
  EXPECT_EQ(map.shards[0].voters, voters);
}

}  // namespace
}  // namespace rostrum
