// Each test is the counterexample that a model checker found when one rule of docs/runs.md was
// removed. unit/directory/shard_runs_test.cc has those that need only one shard.
#include <gtest/gtest-spi.h>

#include <set>
#include <utility>

#include "directory/state/retention.h"
#include "protocol/version_list_messages.h"
#include "simulation/runs/run_fixture.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::Optional;
using testing::Pair;
using testing::UnorderedElementsAre;

class RunTraceTest : public testing::Test, protected RunSpace {};

auto IsRun(RunId id, std::optional<int64_t> step) {
  return Optional(FieldsAre(id, step, testing::_));
}

std::vector<std::pair<EventKind, std::optional<int64_t>>> TakeEvents(RunSubscriber& subscriber) {
  subscriber.PollUntilIdle();
  std::vector<std::pair<EventKind, std::optional<int64_t>>> events;
  for (const auto& event : std::exchange(subscriber.events, {})) {
    events.emplace_back(event.kind, event.step);
  }
  return events;
}

TEST_F(RunTraceTest, OnlyTheSameTokenGetsTheSameRun) {
  const session::BeginRunRequest first = MakeBeginRun();
  const session::BeginRunRequest second = MakeBeginRun();
  EXPECT_THAT(*Call(first), IsRun(1, std::nullopt));
  ASSERT_EQ(Put(0, 1, 1), ErrorCode::kOk);
  EXPECT_FALSE(Call(second)->has_value());
  EXPECT_THAT(*Call(first), IsRun(1, std::nullopt));
  EXPECT_TRUE(StatStep(0, 1).ok());

  EXPECT_THAT(*BeginRun(), IsRun(2, std::nullopt));
  EXPECT_EQ(Call(first).code(), ErrorCode::kFenced);
  EXPECT_EQ(Put(1, 1, 2), ErrorCode::kOk);
}

TEST_F(RunTraceTest, StepThatWasNeverReadableStillPreventsAFirstStart) {
  ASSERT_TRUE(BeginRun().ok());
  ASSERT_EQ(Put(0, 1, 1), ErrorCode::kOk);
  RetireStep(0, 1);
  ASSERT_EQ(Put(1, 1, 1), ErrorCode::kOk);
  EXPECT_EQ(BeginRun().code(), ErrorCode::kRetired);
  EXPECT_TRUE(StatStep(1, 1).ok());
  EXPECT_EQ(Put(1, 2, 1), ErrorCode::kFenced);
}

TEST_F(RunTraceTest, CopyOfARefusedRequestBeginsNoRun) {
  ASSERT_EQ(Put(0, 1, 0), ErrorCode::kOk);
  const session::BeginRunRequest request = MakeBeginRun();
  ASSERT_EQ(Call(request).code(), ErrorCode::kRetired);
  ASSERT_EQ(Put(1, 1, 0), ErrorCode::kOk);
  EXPECT_FALSE(Call(request)->has_value());
  EXPECT_EQ(Put(1, 2, 0), ErrorCode::kOk);
}

TEST_F(RunTraceTest, RefusedFirstRunFencesNoPut) {
  int64_t step = 1;
  ASSERT_EQ(Put(0, step, 0), ErrorCode::kOk);
  const Future<Result<std::optional<rostrum::Run>>> run(loop);
  TaskGroup tasks;
  tasks.Spawn(ResolveFuture(StartCall(MakeBeginRun()), run));
  while (!run.IsReady()) ASSERT_EQ(Put(0, ++step, 0), ErrorCode::kOk);
  EXPECT_EQ(run.GetValue().code(), ErrorCode::kRetired);
}

TEST_F(RunTraceTest, RetiredStepsOfRunZeroPreventAFirstStartUntilARollback) {
  PutStep(1, 0);
  for (const uint32_t rank : {0, 1}) RetireStep(rank, 1);
  EXPECT_EQ(BeginRun().code(), ErrorCode::kRetired);
  RollBack(0);
  EXPECT_THAT(*BeginRun(), IsRun(1, std::nullopt));
}

TEST_F(RunTraceTest, FirstRunIsRefusedWhileAForgottenStepIsLive) {
  ASSERT_EQ(Put(0, 2, 0), ErrorCode::kOk);
  for (int64_t index = 0; index < 1'000; ++index) {
    const int64_t step = index * index << 40;
    ASSERT_EQ(Put(1, step, 0), ErrorCode::kOk);
    RetireStep(1, step);
  }
  PutStep(kMaxStep - 1, 0);
  EXPECT_EQ(BeginRun().code(), ErrorCode::kRetired);
  EXPECT_EQ(Put(2, kMaxStep - 1, 0), ErrorCode::kOk);
  RetireStep(0, 2);
  EXPECT_THAT(*BeginRun(), IsRun(1, kMaxStep - 1));
}

