// A node that returns from a partition does not combine its old map with current answers.
#include <gtest/gtest.h>

#include "unit/cluster/test_space.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

Task<> ReconnectAfter(TestSpace& test, NodeId node, Duration delay) {
  co_await Sleep(test.loop(), delay);
  test.network().ReconnectNode(node);
}

TEST(StaleStatusTest, ReturningNodeReportsItsDeathIfTheControllerAnswers) {
  size_t answered_count = 0;
  for (Duration delay = 0ms; delay < 1s; delay += 100ms) {
    TestSpace test(1, 8, 4);
    const NodeId node = MakeNodeId("n3");
    test.network().IsolateNode(node);
    test.loop().RunFor(10s);
    ASSERT_TRUE(test.GetView(MakeNodeId("n0")).map().IsDead(node));

    TaskGroup tasks;
    tasks.Spawn(ReconnectAfter(test, node, delay));
    const Result<SpaceStatus> status = test.CallNode(node, session::StatusRequest{5s});
    ASSERT_TRUE(status.ok());
    if (status->controller.leader.empty()) continue;
    ++answered_count;
    const NodeEntry& entry = status->nodes[3].entry;
    EXPECT_TRUE(entry.state == NodeState::kDead || entry.incarnation > Incarnation{1});
  }
  EXPECT_GT(answered_count, 0);
}

}  // namespace
}  // namespace rostrum
