#include "launch/node_names.h"

#include <gtest/gtest.h>

namespace rostrum {
namespace {

TEST(NodeNamesTest, NewHostsTakeTheNodesOfAbsentOnes) {
  EXPECT_EQ(AssignNodeNames({{"x"}, {"b"}, {"y"}, {"z"}}, {"a", "b", "c"}, {}, {"a", "b", "c"}),
            (NodeNamesByHost{{"x", "a"}, {"b", "b"}, {"y", "c"}, {"z", "z"}}));
}

TEST(NodeNamesTest, NewHostOfARunningSpaceGetsANewNode) {
  EXPECT_EQ(AssignNodeNames({{"x"}, {"y"}, {"a"}}, {"a", "b"}, {{"x", "a"}, {"b", "b"}}, {}),
            (NodeNamesByHost{{"x", "a"}, {"y", "y"}, {"a", "a-2"}}));
}

TEST(NodeNamesTest, FewerHostsTakeTheFirstMovableNodes) {
  EXPECT_EQ(AssignNodeNames({{"x"}, {"a"}}, {"a", "b", "c"}, {}, {"c", "b", "a"}),
            (NodeNamesByHost{{"x", "c"}, {"a", "a"}}));
}

TEST(NodeNamesTest, HostOfADeadOrDrainedNodeTakesOneThatHasData) {
  const NodeNamesByHost expected = {{"a", "c"}, {"b", "b"}};
  EXPECT_EQ(AssignNodeNames({{"a"}, {"b"}}, {"a", "b", "c"}, {}, {"b", "c"}), expected);
  EXPECT_EQ(AssignNodeNames({{"a"}, {"b"}}, {"b", "c"}, {{"a", "a"}}, {"b", "c"}), expected);
}

TEST(NodeNamesTest, UpdateMovesNamesAndReplacesThoseOfHosts) {
  NodeNamesByHost assignment = {{"a", "a"}, {"b", "b"}, {"c", "c"}};
  UpdateNodeNames(assignment, {{"c", "a"}});
  EXPECT_EQ(assignment, (NodeNamesByHost{{"b", "b"}, {"c", "a"}}));
}

TEST(NodeNamesTest, LiveMembersComeFirstAndKeepTheirHosts) {
  const MemberList members{.live_names = {"b", "c", "d"}, .dead_names = {"e", "a"}};
  using Names = std::vector<std::string>;
  EXPECT_EQ(SelectMembers(members, {{"a"}, {"x"}}, {{"x", "d"}}), (Names{"b", "d"}));
  EXPECT_EQ(SelectMembers(members, {{"a"}, {"x"}, {"y"}, {"z"}}, {}), (Names{"b", "c", "d", "e"}));
}

TEST(NodeNamesTest, NoTwoHostsGetOneName) {
  EXPECT_EQ(AssignNodeNames({{"a"}, {"x"}}, {"a", "b"}, {{"x", "a"}, {"y", "b"}}, {"a", "b"}),
            (NodeNamesByHost{{"a", "b"}, {"x", "a"}}));
}

}  // namespace
}  // namespace rostrum
