#include "cluster/placement.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "support/simulated_loop.h"

namespace rostrum {
namespace {

constexpr NodeId kLocalNode = MakeNodeId("n0");

ClusterMap MakeRackedMap(uint64_t node_count, uint64_t rack_count) {
  ClusterMap map{.epoch = Epoch{1}};
  for (uint64_t index = 0; index < node_count; ++index) {
    map.nodes[MakeNodeId(fmt::format("n{}", index))].domain = DomainId{index % rack_count};
  }
  return map;
}

TEST(PeerSetTest, CoversEveryOtherRackAndSurvivesADeath) {
  ClusterMap map = MakeRackedMap(1000, 25);
  const std::vector<NodeId> peers = ChoosePeerSet(map, kLocalNode);
  ASSERT_EQ(peers.size(), kPeerSetSize);
  std::set<DomainId> racks;
  for (const NodeId peer : peers) racks.insert(map.FindNode(peer)->domain);
  EXPECT_EQ(racks.size(), 24U);
  EXPECT_FALSE(racks.contains(DomainId{0}));

  map.nodes[peers[0]].state = NodeState::kDead;
  const std::vector<NodeId> new_peers = ChoosePeerSet(map, kLocalNode);
  const auto is_replaced = [&](NodeId peer) { return std::ranges::count(new_peers, peer) == 0; };
  EXPECT_TRUE(is_replaced(peers[0]));
  EXPECT_LE(std::ranges::count_if(peers, is_replaced), 2);
}

class ReplicaPlacerTest : public testing::Test {
 protected:
  using RackCounts = std::map<uint64_t, int>;

  void SetMap(const ClusterMap& map, boost::container::flat_set<NodeId> suspects = {}) {
    view_.Update({.map = std::make_shared<ClusterMap>(map), .suspects = std::move(suspects)});
  }
  std::optional<NodeId> ChooseTargetExcept(const std::vector<NodeId>& excluded_nodes) {
    return placer_.ChooseTarget(kMiB, [&](NodeId node, DomainId /*domain*/) {
      return std::ranges::count(excluded_nodes, node) == 0;
    });
  }
  RackCounts CountTargetsByRack(int object_count) {
    RackCounts counts;
    for (int i = 0; i < object_count; ++i) {
      ++counts[ToInteger(view_.map().FindNode(ChooseTargetExcept({}).value())->domain)];
    }
    return counts;
  }

  SimulatedLoop loop_;
  ClusterView view_{loop_, kLocalNode, {}};
  DomainBalance balance_{view_};
  ReplicaPlacer placer_{loop_, view_, &balance_};
};

TEST_F(ReplicaPlacerTest, EqualizesTheBytesSharedWithEachRack) {
  SetMap(MakeRackedMap(40, 4));
  for (int i = 0; i < 3; ++i) balance_.RecordSharedObject(MakeNodeId("n1"), kMiB);
  EXPECT_EQ(CountTargetsByRack(27), (RackCounts{{1, 7}, {2, 10}, {3, 10}}));
}

TEST_F(ReplicaPlacerTest, WeightsRacksByTheirNodeCounts) {
  SetMap(MakeRackedMap(5, 3));
  EXPECT_EQ(CountTargetsByRack(30), (RackCounts{{1, 20}, {2, 10}}));
}

TEST_F(ReplicaPlacerTest, NewRackCatchesUpByAtMostEightObjects) {
  SetMap(MakeRackedMap(30, 3));
  CountTargetsByRack(200);
  ClusterMap map = MakeRackedMap(40, 4);
  map.epoch = Epoch{2};
  SetMap(map);
  EXPECT_EQ(CountTargetsByRack(38), (RackCounts{{1, 10}, {2, 10}, {3, 18}}));
}

TEST_F(ReplicaPlacerTest, PrefersTheNodeWithFreeRam) {
  SetMap(MakeRackedMap(3, 3));
  placer_.RecordLoad(MakeNodeId("n1"), {.available_disk_bytes = kGiB});
  placer_.RecordLoad(MakeNodeId("n2"), {.available_ram_bytes = kGiB});
  for (int i = 0; i < 20; ++i) EXPECT_EQ(ChooseTargetExcept({}), MakeNodeId("n2"));
}

TEST_F(ReplicaPlacerTest, SkipsSuspectAndDrainingNodes) {
  ClusterMap map = MakeRackedMap(3, 3);
  map.nodes[MakeNodeId("n1")].state = NodeState::kDraining;
  SetMap(map, {MakeNodeId("n2")});
  EXPECT_EQ(ChooseTargetExcept({}), std::nullopt);
}

TEST_F(ReplicaPlacerTest, LooksBeyondAnExhaustedPeerSet) {
  const ClusterMap map = MakeRackedMap(100, 10);
  SetMap(map);
  const std::vector<NodeId> peers = ChoosePeerSet(map, kLocalNode);
  EXPECT_EQ(std::ranges::count(peers, ChooseTargetExcept({})), 1);
  EXPECT_NE(ChooseTargetExcept(peers), std::nullopt);
}

TEST_F(ReplicaPlacerTest, UsesItsOwnRackForAnObjectWithoutALocalReplica) {
  SetMap(MakeRackedMap(12, 3));
  for (const auto& [node, entry] : view_.map().nodes) {
    placer_.RecordLoad(node,
                       {.available_ram_bytes = (entry.domain == DomainId{0} ? 64 : 8) * kMiB});
  }
  const std::optional<NodeId> target = placer_.ChooseTarget(
      kMiB, [](NodeId /*node*/, DomainId /*domain*/) { return true; }, /*holders=*/{});
  EXPECT_EQ(view_.map().nodes.at(target.value()).domain, DomainId{0});
}

}  // namespace
}  // namespace rostrum
