// Times in these tests are simulated, with the default failure_timeout of 4 s.
#include <gmock/gmock.h>

#include "cluster/overlay.h"
#include "support/seeds.h"
#include "unit/cluster/test_maps.h"
#include "unit/cluster/test_space.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr NodeId kSubject = MakeNodeId("n0");  // It leads the controller.
constexpr NodeId kObserver = MakeNodeId("n1");

TEST(FailureDetectionTest, EveryNodeSuspectsASilentControllerLeaderWithin450Milliseconds) {
  ForEachSeed(3, [](uint64_t seed) {
    TestSpace test(seed, 60, 10);
    test.network().PauseNode(kSubject);
    const std::vector<NodeId> others = test.ListNodes({kSubject});
    EXPECT_TRUE(test.RunUntilAll(
        others, [](const ClusterView& view) { return !view.IsResponsive(kSubject); }, 450ms));
    const auto is_dead = [](const ClusterView& view) { return view.map().IsDead(kSubject); };
    EXPECT_FALSE(test.RunUntilAll({kObserver}, is_dead, 3300ms));
    EXPECT_TRUE(test.RunUntilAll(others, is_dead, 500ms));
  });
}

TEST(FailureDetectionTest, ARackDiesInOneEpochAndRejoinsWithNewIncarnations) {
  ForEachSeed(3, [](uint64_t seed) {
    TestSpace test(seed, 40, 5);
    const std::vector<NodeId> rack = test.ListRack("r0");
    for (const NodeId node : rack) test.network().PauseNode(node);
    ASSERT_TRUE(test.RunUntilAll(
        {kObserver}, [](const ClusterView& view) { return view.map().ListLiveNodes().size() < 40; },
        5s));
    EXPECT_THAT(test.GetView(kObserver).map().ListLiveNodes(),
                ::testing::UnorderedElementsAreArray(test.ListNodes(rack)));

    test.loop().RunFor(5s);
    for (const NodeId node : rack) test.network().ResumeNode(node);
    ASSERT_TRUE(test.RunUntilAll(
        rack, [](const ClusterView& view) { return view.local_incarnation() == Incarnation{2}; },
        2s));
    ASSERT_TRUE(test.RunUntilHealthy(1s));
    for (const NodeId node : test.ListNodes(rack))
      EXPECT_EQ(test.GetView(node).local_incarnation(), Incarnation{1});
  });
}

TEST(FailureDetectionTest, AStalledNodeRefutesItsSuspicionAndReportsNobody) {
  ForEachSeed(10, [](uint64_t seed) {
    TestSpace test(seed, 9, 3);
    test.network().PauseNode(kSubject);
    EXPECT_THAT(test.RecordSuspects(kObserver, 3s), ElementsAre(kSubject));
    test.network().ResumeNode(kSubject);
    EXPECT_TRUE(test.RunUntilHealthy(100ms));
    EXPECT_THAT(test.RecordSuspects(kObserver, 5s), IsEmpty());
    EXPECT_EQ(test.GetView(kSubject).local_incarnation(), Incarnation{1});
  });
}

TEST(FailureDetectionTest, AStallOfEveryNodeCausesNoSuspicion) {
  ForEachSeed(10, [](uint64_t seed) {
    TestSpace test(seed, 9, 3);
    for (const NodeId node : test.ListNodes()) test.network().PauseNode(node);
    test.loop().RunFor(20s);
    for (const NodeId node : test.ListNodes()) {
      test.network().ResumeNode(node);
      EXPECT_THAT(test.RecordSuspects(kObserver, 15ms), IsEmpty());
    }
    EXPECT_THAT(test.RecordSuspects(kObserver, 5s), IsEmpty());
  });
}

TEST(FailureDetectionTest, OneBrokenLinkMakesNobodySuspect) {
  ForEachSeed(3, [](uint64_t seed) {
    TestSpace test(seed, 12, 4);
    test.network().BlockLink(kSubject,
                             SelectNeighbors(test.GetView(kSubject).map(), kSubject).front());
    EXPECT_THAT(test.RecordSuspects(kObserver, 60s), IsEmpty());
  });
}

