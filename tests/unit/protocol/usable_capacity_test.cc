#include "protocol/usable_capacity.h"

#include <gtest/gtest.h>

#include <random>

#include "protocol/domain_capacities.h"

namespace rostrum {
namespace {

constexpr uint64_t kLargeBytes = 48'000'000;
constexpr uint64_t kSmallBytes = 250'000;

// `racks` has the disk size of each node. The nodes are numbered from 0 in that order.
ClusterMap MakeMapOfRacks(const std::vector<std::vector<uint64_t>>& racks,
                          uint32_t tolerated_failures = 1) {
  ClusterMap map;
  map.tolerated_failures = tolerated_failures;
  for (size_t rack = 0; rack < racks.size(); ++rack) {
    for (const uint64_t disk_bytes : racks[rack]) {
      const size_t index = map.nodes.size();
      NodeEntry& entry = map.nodes[static_cast<NodeId>(index)];
      entry.contact.name = "n" + std::to_string(index);
      entry.domain = static_cast<DomainId>(rack);
      entry.capacity = {.disk_bytes = disk_bytes, .max_copy_count = 1000};
    }
  }
  return map;
}

TEST(UsableCapacityTest, SmallSurvivorOfARackDoesNotLimitTheOtherRacks) {
  ClusterMap map = MakeMapOfRacks(
      {{kLargeBytes, kSmallBytes}, {kLargeBytes, kSmallBytes}, {kLargeBytes, kSmallBytes}});
  const UsableShares before = GetUsableShares(map, NodeId{0});
  map.nodes[NodeId{4}].state = NodeState::kDead;
  EXPECT_DOUBLE_EQ(GetUsableShares(map, NodeId{0}).bytes, before.bytes);
  EXPECT_DOUBLE_EQ(GetUsableShares(map, NodeId{0}).durable_bytes, before.durable_bytes);
  EXPECT_DOUBLE_EQ(GetUsableShares(map, NodeId{0}).copy_count, before.copy_count);
  EXPECT_EQ(DescribeLimitingDomain(map, NodeId{0}, Durability::kMemory), "");
}

TEST(UsableCapacityTest, SmallRackLimitsTheSpaceOnlyAfterALargeOneIsRemoved) {
  ClusterMap map = MakeMapOfRacks({{kLargeBytes}, {kLargeBytes}, {kLargeBytes}, {kSmallBytes}});
  const double share = GetUsableShares(map, NodeId{0}).bytes;
  map.nodes[NodeId{2}].state = NodeState::kDead;
  EXPECT_DOUBLE_EQ(GetUsableShares(map, NodeId{0}).bytes, share);

  map.nodes[NodeId{2}].was_drained = true;
  EXPECT_LT(GetUsableShares(map, NodeId{0}).bytes * kLargeBytes, kSmallBytes);
  for (const Durability durability : {Durability::kMemory, Durability::kDisk}) {
    const std::string clause = DescribeLimitingDomain(map, NodeId{0}, durability);
    EXPECT_TRUE(clause.starts_with("; the failure domain of node \"n3\" limits")) << clause;
  }
}

TEST(UsableCapacityTest, DescriptionNamesTheResourceThatIsUnequal) {
  ClusterMap map = MakeMapOfRacks({{kLargeBytes}, {kLargeBytes}, {kSmallBytes}});
  NodeCapacity& capacity = map.nodes[NodeId{2}].capacity;
  capacity.ram_bytes = kLargeBytes / 7 * 8;
  EXPECT_EQ(DescribeLimitingDomain(map, NodeId{0}, Durability::kMemory), "");
  EXPECT_TRUE(DescribeLimitingDomain(map, NodeId{0}, Durability::kDisk).ends_with("(--disk)"));
  capacity.max_copy_count = 10;
  EXPECT_TRUE(DescribeLimitingDomain(map, NodeId{0}, Durability::kMemory)
                  .ends_with("10 copies (--max-copies)"));
}

TEST(UsableCapacityTest, NodesDivideTheFilesystemThatTheyShare) {
  ClusterMap map = MakeMapOfRacks({{300}, {100}, {100}, {100}, {100}});
  for (auto& [node, entry] : map.nodes) entry.capacity.filesystem_id = 7;
  map.nodes[NodeId{2}].contact.host = "other";
  map.nodes[NodeId{3}].capacity.filesystem_id = 8;
  map.nodes[NodeId{1}].state = map.nodes[NodeId{4}].state = NodeState::kDead;
  map.nodes[NodeId{4}].was_drained = true;
  EXPECT_DOUBLE_EQ(GetUsableShares(map, NodeId{0}).filesystem, 0.75);
  EXPECT_DOUBLE_EQ(GetUsableShares(map, NodeId{2}).filesystem, 1);
  EXPECT_DOUBLE_EQ(GetUsableShares(map, NodeId{3}).filesystem, 1);
}

TEST(UsableCapacityTest, NodesOfAllHostsDivideTheSpillDirectory) {
  ClusterMap map = MakeMapOfRacks({{100}, {100}, {200}});
  for (auto& [node, entry] : map.nodes) {
    entry.contact.host = entry.contact.name;
    entry.capacity.filesystem_id = kSharedFilesystemId;
  }
  EXPECT_DOUBLE_EQ(GetUsableShares(map, NodeId{0}).filesystem, 0.25);
}

TEST(UsableCapacityTest, SpaceLimitOmitsTheDrainingNodes) {
  const std::vector<uint64_t> rack{kLargeBytes, kSmallBytes};
  ClusterMap map = MakeMapOfRacks({rack, rack, rack, rack});
  constexpr double kShare = 15.0 / 16 * 2 / 3;
  EXPECT_NEAR(ComputeSpaceLimitBytes(map, std::nullopt), 4 * kShare * (kLargeBytes + kSmallBytes),
              1);
  EXPECT_GT(ComputeSpaceLimitBytes(map, NodeId{0}), kLargeBytes);
  map.nodes[NodeId{2}].state = NodeState::kDraining;
  EXPECT_NEAR(ComputeSpaceLimitBytes(map, NodeId{0}), 4 * kShare * kSmallBytes, 1);
}

TEST(UsableCapacityTest, EqualSurvivorsKeepTheCapacityForTheNextRepair) {
  const std::vector<uint64_t> rack{kLargeBytes};
  ClusterMap map = MakeMapOfRacks({rack, rack, rack, rack, rack});
  map.nodes[NodeId{4}].state = NodeState::kDead;
  EXPECT_DOUBLE_EQ(GetUsableShares(map, NodeId{0}).bytes,
                   GetUsableShares(MakeMapOfRacks({rack, rack, rack, rack}), NodeId{0}).bytes);
}

TEST(UsableCapacityTest, FailuresNeverRaiseAShareOrLowerItByHalf) {
  std::mt19937 random;
  for (int trial = 0; trial < 2000; ++trial) {
    const uint32_t tolerated_failures = 1 + random() % 2;
    std::vector<std::vector<uint64_t>> racks(2 * tolerated_failures + 1 + random() % 4);
    for (std::vector<uint64_t>& rack : racks) {
      rack.resize(1 + random() % 3);
      for (uint64_t& disk_bytes : rack) disk_bytes = kSmallBytes << (random() % 10);
    }
    ClusterMap map = MakeMapOfRacks(racks, tolerated_failures);
    const double share = GetUsableShares(map, NodeId{0}).bytes;
    for (auto& [node, entry] : map.nodes) {
      if (node != NodeId{0} && random() % 4 == 0) entry.state = NodeState::kDead;
    }
    ASSERT_LE(GetUsableShares(map, NodeId{0}).bytes, share) << trial;
    ASSERT_GT(GetUsableShares(map, NodeId{0}).bytes, share / 2) << trial;
  }
}

}  // namespace
}  // namespace rostrum
