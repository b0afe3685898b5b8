#include "base/task.h"

#include <gtest/gtest.h>

#include "base/future.h"
#include "base/scope_exit.h"
#include "support/simulated_loop.h"

namespace rostrum {
namespace {

using std::chrono::seconds;

Task<int> ReturnAfter(EventLoop& loop, Duration delay, int value) {
  co_await Sleep(loop, delay);
  co_return value;
}

Task<int> ReturnOne() { co_return 1; }

Task<int> SumOnes(int count) {
  int sum = 0;
  for (int i = 0; i < count; ++i) sum += co_await ReturnOne();
  co_return sum;
}

Task<> WaitAndRecord(Notifier& notifier, bool& was_resumed, bool& was_destroyed) {
  const ScopeExit record_destruction([&] { was_destroyed = true; });
  co_await notifier.Wait();
  was_resumed = true;
}

Task<Status> FailAfterDelay(EventLoop& loop) {
  co_await Sleep(loop, seconds(1));
  co_return MakeError(ErrorCode::kLost, "a message that exceeds the small string buffer");
}

Task<Result<int>> PropagateError(EventLoop& loop) {
  ROSTRUM_CO_RETURN_IF_ERROR(co_await FailAfterDelay(loop));
  co_return 1;
}

TEST(TaskTest, SynchronousTasksDoNotGrowTheStack) {
  SimulatedLoop loop;
  EXPECT_EQ(loop.RunTask(SumOnes(1'000'000)), 1'000'000);
}

TEST(TaskTest, CancellationAfterNotificationDoesNotResume) {
  SimulatedLoop loop;
  Notifier notifier(loop);
  bool was_resumed = false;
  bool was_destroyed = false;
  TaskGroup group;
  group.Spawn(WaitAndRecord(notifier, was_resumed, was_destroyed));
  notifier.NotifyAll();
  group.CancelAll();
  loop.RunFor(seconds(1));
  EXPECT_TRUE(was_destroyed);
  EXPECT_FALSE(was_resumed);
}

TEST(TaskTest, RunAllOverlapsTasksAndKeepsTheirOrder) {
  SimulatedLoop loop;
  const TimePoint start = loop.GetTime();
  std::vector<Task<int>> tasks;
  tasks.push_back(ReturnAfter(loop, seconds(2), 1));
  tasks.push_back(ReturnAfter(loop, seconds(1), 2));
  EXPECT_EQ(loop.RunTask(RunAll(loop, std::move(tasks))), (std::vector{1, 2}));
  EXPECT_EQ(loop.GetTime() - start, seconds(2));
}

TEST(TaskTest, RunWithDeadlineCancelsALateTask) {
  SimulatedLoop loop;
  const auto run = [&](Duration delay) {
    return loop.RunTask(
        RunWithDeadline(loop, ReturnAfter(loop, delay, 7), loop.MakeDeadline(seconds(2))));
  };
  EXPECT_EQ(run(seconds(1)), 7);
  EXPECT_EQ(run(seconds(3)), std::nullopt);
}

TEST(TaskTest, PropagatesTheErrorOfAnAwaitedTask) {
  SimulatedLoop loop;
  EXPECT_EQ(loop.RunTask(PropagateError(loop)).code(), ErrorCode::kLost);
}

}  // namespace
}  // namespace rostrum
