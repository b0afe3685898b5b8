// Scripted versions of failures that random seeds reach too rarely for a quick test run.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/system/invariant_checker.h"
#include "simulation/system/simulated_client.h"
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

TEST(RegressionTest, RepairIsPendingUntilAnExpiredLossVerdictIsRenewed) {
  SimulatedLoop loop;
  std::optional<InvariantChecker> invariants;
  SimulatedSpaceOptions options{.node_count = 1, .rack_count = 1};
  options.settings.tolerated_failures = 0;
  options.on_apply = [&](const AppliedCommand& applied) { invariants->ObserveCommand(applied); };
  SimulatedSpace space(loop, options);
  invariants.emplace(space);
  ASSERT_TRUE(space.Initialize().ok());
  SimulatedHost& holder = space.hosts().front();
  PromiseChecker promises(/*tolerated_failures=*/0);
  SimulatedClient client(space, promises);
  ASSERT_TRUE(loop.RunTask(client.PutObject("memory/0", kMaxInlineBytes + 1)).ok());
  const auto is_loss_current = [&] {
    bool is_current = false;
    invariants->VisitVersions(
        [&](const ShardState& state, const std::string& /*name*/, const VersionRow& row) {
          is_current = row.IsLossCurrent(state.map());
        });
    return is_current;
  };
  const auto restart_holder = [&] {
    space.CrashNode(holder);
    holder.object_disk.files.clear();
    space.StartNode(holder);
  };
  promises.RecordFault(holder.contact.rack, Damage::kDiskLost);
  restart_holder();
  ASSERT_TRUE(loop.RunUntil(is_loss_current, seconds(60)));

  restart_holder();
  ASSERT_TRUE(loop.RunUntil([&] { return !is_loss_current(); }, seconds(60)));
  ASSERT_TRUE(
      loop.RunUntil([&] { return invariants->DescribePendingRepair().empty(); }, seconds(60)));
  EXPECT_TRUE(is_loss_current());
  client.MoveToHost(holder);
  EXPECT_EQ(loop.RunTask(client.GetObject("memory/0", 1)).code(), ErrorCode::kLost);
}

TEST(RegressionTest, DrainOfTheOnlyLargeNodeOfARackLeavesCapacityForAPut) {
  constexpr Version kVersionCount = 8;
  SimulatedLoop loop;
  // Rack r0 has the large n0 and the small n3.
  SimulatedSpace space(
      loop, {.node_count = 4,
             .secondary_store = StoreOptions{.ram_bytes = 256 * kKiB, .disk_bytes = 256 * kKiB}});
  ASSERT_TRUE(space.Initialize().ok());
  SimulatedHost& drained = space.hosts()[0];
  SimulatedHost& survivor = space.hosts()[1];
  PromiseChecker promises(/*tolerated_failures=*/1);
  SimulatedClient client(space, promises);
  client.PinToHost(survivor);
  for (Version version = 1; version <= kVersionCount; ++version) {
    ASSERT_TRUE(loop.RunTask(client.PutObject("memory/0", kMaxInlineBytes + 1)).ok());
  }
  SimulatedSession session(loop, survivor);
  session::DrainRequest drain{drained.contact.name};
  drain.timeout = seconds(30);
  const Status refusal = loop.RunTask(session.Call(drain, drain.timeout)).status();
  EXPECT_EQ(refusal.code(), ErrorCode::kInvalidArgument);
  EXPECT_THAT(refusal.message(), testing::HasSubstr("would lower the usable capacity"));
  loop.RunFor(seconds(30));
  EXPECT_TRUE(loop.RunTask(client.PutObject("memory/1", 10)).ok());

  drain.allows_capacity_loss = true;
  ASSERT_TRUE(loop.RunTask(session.Call(drain, drain.timeout)).ok());
  loop.RunFor(seconds(30));
  EXPECT_THAT(loop.RunTask(client.PutObject("memory/0", 10)).message(),
              testing::HasSubstr("the failure domain of node \"n3\" limits the space"));
  for (Version version = 1; version <= kVersionCount; ++version) {
    EXPECT_TRUE(loop.RunTask(client.GetObject("memory/0", version)).ok());
  }
  space.StartNode(drained);
  ASSERT_TRUE(loop.RunUntil([&] { return GetView(drained).IsReady(); }, seconds(30)));
  EXPECT_TRUE(loop.RunTask(client.PutObject("memory/0", 10)).ok());
}

}  // namespace
}  // namespace rostrum::simulation