TEST(FailureDetectionTest, OnlyTheMinoritySideOfAOneWayPartitionDies) {
  ForEachSeed(8, [](uint64_t seed) {
    TestSpace test(seed, 15, 3);
    const std::vector<NodeId> minority = test.ListRack("r0");
    const std::vector<NodeId> majority = test.ListNodes(minority);
    for (const NodeId source : seed % 2 == 0 ? minority : majority) {
      for (const NodeId destination : seed % 2 == 0 ? majority : minority)
        test.network().BlockLink(source, destination);
    }
    EXPECT_TRUE(test.RunUntilAll(
        minority, [](const ClusterView& view) { return view.snapshot().is_isolated; }, 1500ms));
    test.loop().RunFor(6s);
    EXPECT_THAT(test.GetView(kObserver).map().ListLiveNodes(),
                ::testing::UnorderedElementsAreArray(majority));
    EXPECT_FALSE(test.GetView(kObserver).snapshot().is_isolated);

    test.network().HealPartitions();
    EXPECT_TRUE(test.RunUntilHealthy(3s));
    for (const NodeId node : majority)
      EXPECT_EQ(test.GetView(node).local_incarnation(), Incarnation{1});
  });
}

TEST(FailureDetectionTest, ANodeWhoseNeighborsAllFailStaysAMember) {
  TestSpace test(1, 60, 10);
  const std::vector<NodeId> neighbors = SelectNeighbors(test.GetView(kObserver).map(), kObserver);
  for (const NodeId node : neighbors) test.network().PauseNode(node);
  test.loop().RunFor(6s);
  const ClusterView& view = test.GetView(kObserver);
  EXPECT_THAT(view.map().ListLiveNodes(),
              ::testing::UnorderedElementsAreArray(test.ListNodes(neighbors)));
  EXPECT_EQ(view.local_incarnation(), Incarnation{1});
  EXPECT_FALSE(view.snapshot().is_isolated);
}

TEST(FailureDetectionTest, AnAdditionalIdleNodeSendsAtMost32MessagesPerSecond) {
  const auto count_idle_messages = [](uint32_t node_count) {
    TestSpace test(1, node_count, 10);
    const uint64_t initial_count = test.network().GetMessageCount();
    test.loop().RunFor(2s);
    return test.network().GetMessageCount() - initial_count;
  };
  EXPECT_LE((count_idle_messages(120) - count_idle_messages(20)) / 100, 2 * 32);
}

TEST(FailureDetectionTest, ALargeDomainNoticesThatTheSmallOnesAreSilent) {
  std::vector<NodeDescription> nodes = DescribeNodes(12, 3);
  for (NodeDescription& node : std::span(nodes).subspan(3)) node.contact.rack = "r0";
  const ClusterMap map = *CreateInitialMap({}, nodes, kSubject);
  const DomainSizes sizes = CountLiveNodesByDomain(map);
  EXPECT_TRUE(SuspectsMostDomains(map, sizes, kSubject, {MakeNodeId("n1"), MakeNodeId("n2")}));
  EXPECT_FALSE(SuspectsMostDomains(map, sizes, kObserver, {MakeNodeId("n3"), MakeNodeId("n4")}));
}

TEST(FailureDetectionTest, RepeatedFalseSuspicionsLengthenTheTimeoutsTemporarily) {
  TestSpace test(1, 40, 5);
  const ClusterView& view = test.GetView(MakeNodeId("n0"));
  const RaftGroupId shard{0};
  const NodeId leader = view.FindLeader(shard).value();
  const std::vector<NodeId> nodes = test.ListNodes({leader});
  // Returns whether the pause causes a suspicion or an election.
  const auto is_pause_detected = [&](NodeId node) {
    test.network().PauseNode(node);
    test.loop().RunFor(1s);
    const ClusterView& observer_view = test.GetView(nodes.back());
    const bool is_detected =
        !observer_view.IsResponsive(node) || observer_view.FindLeader(shard) != leader;
    test.network().ResumeNode(node);
    test.loop().RunFor(1s);
    return is_detected;
  };
  EXPECT_TRUE(is_pause_detected(nodes[0]));
  EXPECT_TRUE(is_pause_detected(nodes[0]));
  EXPECT_TRUE(is_pause_detected(nodes[1]));
  EXPECT_FALSE(is_pause_detected(leader));
  test.loop().RunFor(20s);
  EXPECT_TRUE(is_pause_detected(leader));
}

}  // namespace
}  // namespace rostrum
