// Elections among members whose syncs take longer than the interval between candidates.
#include <gtest/gtest.h>

#include "support/raft_cluster.h"

namespace rostrum::raft {
namespace {

using namespace std::chrono_literals;

// Returns the time from the leader's crash until a new leader has committed an entry.
Duration MeasureFailover(uint64_t seed, Duration max_latency) {
  RaftCluster cluster(seed, {});
  const std::vector nodes{NodeId{1}, NodeId{2}, NodeId{3}, NodeId{4}, NodeId{5}};
  cluster.Bootstrap(nodes);
  EXPECT_TRUE(cluster.WaitForConvergence(1s));
  for (const NodeId node : nodes) {
    cluster.GetProcess(node).storage.SetConditions(
        {.min_latency = max_latency / 2, .max_latency = max_latency});
  }
  SimulatedLoop& loop = cluster.loop();
  const auto commit_entry = [&] {
    const std::optional<NodeId> leader = cluster.FindLeader();
    return leader && loop.RunTask(cluster.GetProcess(*leader).group->Propose(Encode(seed))).ok();
  };
  if (seed % 2 == 0) {  // Otherwise the members have not seen a slow write yet.
    EXPECT_TRUE(commit_entry());
  }
  cluster.CrashNode(nodes.front());
  const TimePoint start_time = loop.GetTime();
  while (!commit_entry() && !loop.HasPassed(start_time + 60s)) loop.RunFor(10ms);
  return loop.GetTime() - start_time;
}

TEST(SlowElectionTest, FailoverTakesOnlyAFewSyncs) {
  for (const Duration max_latency : {150ms, 400ms, 800ms, 2000ms}) {
    for (uint64_t seed = 1; seed <= 20; ++seed) {
      ASSERT_LT(ToSeconds(MeasureFailover(seed, max_latency)), ToSeconds(1s + 10 * max_latency))
          << "seed " << seed;
    }
  }
}

}  // namespace
}  // namespace rostrum::raft
