#include "launch/run/attempt_counter.h"

#include <gtest/gtest.h>

#include <random>

namespace rostrum {
namespace {

using AttemptAction = AttemptCounter::Action;

class AttemptCounterTest : public testing::Test {
 protected:
  AttemptAction FailRun(const std::set<std::string>& absent_names, int64_t start_step = 0) {
    counter_.ObserveAbsentNodes(absent_names, now_);
    counter_.RecordFailure(start_step, now_);
    return counter_.ChooseAction(now_);
  }

  AttemptAction AdvanceTime(int seconds, const std::set<std::string>& absent_names) {
    now_ += std::chrono::seconds(seconds);
    counter_.ObserveAbsentNodes(absent_names, now_);
    return counter_.ChooseAction(now_);
  }

  AttemptCounter counter_{3, std::chrono::seconds(44)};
  TimePoint now_;
};

TEST_F(AttemptCounterTest, CrashUsesTheAttemptsAfterOneWait) {
  EXPECT_EQ(FailRun({"a"}), AttemptAction::kBeginRun);
  EXPECT_EQ(FailRun({"a"}), AttemptAction::kWait);
  EXPECT_EQ(AdvanceTime(43, {"a"}), AttemptAction::kWait);
  EXPECT_EQ(AdvanceTime(1, {"a"}), AttemptAction::kBeginRun);
  EXPECT_EQ(FailRun({"a"}), AttemptAction::kExit);
}

TEST_F(AttemptCounterTest, NoSequenceOfShortOutagesUsesAnAttempt) {
  EXPECT_EQ(FailRun({}), AttemptAction::kBeginRun);
  std::mt19937 random(1);
  for (int step = 1; step < 200; ++step) {
    const std::set<std::string> names = {std::to_string(random() % 3),
                                         std::to_string(random() % 3)};
    AttemptAction action = AttemptAction::kBeginRun;
    for (int remaining = 1 + static_cast<int>(random() % 40); remaining > 0; --remaining) {
      if (action == AttemptAction::kBeginRun && random() % 2 == 0) FailRun(names, step);
      action = AdvanceTime(1, names);
      ASSERT_NE(action, AttemptAction::kExit);
    }
    ASSERT_EQ(AdvanceTime(1, {}), AttemptAction::kBeginRun);
  }
  EXPECT_EQ(FailRun({}), AttemptAction::kBeginRun);
  EXPECT_EQ(FailRun({}), AttemptAction::kExit);
}

TEST_F(AttemptCounterTest, CommandThatSilencesANodeInEachRunEnds) {
  int run_count = 1;
  for (; FailRun({"a"}) != AttemptAction::kExit; ++run_count) {
    ASSERT_LT(run_count, 100);
    AdvanceTime(1, {});
  }
}

}  // namespace
}  // namespace rostrum
