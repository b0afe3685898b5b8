#include "cluster/overlay.h"

#include <gmock/gmock.h>

#include "unit/cluster/test_maps.h"

namespace rostrum {
namespace {

TEST(OverlayTest, LinksAreSymmetricBoundedAndCrossDomains) {
  for (const auto& [node_count, rack_count] : {std::pair(6, 3), {8, 4}, {7, 7}, {200, 25}}) {
    const ClusterMap map = CreateTestMap(node_count, rack_count);
    for (const auto& [node, entry] : map.nodes) {
      const std::vector<NodeId> neighbors = SelectNeighbors(map, node);
      EXPECT_GE(neighbors.size(), 2);
      EXPECT_LE(neighbors.size(), kMaxNeighborCount);
      for (const NodeId neighbor : neighbors) {
        EXPECT_NE(map.nodes.at(neighbor).domain, entry.domain);
        EXPECT_THAT(SelectNeighbors(map, neighbor), ::testing::Contains(node));
      }
    }
  }
}

TEST(OverlayTest, ADeathChangesOnlyTheLinksOfTheDeadNode) {
  const ClusterMap before = CreateTestMap(100, 10);
  const NodeId dead_node = MakeNodeId("n17");
  ClusterMap after = before;
  after.nodes.at(dead_node).state = NodeState::kDead;
  for (const NodeId node : after.ListLiveNodes()) {
    const std::vector<NodeId> neighbors = SelectNeighbors(before, node);
    EXPECT_EQ(SelectNeighbors(after, node) == neighbors,
              std::ranges::count(neighbors, dead_node) == 0);
  }
}

TEST(OverlayTest, ASampleCoversTheDomainsEvenly) {
  const ClusterMap map = CreateTestMap(301, 3);
  for (uint64_t seed = 0; seed < 20; ++seed) {
    std::map<DomainId, int> counts;
    for (const NodeId node : SampleNodes(map, MakeNodeId("n0"), 12, MixBits(seed)))
      ++counts[map.nodes.at(node).domain];
    EXPECT_THAT(counts, ::testing::Each(::testing::Pair(::testing::_, 4)));
    EXPECT_EQ(counts.size(), 3);
  }
}

}  // namespace
}  // namespace rostrum
