#include "cluster/map_history.h"

#include <gtest/gtest.h>

#include "unit/cluster/test_maps.h"

namespace rostrum {
namespace {

TEST(MapHistoryTest, ANodeThatMissedTheRestartOfEveryOtherGetsOnlyTheDeltas) {
  ClusterMap map = CreateTestMap(2000, 50);
  ClusterMap lagging_map = map;
  MapHistory history;
  ASSERT_TRUE(history.ReplaceMap(map));
  const std::vector<NodeDescription> nodes = DescribeNodes(2100, 50);  // The last ones are new.
  for (size_t offset = 0; offset < nodes.size(); offset += 700) {
    map.epoch = GetSuccessor(map.epoch);
    for (const NodeDescription& node : std::span(nodes).subspan(offset, 700)) {
      const NodeEntry* entry = map.FindNode(node.contact.GetId());
      ASSERT_TRUE(JoinNode(map, {node.contact, node.process,
                                 entry == nullptr ? Incarnation{} : entry->incarnation})
                      .ok());
    }
    ASSERT_TRUE(history.ApplyDelta(ComputeMapDelta(*history.map(), map)));
  }
  const FetchMapReply reply = history.GetChangesSince(lagging_map.epoch);
  EXPECT_FALSE(reply.map);
  for (const MapDelta& delta : reply.deltas) ASSERT_TRUE(ApplyMapDelta(lagging_map, delta));
  EXPECT_TRUE(lagging_map == map);
}

}  // namespace
}  // namespace rostrum