TEST_F(RunTraceTest, RollbackIntoRunZeroIsNoFirstStart) {
  for (const int64_t step : {1, 2}) PutStep(step, 0);
  EXPECT_THAT(*BeginRun(), IsRun(1, 2));
  RetireStep(0, 1);
  RollBack(1);
  EXPECT_EQ(BeginRun().code(), ErrorCode::kRetired);
  RollBack(0);
  EXPECT_THAT(*BeginRun(), IsRun(2, std::nullopt));
}

TEST_F(RunTraceTest, CountsOfAnEarlierRunCompleteNoStep) {
  ASSERT_TRUE(BeginRun().ok());
  ASSERT_EQ(Put(0, 1, 1), ErrorCode::kOk);
  RetireStep(0, 1);  // The rollback does not visit it.
  ASSERT_TRUE(BeginRun().ok());
  ASSERT_EQ(Put(1, 1, 2), ErrorCode::kOk);
  loop.RunFor(1s);
  EXPECT_THAT(*BeginRun(), IsRun(3, std::nullopt));
}

TEST_F(RunTraceTest, LostStepRetiresNoOlderStepUntilItsHolderReturns) {
  CreateStream({.tolerated_failures = 0, .keep_steps = 1});
  ASSERT_TRUE(BeginRun().ok());
  PutStep(1, 1);
  ASSERT_EQ(Put(0, 2, 1, /*host_index=*/7), ErrorCode::kOk);
  space.network().IsolateNode(space.hosts()[7].id);
  loop.RunFor(30s);
  ASSERT_EQ(StatStep(0, 2).code(), ErrorCode::kLost);
  ASSERT_EQ(Put(1, 2, 1), ErrorCode::kOk);
  loop.RunFor(10s);
  EXPECT_TRUE(StatStep(1, 1).ok());
  space.network().HealPartitions();
  loop.RunFor(60s);
  EXPECT_EQ(StatStep(1, 1).code(), ErrorCode::kRetired);
}

TEST_F(RunTraceTest, BeginRunWaitsForAnUndecidedStep) {
  CreateStream({.tolerated_failures = 0});
  ASSERT_TRUE(BeginRun().ok());
  PutStep(1, 1);
  ASSERT_EQ(Put(0, 2, 1, /*host_index=*/7), ErrorCode::kOk);
  ASSERT_EQ(Put(1, 2, 1), ErrorCode::kOk);
  space.network().PauseNode(space.hosts()[7].id);
  loop.RunFor(2s);
  session::BeginRunRequest request = MakeBeginRun();
  request.timeout = 1s;
  EXPECT_EQ(Call(request).code(), ErrorCode::kUnavailable);
  space.network().ResumeNode(space.hosts()[7].id);
  EXPECT_THAT(*BeginRun(), IsRun(2, 2));
}

TEST_F(RunTraceTest, BeginRunWaitsForAHolderThatHasReturnedButNotRejoined) {
  CreateStream({.tolerated_failures = 0});
  ASSERT_TRUE(BeginRun().ok());
  PutStep(1, 1);
  ASSERT_EQ(Put(0, 2, 1, /*host_index=*/7), ErrorCode::kOk);
  ASSERT_EQ(Put(1, 2, 1), ErrorCode::kOk);
  space.network().IsolateNode(space.hosts()[7].id);
  loop.RunFor(30s);
  ASSERT_EQ(StatStep(0, 2).code(), ErrorCode::kLost);
  space.network().HealPartitions();
  EXPECT_THAT(*BeginRun(), IsRun(2, 2));
}

TEST_F(RunTraceTest, RetirementOfLostVersionsSparesThoseOfAReturningHolder) {
  CreateStream({.tolerated_failures = 0});
  for (const uint32_t rank : {0, 1}) {
    const size_t host_index = 3 + 4 * rank;
    ASSERT_EQ(Put(rank, 1, 0, host_index), ErrorCode::kOk);
  }
  space.CrashNode(space.hosts()[3]);
  space.network().IsolateNode(space.hosts()[7].id);
  loop.RunFor(30s);
  ASSERT_EQ(StatStep(1, 1).code(), ErrorCode::kLost);
  space.network().HealPartitions();
  for (const uint32_t rank : {1, 0}) {
    const session::RetireLostVersionsRequest request{
        {GetView().map().GetShard(GetName(rank)), "s/*", {}, Duration::max()}};
    EXPECT_EQ(Call(request)->retired_count, 1 - rank);
  }
  loop.RunFor(30s);
  EXPECT_EQ(StatStep(0, 1).code(), ErrorCode::kRetired);
  EXPECT_TRUE(StatStep(1, 1).ok());
}

