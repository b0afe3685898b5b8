// Scripted versions of failures that random seeds reach too rarely for a quick test run.
#include <gtest/gtest.h>

#include "support/simulated_space.h"

namespace rostrum::simulation {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

const ClusterView& GetView(const SimulatedHost& host) { return host.process->node->view(); }

TEST(RegressionTest, IsolatedNodeRejoinsAfterEveryOtherNodeChangedItsPort) {
  SimulatedLoop loop;
  SimulatedSpace space(loop, {});
  ASSERT_TRUE(space.Initialize().ok());
  const SimulatedHost& isolated = space.hosts().back();
  space.network().IsolateNode(isolated.id);
  loop.RunFor(seconds(6));
  for (SimulatedHost& host : space.hosts()) {
    if (&host == &isolated) continue;
    space.CrashNode(host);
    space.StartNode(host);
    loop.RunFor(seconds(3));
  }
  space.network().HealPartitions();
  EXPECT_TRUE(loop.RunUntil([&] { return GetView(isolated).local_incarnation() == Incarnation{2}; },
                            seconds(10)));
}

TEST(RegressionTest, RestartOfTheControllerLeaderIsNotAColdStart) {
  SimulatedLoop loop;
  SimulatedSpace space(loop, {});
  ASSERT_TRUE(space.Initialize().ok());
  const Epoch phase_epoch = GetView(space.hosts().back()).map().phase_epoch;
  // The restarted process wins if its pre-vote arrives just before the others' timeouts.
  for (milliseconds downtime(0); downtime < milliseconds(400); downtime += milliseconds(40)) {
    SimulatedHost& leader =
        space.GetHost(GetView(space.hosts().back()).FindLeader(kControllerGroup).value());
    space.CrashNode(leader);
    loop.RunFor(downtime);
    space.StartNode(leader);
    loop.RunFor(seconds(2));
  }
  EXPECT_EQ(GetView(space.hosts().back()).map().phase_epoch, phase_epoch);
}

}  // namespace
}  // namespace rostrum::simulation
