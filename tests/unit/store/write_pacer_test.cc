#include "store/write_pacer.h"

#include <gtest/gtest.h>

#include "base/bytes.h"
#include "support/simulated_loop.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

// A writer with unlimited demand on a disk that grants a budget in each period, as a cgroup does.
class WritePacerTest : public testing::Test {
 protected:
  static constexpr Duration kPeriod = 100ms;

  struct Outcome {
    double utilization = 0;
    double throttled_fraction = 0;  // Of the periods.
  };

  Outcome WriteFor(Duration duration, int writes_per_period) {
    const auto period_count = static_cast<double>(duration / kPeriod);
    Outcome outcome;
    TimePoint period_end;
    int budget = 0;
    for (const TimePoint end = loop_.MakeDeadline(duration); !loop_.HasPassed(end); --budget) {
      const TimePoint start = loop_.GetTime();
      if (budget == 0 && start < period_end) {
        loop_.RunFor(period_end - start);
        outcome.throttled_fraction += 1 / period_count;
      }
      if (loop_.HasPassed(period_end)) {
        period_end = TimePoint((loop_.GetWallTime() / kPeriod + 1) * kPeriod);
        budget = writes_per_period;
      }
      pacer_.RecordWrite(kMiB, start);
      outcome.utilization += 1 / (period_count * writes_per_period);
      const std::chrono::duration<double> interval(kMiB / pacer_.ChooseRate(kUnlimitedRate));
      loop_.RunFor(std::chrono::ceil<Duration>(interval));
    }
    return outcome;
  }

  SimulatedLoop loop_;
  WritePacer pacer_{loop_};
};

TEST_F(WritePacerTest, StaysJustBelowALimitThatChanges) {
  for (const int writes_per_period : {4, 20, 2}) {
    WriteFor(35s, writes_per_period);
    const Outcome outcome = WriteFor(120s, writes_per_period);
    EXPECT_GT(outcome.utilization, 0.9);
    EXPECT_LT(outcome.throttled_fraction, 0.04);
  }
}

TEST_F(WritePacerTest, NeverSaturatesADeclaredLimit) {
  pacer_.RecordDeclaredLimit(WriteLimit{.bytes_per_second = 200 * kMiB});
  const Outcome outcome = WriteFor(60s, /*writes_per_period=*/20);
  EXPECT_GT(outcome.utilization, 0.9);
  EXPECT_EQ(outcome.throttled_fraction, 0);
}

TEST_F(WritePacerTest, MeasuresADiskThatIsSlowerThanItsDeclaredLimit) {
  pacer_.RecordDeclaredLimit(WriteLimit{.bytes_per_second = 200 * kMiB});
  WriteFor(35s, /*writes_per_period=*/4);
  EXPECT_LT(WriteFor(120s, /*writes_per_period=*/4).throttled_fraction, 0.04);
}

TEST_F(WritePacerTest, LeavesOtherWritersUpToHalfOfADeclaredLimit) {
  pacer_.RecordDeclaredLimit(WriteLimit{.bytes_per_second = 1000, .written_bytes = 5000});
  loop_.RunFor(1s);
  pacer_.RecordWrite(600, loop_.GetTime());
  pacer_.RecordDeclaredLimit(WriteLimit{.bytes_per_second = 1000, .written_bytes = 5700});
  EXPECT_DOUBLE_EQ(pacer_.ChooseRate(kUnlimitedRate), 850);
  loop_.RunFor(1s);
  pacer_.RecordDeclaredLimit(WriteLimit{.bytes_per_second = 1000, .written_bytes = 6700});
  EXPECT_DOUBLE_EQ(pacer_.ChooseRate(kUnlimitedRate), 475);
  pacer_.RecordDeclaredLimit(std::nullopt);
  EXPECT_EQ(pacer_.ChooseRate(kUnlimitedRate), kUnlimitedRate);
}

TEST_F(WritePacerTest, IsolatedSlowWritesSetNoLimit) {
  for (int index = 0; index < 2000; ++index) {
    const TimePoint start = loop_.GetTime();
    loop_.RunFor(index % 100 == 0 ? 500ms : 1ms);
    pacer_.RecordWrite(kMiB, start);
    ASSERT_EQ(pacer_.ChooseRate(kUnlimitedRate), kUnlimitedRate);
  }
  EXPECT_EQ(pacer_.ChooseRate(1e6), 1e6);
}

}  // namespace
}  // namespace rostrum
