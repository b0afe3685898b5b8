#include "launch/run/standby.h"

#include <gtest/gtest.h>

namespace rostrum {
namespace {

using namespace std::chrono_literals;
using enum Standby::Action;

constexpr TimePoint kStart;

TEST(StandbyTest, CountsOnlyTheSilenceThatItHasObserved) {
  Standby standby(4s, /*was_superseded=*/false);
  EXPECT_EQ(standby.Observe(1, {RunHeartbeat{1}, 0s}, kStart), kWait);
  standby.ResetTimer();
  EXPECT_EQ(standby.Observe(1, {RunHeartbeat{1}, 60s}, kStart + 60s), kWait);
  EXPECT_EQ(standby.Observe(1, {RunHeartbeat{1}, 64s}, kStart + 64s), kBeginRun);
}

TEST(StandbyTest, GivesTheSupervisorTimeToReachANewLeader) {
  Standby standby(4s, /*was_superseded=*/false);
  EXPECT_EQ(standby.Observe(1, {RunHeartbeat{1}, 0s}, kStart), kWait);
  EXPECT_EQ(standby.Observe(1, {}, kStart + 60s), kWait);
  EXPECT_EQ(standby.Observe(1, {}, kStart + 64s), kBeginRun);
}

TEST(StandbyTest, TakesOverAlthoughANewLeaderKnowsOnlyAnEarlierRun) {
  Standby standby(4s, /*was_superseded=*/true);
  EXPECT_EQ(standby.Observe(2, {RunHeartbeat{2}, 0s}, kStart), kWait);
  EXPECT_EQ(standby.Observe(2, {RunHeartbeat{1}, 0s}, kStart + 1s), kWait);
  EXPECT_EQ(standby.Observe(2, {RunHeartbeat{1}, 4s}, kStart + 5s), kBeginRun);
}

TEST(StandbyTest, OnlyAStartingProcessReplacesAReleasedRunAtOnce) {
  const RunObservation released{RunHeartbeat{.run = 1, .is_released = true}};
  EXPECT_EQ(Standby(4s, /*was_superseded=*/false).Observe(1, released, kStart), kBeginRun);
  EXPECT_EQ(Standby(4s, /*was_superseded=*/false).Observe(2, released, kStart), kWait);
  EXPECT_EQ(Standby(4s, /*was_superseded=*/true).Observe(1, released, kStart), kWait);
}

TEST(StandbyTest, ExitsOnlyForAStageThatFinishesWhileItWaits) {
  const RunObservation finished{RunHeartbeat{.run = 1, .exit_code = 0}};
  EXPECT_EQ(Standby(4s, /*was_superseded=*/false).Observe(1, finished, kStart), kBeginRun);
  EXPECT_EQ(Standby(4s, /*was_superseded=*/true).Observe(1, finished, kStart), kExit);
}

}  // namespace
}  // namespace rostrum
