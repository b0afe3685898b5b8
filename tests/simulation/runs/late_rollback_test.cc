// The event of a rollback never follows that of a version which the rollback exempts.
#include "simulation/runs/run_fixture.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

constexpr int64_t kStep = 1;

session::RetireAfterStepRequest BeginRollback(RunSpace& space) {
  const session::ReadClocksRequest read{.rollback = {{"s/*", kStep - 1}}};
  return {"s/*", kStep - 1, *space.Call(read)};
}

// Requires that the only version was put after the rollback had begun.
void CheckDataIsLastEvent(RunSubscriber& subscriber) {
  subscriber.PollUntilIdle();
  ASSERT_FALSE(subscriber.events.empty());
  EXPECT_EQ(subscriber.events.back().kind, EventKind::kData);
}

TEST(LateRollbackTest, DelayedRequestIsRefusedAndItsRepeatSucceeds) {
  RunSpace space;
  RunSubscriber subscriber(space, /*complete_steps=*/false);
  const session::RetireAfterStepRequest delayed = BeginRollback(space);
  ASSERT_EQ(space.Put(1, kStep, 0), ErrorCode::kOk);
  subscriber.PollUntilIdle();
  EXPECT_EQ(space.Call(delayed).code(), ErrorCode::kStaleSequence);
  CheckDataIsLastEvent(subscriber);

  EXPECT_TRUE(space.Call(BeginRollback(space)).ok());
  EXPECT_EQ(space.StatStep(1, kStep).code(), ErrorCode::kRetired);
}

session::PutInlineRequest MakePutWithSequence(RunSpace& space) {
  session::PutInlineRequest put = space.MakePut(1, kStep, 0);
  put.header.sequence = 1;
  return put;
}

TEST(LateRollbackTest, PutWithASequenceCommitsAfterTheRollback) {
  RunSpace space;
  const session::RetireAfterStepRequest request = BeginRollback(space);
  const Future<Result<session::PutReply>> reply(space.loop);
  TaskGroup tasks;
  tasks.Spawn(ResolveFuture(space.StartCall(MakePutWithSequence(space)), reply));
  space.loop.RunFor(100ms);
  EXPECT_EQ(space.StatStep(1, kStep).code(), ErrorCode::kNotFound);
  ASSERT_TRUE(space.Call(request).ok());
  space.loop.RunFor(20ms);
  space.RetireStep(1, kStep);
  EXPECT_EQ(space.Call(MakePutWithSequence(space))->refusal.code(), ErrorCode::kAlreadyExists);
}

TEST(LateRollbackTest, PutWithASequenceThatOutlastsTheHoldAbortsTheRequest) {
  RunSpace space;
  session::RetireAfterStepRequest delayed = BeginRollback(space);
  // The caller may have been interrupted before its timeout.
  for (ShardClock& clock : delayed.clocks) clock.remaining_call_time = 30s;
  ASSERT_TRUE(space.Call(MakePutWithSequence(space))->refusal.ok());
  space.RetireStep(1, kStep);
  EXPECT_EQ(space.Call(delayed).code(), ErrorCode::kStaleSequence);
  EXPECT_EQ(space.Call(MakePutWithSequence(space))->refusal.code(), ErrorCode::kAlreadyExists);
  // With the same ids, a caller that still waits keeps its log times.
  EXPECT_TRUE(std::ranges::equal(BeginRollback(space).clocks, delayed.clocks, {},
                                 &ShardClock::hold_id, &ShardClock::hold_id));
}

TEST(LateRollbackTest, PutAfterAConcurrentRollbackAbortsOnlyATimedOutCall) {
  for (const bool has_timed_out : {false, true}) {
    SCOPED_TRACE(has_timed_out);
    RunSpace space;
    const session::RetireAfterStepRequest first = BeginRollback(space);
    // The later log time keeps the second request from being a repeat.
    ASSERT_EQ(space.Put(1, kStep - 1, 0), ErrorCode::kOk);
    session::RetireAfterStepRequest second = BeginRollback(space);
    for (ShardClock& clock : second.clocks) clock.remaining_call_time = has_timed_out ? 10ms : 30s;
    ASSERT_TRUE(space.Call(first).ok());
    space.loop.RunFor(20ms);
    ASSERT_TRUE(space.Call(MakePutWithSequence(space))->refusal.ok());
    EXPECT_EQ(space.Call(second).code(),
              has_timed_out ? ErrorCode::kStaleSequence : ErrorCode::kOk);
    EXPECT_TRUE(space.StatStep(1, kStep).ok());
  }
}

TEST(LateRollbackTest, CrashOfALeaderAtAnyTimeKeepsTheOrder) {
  for (uint32_t seed = 1; seed <= 120; ++seed) {
    SCOPED_TRACE(seed);
    RunSpace space(seed);
    RunSubscriber subscriber(space, /*complete_steps=*/false);
    const session::RetireAfterStepRequest request = BeginRollback(space);
    ASSERT_EQ(space.Put(1, kStep, 0), ErrorCode::kOk);
    const Future<Result<EmptyReply>> reply(space.loop);
    TaskGroup tasks;
    tasks.Spawn(ResolveFuture(space.StartCall(request), reply));
    space.loop.RunFor(seed * 250us);

    const ClusterView& view = space.GetView();
    const auto leader = view.FindLeader(view.map().GetShard(space.GetName(seed % 2)));
    for (SimulatedHost& host : space.space.hosts()) {
      if (host.id != leader || host.id == view.local_node()) continue;
      space.space.CrashNode(host, SimulatedNetwork::FailureMode::kSilent);
    }
    CheckDataIsLastEvent(subscriber);
  }
}

TEST(LateRollbackTest, RollbackBeyondTheLimitOfHoldsKeepsTheOrder) {
  for (const bool is_delayed : {false, true}) {
    RunSpace space;
    RunSubscriber subscriber(space, /*complete_steps=*/false);
    std::vector<Task<Result<std::vector<ShardClock>>>> reads;
    for (int index = 0; index < 1'100; ++index) {
      const RollbackScope scope{fmt::format("other/{}*", index), 0, /*retry_count=*/2};
      reads.push_back(space.StartCall(session::ReadClocksRequest{.rollback = scope}, index % 8));
    }
    space.loop.RunTask(RunAll(space.loop, std::move(reads)));
    const session::RetireAfterStepRequest request = BeginRollback(space);
    ASSERT_EQ(space.Put(1, kStep, 0), ErrorCode::kOk);
    if (is_delayed) subscriber.PollUntilIdle();
    EXPECT_EQ(space.Call(request).code(), is_delayed ? ErrorCode::kStaleSequence : ErrorCode::kOk);
    CheckDataIsLastEvent(subscriber);
  }
}

}  // namespace
}  // namespace rostrum
