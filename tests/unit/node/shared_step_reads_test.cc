#include "node/steps/shared_step_reads.h"

#include <gmock/gmock.h>

#include <deque>

#include "base/future.h"
#include "support/simulated_loop.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

class SharedStepReadsTest : public testing::Test {
 protected:
  using Reply = Future<Result<StreamSteps>>;

  Reply StartRead(TaskGroup& tasks) {
    const Reply reply(loop_);
    tasks.Spawn(
        ResolveFuture(reads_.Read(
                          {.stream = "s"}, [this] { return ReadShards(); }, loop_.MakeDeadline(1s)),
                      reply));
    return reply;
  }

  // The result has the number of the read.
  Task<Result<StreamSteps>> ReadShards() {
    StreamSteps steps;
    steps.last_step = ++read_count_;
    steps.versions.resize(100);
    co_await Sleep(loop_, 10ms);
    co_return steps;
  }

  SimulatedLoop loop_{1};
  SharedStepReads reads_{loop_};
  int64_t read_count_ = 0;
};

TEST_F(SharedStepReadsTest, CallersShareOneReadThatBeginsAfterTheirCalls) {
  TaskGroup tasks;
  const Reply first = StartRead(tasks);
  loop_.RunFor(1ms);
  std::deque<Reply> replies;
  for (int count = 0; count < 50; ++count) replies.push_back(StartRead(tasks));
  loop_.RunFor(1s);
  EXPECT_EQ(read_count_, 2);
  EXPECT_EQ(first.GetValue()->last_step, 1);
  for (const Reply& reply : replies) EXPECT_EQ(reply.GetValue()->last_step, 2);
}

TEST_F(SharedStepReadsTest, NextCallerReplacesACancelledRead) {
  TaskGroup tasks;
  std::optional<TaskGroup> cancelled_tasks(std::in_place);
  StartRead(*cancelled_tasks);
  const Reply reply = StartRead(tasks);
  loop_.RunFor(1ms);
  cancelled_tasks.reset();
  loop_.RunFor(1s);
  EXPECT_EQ(reply.GetValue()->last_step, 2);
}

}  // namespace
}  // namespace rostrum
