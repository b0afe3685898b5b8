#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "directory/steps/step_reader.h"
#include "support/shard_state_driver.h"

namespace rostrum {
namespace {

using testing::ElementsAre;
using testing::Key;
using testing::Pair;

class ShardRunsTest : public testing::Test, protected ShardStateDriver {
 protected:
  ErrorCode ApplyRecord(const RunRecord& record) {
    return Apply(ApplyRunRecordCommand{"s", map.epoch, record}).code();
  }
  ErrorCode PutInRun(const std::string& name, int64_t step, RunId run) {
    CommitRequest request = MakeCommit(name);
    request.metadata = {.step = step, .run = run};
    return Apply(request).code();
  }
  void RestoreSnapshot(ShardState& restored) {
    ShardSnapshotSource source(state);
    while (const std::optional<Bytes> part = source.ReadNextPart()) {
      ASSERT_TRUE(ShardRestorer::RestorePart(*part, restored).ok());
    }
    EXPECT_EQ(restored.GetMemoryBytes(), state.GetMemoryBytes());
  }

  const RunDefinition first_run_{.id = 1, .revision = 1, .name_count = 2};
};

TEST_F(ShardRunsTest, DelayedRecordRestoresNeitherARunNorAFloor) {
  DeclareStream("s", {.until_consumed = {"g"}, .keep_steps = 1});
  ApplyRecord({.revision = 1, .run = first_run_});
  PutInRun("s/a", 1, 1);
  const RunRecord delayed{.revision = 2, .run = first_run_, .floor = {2, 1}};
  ApplyRecord(delayed);
  ApplyRecord({.revision = 3, .run = first_run_, .is_fenced = true});
  ApplyRecord(delayed);
  AckVersions("s/a", "g", 1, 1);
  EXPECT_THAT(ListLiveVersions("s/a"), ElementsAre(1));
  EXPECT_EQ(PutInRun("s/a", 2, 1), ErrorCode::kFenced);
}

TEST_F(ShardRunsTest, FloorDoesNotApplyToALargerKeepSteps) {
  DeclareStream("s", {.until_consumed = {"g"}, .keep_steps = 2});
  ApplyRecord({.revision = 1, .run = first_run_, .floor = {2, 1}});
  PutInRun("s/a", 1, 1);
  AckVersions("s/a", "g", 1, 1);
  EXPECT_THAT(ListLiveVersions("s/a"), ElementsAre(1));
}

TEST_F(ShardRunsTest, RecordOfADeletedStreamIsRefused) {
  const ApplyRunRecordCommand delayed{"s", map.epoch, {.revision = 1, .run = first_run_}};
  ASSERT_TRUE(Apply(delayed).ok());
  DeleteStream("s");
  EXPECT_EQ(Apply(delayed).code(), ErrorCode::kUnavailable);
  EXPECT_EQ(PutInRun("s/a", 1, 0), ErrorCode::kOk);
}

TEST_F(ShardRunsTest, SnapshotKeepsRunsCountsAndLastSteps) {
  ApplyRecord({.revision = 1, .run = first_run_});
  PutInRun("s/a", 1, 1);
  PutInRun("s/b", 1, 1);
  RetireVersion("s/a", 1);
  ShardState restored;
  RestoreSnapshot(restored);
  EXPECT_THAT(restored.runs().GetStream("s").pending_steps, ElementsAre(Pair(1, 2)));
  EXPECT_EQ(restored.catalog().steps().GetSteps("s").at(1).size(), 1);
  EXPECT_EQ(ShardReader(restored).Read(LookupRequest{.name = "s/b"})->metadata.run, 1);
  EXPECT_EQ(PutInRun("s/a", 1, 1), ErrorCode::kAlreadyExists);
  EXPECT_EQ(restored.ApplyEntry(log.back()), replies.back());
}

TEST_F(ShardRunsTest, SnapshotKeepsTheLastRunOfADeletedStream) {
  ApplyRecord({.revision = 1, .run = first_run_});
  DeleteStream("s");
  ShardState restored;
  RestoreSnapshot(restored);
  EXPECT_EQ(restored.runs().GetLastDeletedRun("s"), 1);
}

TEST_F(ShardRunsTest, StepsThatNeverCompleteTakeABoundedShareOfTheBudget) {
  memory_budget_bytes = kMiB;
  DeclareStream("s", {.keep_last = 1});
  ApplyRecord({.revision = 1, .run = first_run_});
  const uint64_t initial_bytes = state.GetMemoryBytes();
  for (int64_t step = 1; step <= 1025; ++step) ASSERT_EQ(PutInRun("s/a", step, 1), ErrorCode::kOk);
  EXPECT_GE(state.GetMemoryBytes(), initial_bytes + kMiB / 16);
  EXPECT_EQ(PutInRun("s/a", 1026, 1), ErrorCode::kBackpressure);
  EXPECT_EQ(PutInRun("other/a", 1, 0), ErrorCode::kOk);

  EXPECT_EQ(PutInRun("s/b", 1025, 1), ErrorCode::kOk);
  RunRecord record{
      .revision = 2, .run = first_run_, .newest_complete_step = 1025, .completed_steps = {1025}};
  ApplyRecord(record);
  record.revision = 3;
  record.recounted_step = 1024;
  ApplyRecord(record);
  EXPECT_LT(state.GetMemoryBytes(), initial_bytes + 4 * kKiB);
  EXPECT_EQ(PutInRun("s/a", 1026, 1), ErrorCode::kOk);
}

TEST_F(ShardRunsTest, PageOfStepsIsBoundedInAShardWithFewOfTheirVersions) {
  ApplyRecord({.revision = 1, .run = first_run_});
  PutInRun("s/a", 50, 1);
  ApplyRecord({.revision = 2,
               .run = first_run_,
               .newest_complete_step = 50,
               .completed_steps = {10, 20, 30, 40, 50}});
  const ReadStepsReply first_page = ReadSteps(state, {.stream = "s", .max_step_count = 3});
  EXPECT_THAT(first_page.steps, ElementsAre(Key(10), Key(20), Key(30)));
  EXPECT_EQ(first_page.last_step, 30);

  const ReadStepsReply last_page =
      ReadSteps(state, {.stream = "s", .min_step = 31, .max_step_count = 2});
  EXPECT_THAT(last_page.steps, ElementsAre(Key(40), Key(50)));
  EXPECT_EQ(last_page.steps.at(50).version_count, 1);
  EXPECT_EQ(last_page.last_step, std::nullopt);
}

TEST_F(ShardRunsTest, OneRetainedIncompleteStepDoesNotKeepTheRetiredOnes) {
  rules = ShardRules::kRelease4;  // Later rules refuse these puts.
  DeclareStream("s", {.keep_last = 1});
  ApplyRecord(
      {.revision = 1, .run = first_run_, .newest_complete_step = 100, .completed_steps = {100}});
  PutInRun("s/a", 1, 1);
  for (int64_t step = 2; step < 100; ++step) PutInRun("s/b", step, 1);
  EXPECT_LE(state.runs().GetStream("s").incomplete_steps.size(), 6);
  EXPECT_EQ(state.runs().GetCompleteness("s", 1), StepCompleteness::kIncomplete);
  EXPECT_EQ(state.runs().GetCompleteness("s", 99), StepCompleteness::kIncomplete);
}

TEST_F(ShardRunsTest, NextRecordDropsTheRetiredStepsBehindARetainedIncompleteOne) {
  ApplyRecord({.revision = 1, .run = first_run_});
  PutInRun("s/a", 1, 1);
  for (int64_t step = 2; step < 100; ++step) PutInRun("s/b", step, 1);
  RunRecord record{.revision = 2,
                   .run = first_run_,
                   .newest_complete_step = 100,
                   .completed_steps = {100},
                   .recounted_step = 99};
  ApplyRecord(record);
  EXPECT_EQ(state.runs().GetStream("s").incomplete_steps.size(), 99);
  for (Version version = 1; version < 98; ++version) RetireVersion("s/b", version);
  record.revision = 3;
  ApplyRecord(record);
  EXPECT_THAT(state.runs().GetStream("s").incomplete_steps, ElementsAre(1, 99));
}

TEST_F(ShardRunsTest, PassedStepRefusesPutsAndStaysPendingUntilItsRecount) {
  ApplyRecord({.revision = 1, .run = first_run_});
  for (const int64_t step : {1, 2, 4}) PutInRun("s/" + std::to_string(step), step, 1);
  RunRecord record{
      .revision = 2, .run = first_run_, .newest_complete_step = 4, .completed_steps = {4}};
  ApplyRecord(record);
  for (const int64_t step : {1, 3})
    EXPECT_EQ(PutInRun("s/late", step, 1), ErrorCode::kInvalidArgument);
  EXPECT_EQ(state.runs().GetCompleteness("s", 1), StepCompleteness::kPending);
  EXPECT_EQ(state.runs().GetCompleteness("s", 4), StepCompleteness::kComplete);
  ShardState restored;
  RestoreSnapshot(restored);
  EXPECT_THAT(restored.runs().GetStream("s").pending_steps, ElementsAre(Pair(1, 1), Pair(2, 1)));

  record.revision = 3;
  record.completed_steps = {1};
  record.recounted_step = 2;
  ApplyRecord(record);
  EXPECT_EQ(state.runs().GetCompleteness("s", 1), StepCompleteness::kComplete);
  EXPECT_EQ(state.runs().GetCompleteness("s", 2), StepCompleteness::kIncomplete);
  EXPECT_THAT(state.runs().GetStream("s").complete_steps, ElementsAre(1, 4));
}

TEST_F(ShardRunsTest, ImportedRecordIsNotFinalForAClosureWithTheSameEpoch) {
  const Epoch closure_epoch = GetSuccessor(map.epoch);
  RunHistory history;
  history.record = {
      .revision = 1, .run = first_run_, .is_final = true, .closure_epoch = closure_epoch};
  ASSERT_TRUE(Apply(RestoreRunsRequest{.stream = "s", .history = history}).ok());
  for (const std::string name : {"s/a", "s/b"}) ASSERT_EQ(PutInRun(name, 1, 1), ErrorCode::kOk);
  map.streams["s"] = {.state = StreamState::kClosed, .closure_epoch = closure_epoch};
  PublishMap();
  EXPECT_EQ(state.runs().GetCompleteness("s", 1), StepCompleteness::kPending);
}

TEST_F(ShardRunsTest, PutThatIsTooLateToJudgeIsRefused) {
  RunRecord record{.revision = 1, .run = first_run_, .newest_complete_step = 1025};
  for (int64_t step = 1; step <= 1025; ++step) record.completed_steps.push_back(step);
  ApplyRecord(record);
  EXPECT_EQ(PutInRun("s/c", 1, 1), ErrorCode::kInvalidArgument);
  EXPECT_EQ(PutInRun("s/c", 2, 1), ErrorCode::kOk);
  EXPECT_EQ(state.runs().GetCompleteness("s", 2), StepCompleteness::kComplete);
}

TEST_F(ShardRunsTest, RepeatedFenceRevokesTheIncompleteStepsOfAnInterruptedFirstRun) {
  PutVersion("s/a", 1);
  PutVersion("s/a", 2);
  ApplyRecord({.revision = 1, .is_fenced = true, .incomplete_steps = {2, 1}});
  ApplyRecord({.revision = 2, .is_fenced = true});
  ApplyRecord({.revision = 3, .is_fenced = true, .incomplete_steps = {1}});
  EXPECT_THAT(state.runs().GetStream("s").incomplete_steps, ElementsAre(1));
}

TEST_F(ShardRunsTest, NameThatRepeatsItsStepBetweenSlicesCountsOnce) {
  constexpr uint64_t kNameCount = StepCounter::kSliceSize + 10;
  const auto put_step = [this](int64_t step) {
    for (uint64_t index = 0; index < kNameCount; ++index)
      PutVersion("s/a" + std::to_string(index), step);
  };
  put_step(1);
  put_step(2);
  StepCounter counter(state, {.patterns = {"s/*"}, .limit = 8, .assessed_step_count = 2});
  ASSERT_TRUE(counter.CountNextSlice());
  do {
    PutVersion("s/a0", 2);
    PutVersion("s/a0", 1);
  } while (counter.CountNextSlice());
  const StepCount readable{.readable_count = kNameCount};
  EXPECT_THAT(counter.counts(), ElementsAre(Pair(2, readable), Pair(1, readable)));
}

// A known issue: a slice that ended within a step could count a name twice.
TEST_F(ShardRunsTest, OnlyStepOfAStreamIsAssessedInSlices) {
  for (uint64_t index = 0; index < 2 * StepCounter::kSliceSize; ++index)
    PutVersion("s/a" + std::to_string(index), 1);
  StepCounter counter(state, {.patterns = {"s/*"}, .limit = 8, .assessed_step_count = 1});
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(counter.CountNextSlice()), "CountNextSlice");
}

TEST_F(ShardRunsTest, LargeStepIsAssessedInSlicesAndLowerStepsAreOnlyCounted) {
  constexpr uint64_t kNameCount = StepCounter::kSliceSize + 10;
  for (const int64_t step : {1, 2}) {
    for (uint64_t index = 0; index < kNameCount; ++index) {
      PutVersion("s/a" + std::to_string(index), step);
    }
  }
  CountStepsRequest request{.patterns = {"s/*"}, .limit = 8, .assessed_step_count = 1};
  const StepCount readable{.readable_count = kNameCount};
  EXPECT_TRUE(StepCounter(state, request).CountNextSlice());
  EXPECT_THAT(CountSteps(request),
              ElementsAre(Pair(2, readable), Pair(1, StepCount{.unassessed_count = kNameCount})));
  request.patterns = {"s/a*"};
  EXPECT_TRUE(StepCounter(state, request).CountNextSlice());
  EXPECT_THAT(CountSteps(request), ElementsAre(Pair(2, readable), Pair(1, readable)));

  DeleteStream("s");
  PutVersion("s/a0", 1);
  request.patterns = {"s/*"};
  EXPECT_THAT(CountSteps(request), ElementsAre(Pair(1, StepCount{.readable_count = 1})));
  FinishSweep();
  EXPECT_THAT(CountSteps(request), ElementsAre(Pair(1, StepCount{.readable_count = 1})));
}

}  // namespace
}  // namespace rostrum
