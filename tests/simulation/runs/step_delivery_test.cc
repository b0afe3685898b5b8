// The simulated time from a step's last commit to its delivery.
#include "protocol/ack_messages.h"
#include "protocol/step_session_messages.h"
#include "simulation/runs/run_fixture.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

TEST(StepDeliveryTest, WaitingReaderDoesNotWaitForTheRunsRecord) {
  constexpr uint32_t kNameCount = 24;
  RunSpace space;
  space.CreateStream({});
  ASSERT_TRUE(space.BeginRun(kNameCount).ok());
  session::PollStepRequest poll{
      .member = {"s"}, .cursor = *space.Call(session::BeginStepsRequest{"s"}), .wait_time = 2s};
  for (int64_t step = 0; step < 10; ++step) {
    const Future<Result<session::PollStepRequest::Reply>> reply(space.loop);
    TaskGroup tasks;
    tasks.Spawn(ResolveFuture(space.StartCall(poll, 1), reply));
    space.loop.RunFor(50ms);
    std::vector<Task<Result<session::PutReply>>> puts;
    for (uint32_t rank = 0; rank < kNameCount; ++rank) {
      puts.push_back(space.StartCall(space.MakePut(rank, step, 1), rank % space.sessions.size()));
    }
    space.loop.RunTask(RunAll(space.loop, std::move(puts)));
    const TimePoint commit_time = space.loop.GetTime();
    ASSERT_TRUE(space.loop.RunTask(reply.Wait(commit_time + 10s)));
    const Duration delay = space.loop.GetTime() - commit_time;
    // It takes about 10 messages of at most 0.25 ms. Each of the record's rate limits is 5 ms.
    EXPECT_LT(delay, 4ms) << "step " << step;
    ASSERT_EQ(reply.GetValue()->step.value().key.step, step);
    poll.cursor = reply.GetValue()->cursor;
  }
}

TEST(StepDeliveryTest, PollFinishesOnlyAnAckOfTheWholeStep) {
  for (const bool covers_whole_step : {false, true}) {
    RunSpace space;
    space.CreateStream({.until_consumed = {"g"}});
    ASSERT_TRUE(space.BeginRun().ok());
    space.PutStep(1, 1);
    space.loop.RunFor(1s);
    const session::AckBatchRequest ack{{{.name = space.GetName(0),
                                         .group = "g",
                                         .first_version = 1,
                                         .last_version = 1,
                                         .call_epoch = space.GetView().map().epoch,
                                         .covers_whole_step = covers_whole_step}}};
    ASSERT_TRUE(space.Call(ack)->front().ok());
    const session::PollStepRequest poll{.member = {"s", "g", 1},
                                        .shares_steps = true,
                                        .cursor = *space.Call(session::BeginStepsRequest{"s"})};
    EXPECT_EQ(space.Call(poll)->skipped_steps.empty(), covers_whole_step);
    EXPECT_EQ(space.StatStep(1, 1).code(),
              covers_whole_step ? ErrorCode::kRetired : ErrorCode::kOk);
  }
}

TEST(StepDeliveryTest, ListingOutlastsThePollsWait) {
  RunSpace space;
  ASSERT_TRUE(space.BeginRun().ok());
  space.PutStep(1, 1);
  space.loop.RunFor(1s);
  const session::PollStepRequest poll{.member = {"s"},
                                      .cursor = *space.Call(session::BeginStepsRequest{"s"})};
  // The scan fits in the poll's two suspicion timeouts, but the listing after it does not.
  const Duration delay = space.GetView().settings().GetSuspicionTimeout() * 5 / 4;
  const NodeId reader = space.space.hosts().front().id;
  for (const auto& [group, leader] : space.GetView().snapshot().leaders) {
    if (leader != reader) space.space.network().SetLinkDelay(leader, reader, delay);
  }
  EXPECT_TRUE(space.Call(poll)->step);
}

}  // namespace
}  // namespace rostrum