TEST_F(RunTraceTest, KeepStepsRetiresSupersededAndLateVersions) {
  CreateStream({.keep_steps = 1});
  for (const int64_t step : {1, 1}) PutStep(step, 0);
  ASSERT_TRUE(BeginRun().ok());
  for (const int64_t step : {2, 3}) PutStep(step, 1);
  loop.RunFor(1s);
  EXPECT_EQ(Call(session::StatRequest{GetName(0), {.version = 1}}).code(), ErrorCode::kRetired);
  ASSERT_EQ(Put(2, 2, 1), ErrorCode::kOk);
  EXPECT_EQ(StatStep(2, 2).code(), ErrorCode::kRetired);
}

TEST_F(RunTraceTest, LateAcknowledgementDoesNotRetireTheResumeStep) {
  CreateStream({.until_consumed = {"g"}, .keep_steps = 1});
  ASSERT_TRUE(BeginRun().ok());
  PutStep(1, 1);
  PutStep(2, 1);
  loop.RunFor(1s);
  RetireStep(0, 2);
  EXPECT_THAT(*BeginRun(), IsRun(2, 1));
  ASSERT_TRUE(Call(session::AckRequest{GetName(1), "g", 1, 1, GetView().map().epoch}).ok());
  loop.RunFor(1s);
  EXPECT_TRUE(StatStep(1, 1).ok());
  PutStep(2, 2);
  loop.RunFor(1s);
  EXPECT_EQ(StatStep(1, 1).code(), ErrorCode::kRetired);
  EXPECT_TRUE(StatStep(0, 1).ok());
}

TEST_F(RunTraceTest, PutThatRacesTheFenceIsEitherRefusedOrResumedFrom) {
  std::set<ErrorCode> outcomes;
  rostrum::Run run = **BeginRun();
  for (Duration delay = 0ms; delay < 20ms; delay += 250us) {
    RunSubscriber subscriber(*this, /*complete_steps=*/true);
    TakeEvents(subscriber);
    const int64_t step = run.step.value_or(0) + 1;
    ASSERT_EQ(Put(0, step, run.id), ErrorCode::kOk);
    const session::BeginRunRequest request = MakeBeginRun();
    const Future<Result<session::PutReply>> put(loop);
    const Future<Result<std::optional<rostrum::Run>>> next_run(loop);
    TaskGroup tasks;
    loop.StartTimer(loop.MakeDeadline(delay), [&] {
      tasks.Spawn(ResolveFuture(StartCall(MakePut(1, step, run.id), 1), put));
    });
    loop.RunFor(10ms);
    tasks.Spawn(ResolveFuture(StartCall(request), next_run));
    loop.RunFor(1s);

    run = **next_run.GetValue();
    const Status& refusal = put.GetValue()->refusal;
    outcomes.insert(refusal.code());
    EXPECT_EQ(run.step == step, refusal.ok());
    const auto data_event = std::pair(EventKind::kData, std::optional(step));
    EXPECT_EQ(std::ranges::count(TakeEvents(subscriber), data_event), refusal.ok() ? 2 : 0);
  }
  EXPECT_THAT(outcomes, ElementsAre(ErrorCode::kOk, ErrorCode::kFenced));
}

// A known limit: a version of the step can become unreadable after the delivery.
TEST_F(RunTraceTest, DeliveredStepIsNotRolledBack) {
  ASSERT_TRUE(BeginRun().ok());
  RunSubscriber subscriber(*this, /*complete_steps=*/true);
  for (const int64_t step : {1, 2}) PutStep(step, 1);
  subscriber.PollUntilIdle();
  ASSERT_EQ(subscriber.events.size(), 4);
  RetireStep(0, 2);
  ASSERT_TRUE(BeginRun().ok());
  subscriber.PollUntilIdle();
  ASSERT_EQ(subscriber.events.back().kind, EventKind::kRollback);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(subscriber.events.back().step, 2), "step");
}

