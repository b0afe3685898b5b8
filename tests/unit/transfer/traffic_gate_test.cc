#include "transfer/traffic_gate.h"

#include <gtest/gtest.h>

#include "base/bytes.h"
#include "support/simulated_loop.h"

namespace rostrum {
namespace {

class TrafficGateTest : public testing::Test {
 protected:
  bool IsAdmittedWithin(Duration timeout = std::chrono::milliseconds(10)) {
    auto admission = gate_.AdmitBackgroundChunk(loop_, traffic_class_, kMiB);
    return loop_.RunTask(RunWithDeadline(loop_, std::move(admission), loop_.MakeDeadline(timeout)))
        .has_value();
  }

  SimulatedLoop loop_;
  TrafficClass traffic_class_ = TrafficClass::kBackground;
  TrafficGate gate_;
  std::shared_ptr<void> foreground_ = gate_.BeginForeground(loop_.GetTime());
};

TEST_F(TrafficGateTest, BackgroundWaitsUntilTheForegroundEnds) {
  EXPECT_FALSE(IsAdmittedWithin());
  foreground_.reset();
  EXPECT_TRUE(IsAdmittedWithin());
}

TEST_F(TrafficGateTest, BackgroundKeepsItsShareBesideAnEndlessForeground) {
  constexpr uint64_t kExpectedCount = 100;
  int admitted_count = 0;
  for (uint64_t i = 0; i < kExpectedCount * TrafficGate::kForegroundBytesPerBackgroundByte; ++i) {
    gate_.RecordForegroundChunk(kMiB, loop_.GetTime());
    if (IsAdmittedWithin()) ++admitted_count;
  }
  EXPECT_NEAR(admitted_count, kExpectedCount, 1);
}

TEST_F(TrafficGateTest, ChunkInFlightCountsTowardsTheShareOfTheNextForeground) {
  foreground_.reset();
  EXPECT_TRUE(IsAdmittedWithin());
  foreground_ = gate_.BeginForeground(loop_.GetTime());
  for (const bool is_expected : {false, true}) {
    gate_.RecordForegroundChunk(TrafficGate::kForegroundBytesPerBackgroundByte * kMiB,
                                loop_.GetTime());
    EXPECT_EQ(IsAdmittedWithin(), is_expected);
  }
}

TEST_F(TrafficGateTest, OverdueTrafficGetsAsManyBytesAsTheForeground) {
  traffic_class_ = TrafficClass::kOverdue;
  for (int i = 0; i < 3; ++i) {
    EXPECT_FALSE(IsAdmittedWithin());
    gate_.RecordForegroundChunk(kMiB, loop_.GetTime());
    EXPECT_TRUE(IsAdmittedWithin());
  }
}

TEST_F(TrafficGateTest, ForegroundIsRecentOnlyAfterEnoughChunksAndUntilAPause) {
  for (int round = 0; round < 2; ++round) {
    foreground_ = gate_.BeginForeground(loop_.GetTime());
    for (uint64_t i = 0; i < TrafficGate::kMinRecentChunkCount; ++i) {
      EXPECT_FALSE(gate_.HasRecentForeground(loop_.GetTime()));
      gate_.RecordForegroundChunk(kMiB, loop_.GetTime());
    }
    EXPECT_TRUE(gate_.HasRecentForeground(loop_.GetTime()));
    loop_.RunFor(TrafficGate::kRecentDuration);
    EXPECT_FALSE(gate_.HasRecentForeground(loop_.GetTime()));
  }
}

TEST_F(TrafficGateTest, StalledForegroundDoesNotBlockTheBackground) {
  EXPECT_TRUE(IsAdmittedWithin(2 * TrafficGate::kForegroundIdleTimeout));
  EXPECT_TRUE(IsAdmittedWithin());
}

}  // namespace
}  // namespace rostrum
