#include "launch/node_names.h"

#include <gtest/gtest.h>

namespace rostrum {
namespace {

TEST(NodeNamesTest, NewHostsTakeTheNodesOfAbsentOnes) {
  EXPECT_EQ(AssignNodeNames({{"x"}, {"b"}, {"y"}, {"z"}}, {"a", "b", "c"}, {}, true),
            (NodeNamesByHost{{"x", "a"}, {"b", "b"}, {"y", "c"}, {"z", "z"}}));
}

TEST(NodeNamesTest, NewHostOfARunningSpaceGetsANewNode) {
  EXPECT_EQ(AssignNodeNames({{"x"}, {"y"}, {"a"}}, {"a", "b"}, {{"x", "a"}, {"b", "b"}}, false),
            (NodeNamesByHost{{"x", "a"}, {"y", "y"}, {"a", "a-2"}}));
}

TEST(NodeNamesTest, NoTwoHostsGetOneName) {
  EXPECT_EQ(AssignNodeNames({{"a"}, {"x"}}, {"a", "b"}, {{"x", "a"}, {"y", "b"}}, true),
            (NodeNamesByHost{{"a", "b"}, {"x", "a"}}));
}

}  // namespace
}  // namespace rostrum
