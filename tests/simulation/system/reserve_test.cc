// Restarts and repairs of a full space must not renew the next stage's reserve, or each would let
// puts take more of the capacity for repair.
#include <gtest/gtest.h>

#include "simulation/system/invariant_checker.h"
#include "simulation/system/simulated_client.h"
#include "support/seeds.h"
#include "support/simulated_space.h"

namespace rostrum::simulation {
namespace {

using namespace std::chrono_literals;

enum class ReserveRestart : uint8_t { kResume, kRollingKill, kRollingStop, kKillsBesidePuts };

class ReserveTest : public testing::TestWithParam<ReserveRestart> {
 protected:
  ReserveTest()
      : space_(loop_,
               {.node_count = 3, .store = {.ram_bytes = 640 * kKiB, .disk_bytes = 1280 * kKiB}}) {}

  // Every name is new, so it counts as lagging. Returns the number of puts.
  size_t FillSpace() {
    const size_t first_index = name_count_;
    for (SimulatedHost& host : space_.hosts()) {
      client_.MoveToHost(host);
      while (loop_.RunTask(client_.PutObject(fmt::format("queue/{}", name_count_), 16 * kKiB)).ok())
        ++name_count_;
    }
    return name_count_ - first_index;
  }

  // Producers retry all the time, and a node is killed soon after the last one's repair.
  void KillNodesBesidePuts() {
    TaskGroup producers;
    for (SimulatedHost& host : space_.hosts()) producers.Spawn(PutContinuously(host));
    for (SimulatedHost& host : space_.hosts()) {
      space_.CrashNode(host);
      space_.StartNode(host);
      loop_.RunFor(3s);
    }
    loop_.RunFor(10s);
  }

  Task<> PutContinuously(SimulatedHost& host) {
    SimulatedClient client(space_, promises_);
    client.PinToHost(host);
    while (true) {
      const Status status =
          co_await client.PutObject(fmt::format("queue/{}", name_count_++), 16 * kKiB);
      if (!status.ok()) co_await Sleep(loop_, 100ms);
    }
  }

  void RestartNodes() {
    if (GetParam() == ReserveRestart::kKillsBesidePuts) return KillNodesBesidePuts();
    for (SimulatedHost& host : space_.hosts()) {
      if (GetParam() == ReserveRestart::kRollingKill) {
        space_.CrashNode(host);
      } else {
        space_.TerminateNode(host);
      }
      if (GetParam() == ReserveRestart::kResume) continue;
      // The others repair its replicas, which are surplus once it returns.
      if (GetParam() == ReserveRestart::kRollingStop) loop_.RunFor(1min);
      space_.StartNode(host);
      loop_.RunFor(1min);
    }
    if (GetParam() != ReserveRestart::kResume) return;
    loop_.RunFor(1min);
    for (SimulatedHost& host : space_.hosts()) space_.StartNode(host);
    loop_.RunFor(1min);
  }

  SimulatedLoop loop_;
  SimulationLog log_{loop_};
  SimulatedSpace space_;
  PromiseChecker promises_{/*tolerated_failures=*/1};
  SimulatedClient client_{space_, promises_};
  size_t name_count_ = 0;
};

TEST_P(ReserveTest, RestartsLeaveTheCapacityForRepairAndForTheNextStage) {
  ASSERT_TRUE(space_.Initialize().ok());
  {
    SimulatedSession session(loop_, space_.hosts().front());
    ASSERT_TRUE(loop_.RunTask(session.SendHello()).ok());
    const PutId id{ClientId{1}, static_cast<uint64_t>(loop_.GetWallTime().count())};
    const session::ChangeStreamRequest request{id, "queue",
                                               StreamOptions{.until_consumed = {kGroup}}, 5s};
    ASSERT_TRUE(loop_.RunTask(session.Call(request, request.timeout)).ok());
  }
  ASSERT_GT(FillSpace(), 50);
  const bool has_puts_during_restarts = GetParam() == ReserveRestart::kKillsBesidePuts;
  for (int round = 0; round < (has_puts_during_restarts ? 16 : 8); ++round) {
    RestartNodes();
    FillSpace();
  }
  CapacityUsage total;
  for (const SimulatedHost& host : space_.hosts()) {
    total.used_bytes += host.process->store->GetCapacityUsage().used_bytes;
    total.limit_bytes += host.process->store->GetCapacityUsage().limit_bytes;
  }
  EXPECT_LE(total.used_bytes, total.limit_bytes);
  EXPECT_TRUE(loop_.RunTask(client_.PutObject("memory/0", 16 * kKiB)).ok());
}

INSTANTIATE_TEST_SUITE_P(Restarts, ReserveTest,
                         testing::Values(ReserveRestart::kResume, ReserveRestart::kRollingKill,
                                         ReserveRestart::kRollingStop,
                                         ReserveRestart::kKillsBesidePuts));

}  // namespace
}  // namespace rostrum::simulation