TEST_F(RunTraceTest, IncompleteStepDoesNotBlockItsName) {
  ASSERT_TRUE(BeginRun().ok());
  RunSubscriber subscriber(*this, /*complete_steps=*/true);
  ASSERT_EQ(Put(0, 1, 1), ErrorCode::kOk);
  PutStep(2, 1);
  EXPECT_THAT(TakeEvents(subscriber),
              UnorderedElementsAre(Pair(EventKind::kIncomplete, 1), Pair(EventKind::kData, 2),
                                   Pair(EventKind::kData, 2)));
}

TEST_F(RunTraceTest, StepCompletesBeyondAPageOfIncompleteSteps) {
  constexpr int64_t kLastStep = 2 * SyncRunRecordReply::kMaxStepCount + 10;
  CreateStream({.keep_steps = 1});
  ASSERT_TRUE(BeginRun().ok());
  for (int64_t step = 1; step <= kLastStep; ++step) ASSERT_EQ(Put(0, step, 1), ErrorCode::kOk);
  ASSERT_EQ(Put(1, 5, 1), ErrorCode::kOk);
  EXPECT_EQ(*Call(session::FindCompleteStepRequest{"s/*", 2}), 5);
  ASSERT_EQ(Put(1, kLastStep, 1), ErrorCode::kOk);
  loop.RunFor(1s);
  EXPECT_EQ(StatStep(0, 6).code(), ErrorCode::kRetired);
  EXPECT_EQ(StatStep(0, kLastStep - 1).code(), ErrorCode::kRetired);
}

TEST_F(RunTraceTest, EachRollbackArrivesOnceWithoutAnyVersion) {
  RunSubscriber subscriber(*this, /*complete_steps=*/false);
  const session::RetireAfterStepRequest delayed{"s/*", 7, *Call(session::ReadClocksRequest())};
  const session::RetireAfterStepRequest repeated{"s/*", 7, *Call(session::ReadClocksRequest())};
  for (const auto& request : {repeated, repeated, delayed}) ASSERT_TRUE(Call(request).ok());
  ASSERT_TRUE(
      Call(session::RetireAfterStepRequest{"s/*", 9, *Call(session::ReadClocksRequest())}).ok());
  subscriber.SubscribeOn(1);
  EXPECT_THAT(TakeEvents(subscriber),
              ElementsAre(Pair(EventKind::kRollback, 7), Pair(EventKind::kRollback, 9)));
  subscriber.SubscribeOn(2);
  EXPECT_THAT(TakeEvents(subscriber), ElementsAre());
}

TEST_F(RunTraceTest, BeginRunReturnsAfterTheSlowestShardsRollback) {
  ASSERT_TRUE(BeginRun(4).ok());
  // Rank 1's shard needs several log entries for the rollback, and the others need one.
  for (size_t step = 1; step <= 4 * Retention::kMaxRetirementCount; ++step) {
    ASSERT_EQ(Put(1, step, 1), ErrorCode::kOk);
  }
  RunSubscriber subscriber(*this, /*complete_steps=*/false);
  const Future<Result<std::optional<rostrum::Run>>> run(loop);
  TaskGroup tasks;
  tasks.Spawn(ResolveFuture(StartCall(MakeBeginRun()), run));
  while (!run.IsReady()) subscriber.PollOnce(1ms);
  EXPECT_EQ(StatStep(1, 1).code(), ErrorCode::kRetired);
  subscriber.PollUntilIdle();
  const auto kind = &session::EventReply::kind;
  const auto rollback = std::ranges::find(subscriber.events, EventKind::kRollback, kind);
  ASSERT_NE(rollback, subscriber.events.end());
  EXPECT_EQ(std::ranges::count(rollback, subscriber.events.end(), EventKind::kData, kind), 0);
}

TEST_F(RunTraceTest, QueuedEventsAreFetchedAgainAfterARollback) {
  ASSERT_TRUE(BeginRun().ok());
  RunSubscriber subscriber(*this, /*complete_steps=*/false);
  ASSERT_EQ(Put(1, 1, 1), ErrorCode::kOk);
  loop.RunFor(1s);
  ASSERT_TRUE(BeginRun().ok());
  ASSERT_EQ(Put(1, 1, 2), ErrorCode::kOk);
  EXPECT_THAT(TakeEvents(subscriber),
              ElementsAre(Pair(EventKind::kRollback, std::nullopt),
                          Pair(EventKind::kRetired, std::nullopt), Pair(EventKind::kData, 1)));
}

}  // namespace
}  // namespace rostrum
