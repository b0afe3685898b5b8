#include "client/connection/stalled_nodes.h"

#include <gtest/gtest.h>

namespace rostrum::client {
namespace {

TEST(StalledNodesTest, StalledNodeComesLastUntilItsExpiry) {
  const NodeContact first{.name = "first"};
  const NodeContact second{.name = "second"};
  const NodeContact third{.name = "third"};
  const std::vector<NodeContact> nodes{first, second, third};
  const TimePoint expiry_time(std::chrono::seconds(10));
  StalledNodes stalled_nodes;
  stalled_nodes.RecordStall(first.GetId(), expiry_time);
  EXPECT_EQ(stalled_nodes.OrderNodes(nodes, TimePoint()), (std::vector{second, third, first}));
  EXPECT_EQ(stalled_nodes.OrderNodes(nodes, expiry_time), nodes);
}

}  // namespace
}  // namespace rostrum::client
