#include "node/admin/path_problems.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace rostrum {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

// Node 0 reads slowly from nodes 1 to 4, and node 6 from node 5.
SpaceStatus MakeStatusWithSlowPaths() {
  SpaceStatus status;
  for (int index = 0; index < 7; ++index) {
    NodeStatus& node = status.nodes.emplace_back();
    node.entry.contact.name = fmt::format("n{}", index);
    node.is_ready = true;
  }
  for (uint64_t source = 1; source <= 5; ++source) {
    status.nodes[source < 5 ? 0 : 6].usage.slow_paths.push_back(
        {status.nodes[source].entry.contact.GetId(), 1000 * (6 - source), 1'000'000});
  }
  return status;
}

TEST(PathProblemsTest, ACommonEndStandsForItsPaths) {
  SpaceStatus status = MakeStatusWithSlowPaths();
  AddPathProblems(status);
  EXPECT_THAT(status.problems,
              ElementsAre(StartsWith(R"(node "n0" is an end of 4 paths that are slow or cut; on )"
                                     R"(the slowest, from node "n4" to node "n0", a direct)"),
                          StartsWith(R"(the path from node "n5" to node "n6" is slow or cut)")));
}

TEST(PathProblemsTest, ThePathsOfADegradedNodeAreOmitted) {
  SpaceStatus status = MakeStatusWithSlowPaths();
  status.nodes[0].condition.peer_link_bytes_per_second = 1'000'000;
  status.nodes[5].condition.stall_percent = 90;
  AddPathProblems(status);
  EXPECT_THAT(status.problems, testing::IsEmpty());
}

}  // namespace
}  // namespace rostrum
