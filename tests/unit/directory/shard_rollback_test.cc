// What a rollback undoes for the versions that had already retired.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <map>
#include <random>
#include <set>

#include "support/shard_state_driver.h"

namespace rostrum {
namespace {

using enum ErrorCode;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

class ShardRollbackTest : public testing::Test, protected ShardStateDriver {
 protected:
  ErrorCode PutStep(std::optional<int64_t> step, std::optional<Sequence> sequence = {},
                    const std::string& name = "s/a") {
    CommitRequest request = MakeCommit(name);
    request.metadata = {.step = step, .run = record_.run.id};
    if (sequence) {
      request.sequence = sequence->number;
      request.sequence_source = sequence->source;
    }
    return Apply(request).code();
  }
  void RollBack(int64_t step, const std::string& pattern = "s/*") {
    const Duration call_time = state.time();
    ASSERT_FALSE(Apply(RetireAfterStepRequest{{}, pattern, step, call_time})->has_value());
    AnnounceRollback(step, pattern, call_time);
  }
  void AnnounceRollback(int64_t step, const std::string& pattern, Duration call_time) {
    record_.rollback = {++record_.revision, {pattern}, step, {call_time}};
    ASSERT_TRUE(Apply(ApplyRunRecordCommand{"s", map.epoch, record_}).ok());
  }
  void BeginRun() {
    record_.run = {.id = 1, .revision = ++record_.revision, .name_count = 3};
    ASSERT_TRUE(Apply(ApplyRunRecordCommand{"s", map.epoch, record_}).ok());
  }
  void RetireAllVersions(const std::string& name = "s/a") {
    for (const Version version : ListLiveVersions(name)) RetireVersion(name, version);
  }

  RunRecord record_;
};

TEST_F(ShardRollbackTest, KeepLastIgnoresConsumedVersionsOfRolledBackSteps) {
  constexpr int64_t kLastStep = 400;
  DeclareStream("s", {.until_consumed = {"g"}, .keep_last = 2});
  for (int64_t step = 1; step <= kLastStep; ++step) PutStep(step);
  AckVersions("s/a", "g", 2, kLastStep);
  RollBack(1);
  AckVersions("s/a", "g", 1, 1);
  EXPECT_THAT(ListLiveVersions("s/a"), ElementsAre(1));
  EXPECT_EQ(reader.Read(ListRequest{.pattern = "s/*", .limit = 10}).size(), 1);
}

TEST_F(ShardRollbackTest, ConsumedVersionOfAKeptStepStaysTheLatest) {
  for (const int64_t step : {1, 2, 3}) PutStep(step);
  for (const Version version : {2, 3}) RetireVersion("s/a", version);
  RollBack(2);
  EXPECT_THAT(reader.Read(ListRequest{.pattern = "s/*", .limit = 10}), IsEmpty());
}

TEST_F(ShardRollbackTest, SequencesOfRetiredVersionsCommitAgainOnce) {
  for (const SequenceSource source : {SequenceSource(), SequenceSource{7, 7}}) {
    const std::string name = "s/" + std::to_string(source.id);
    const auto put = [&](int64_t number) {
      return PutStep(100 * number, Sequence(source, number), name);
    };
    for (const int64_t number : {1, 2, 3}) ASSERT_EQ(put(number), kOk);
    RetireAllVersions(name);
    RollBack(100);
    EXPECT_EQ(put(1), kAlreadyExists);
    for (const ErrorCode expected : {kOk, kAlreadyExists}) {
      for (const int64_t number : {2, 3}) EXPECT_EQ(put(number), expected);
    }
  }
}

TEST_F(ShardRollbackTest, EventSequencesOfManyInputsCommitAgain) {
  DeclareStream("s", {.keep_last = 1});
  const auto put_outputs = [&](int64_t step, ErrorCode expected) {
    for (uint64_t id = 1; id <= 2'000; ++id)
      ASSERT_EQ(PutStep(step, Sequence({id, id}, step)), expected);
  };
  for (const int64_t step : {1, 2, 3}) put_outputs(step, kOk);
  RollBack(1);
  put_outputs(1, kAlreadyExists);
  for (const ErrorCode expected : {kOk, kAlreadyExists}) put_outputs(2, expected);
}

TEST_F(ShardRollbackTest, EventSequenceWithAForgottenStepIsStaleIfItsVersionHadRetired) {
  for (const std::string name : {"s/live", "s/retired"}) {
    const auto put = [&](int64_t number) {
      return PutStep(number * number, Sequence({7, 7}, number), name);
    };
    for (int64_t number = 1; number <= 400; ++number) put(number);
    const bool is_retired = name == "s/retired";
    if (is_retired) RetireAllVersions(name);
    RollBack(int64_t{390} * 390);
    EXPECT_EQ(put(10), kAlreadyExists);
    RollBack(100);
    EXPECT_EQ(put(10), is_retired ? kStaleSequence : kAlreadyExists);
    EXPECT_EQ(put(11), is_retired ? kStaleSequence : kOk);
    for (const ErrorCode expected : {kOk, kAlreadyExists}) EXPECT_EQ(put(300), expected);
  }
}

TEST_F(ShardRollbackTest, SequenceOfTheSecondReleaseCommitsAgainIfItIsItsStep) {
  rules = ShardRules::kRelease2;
  for (const int64_t number : {1, 2, 3}) {
    PutStep(100 * number, 100 * number, "s/steps");
    PutStep(100 * number, number, "s/counter");
  }
  RetireAllVersions("s/steps");
  RetireAllVersions("s/counter");
  rules = kCurrentShardRules;
  RollBack(100);
  EXPECT_EQ(PutStep(100, 100, "s/steps"), kAlreadyExists);
  EXPECT_EQ(PutStep(100, {}, "s/steps"), kOk);
  for (const int64_t step : {200, 300}) EXPECT_EQ(PutStep(step, step, "s/steps"), kOk);
  EXPECT_EQ(PutStep(100, 1, "s/counter"), kAlreadyExists);
  for (const int64_t number : {1, 2, 3})
    EXPECT_EQ(PutStep(200, number, "s/counter"), kStaleSequence);
}

TEST_F(ShardRollbackTest, CounterOfTheSecondReleaseCommitsAgainIfTheRollbackRetiresItsVersion) {
  rules = ShardRules::kRelease2;
  for (const int64_t number : {1, 2, 3}) PutStep(100 * number, number);
  rules = kCurrentShardRules;
  RollBack(100);
  EXPECT_EQ(PutStep(100, 1), kAlreadyExists);
  EXPECT_EQ(PutStep(100), kOk);
  for (const int64_t number : {2, 3}) EXPECT_EQ(PutStep(100 * number, number), kOk);
}

// A known limit: the history cannot tell these integers from a counter that is ahead of its steps.
TEST_F(ShardRollbackTest, StepsOfTheSecondReleaseCommitAgainAfterAFirstPutWithoutASequence) {
  rules = ShardRules::kRelease2;
  PutStep(0);
  for (const int64_t step : {100, 200, 300}) PutStep(step, step);
  RetireAllVersions();
  rules = kCurrentShardRules;
  RollBack(100);
  EXPECT_EQ(PutStep(100, 100), kAlreadyExists);
  const ErrorCode code = PutStep(200, 200);
  EXPECT_THAT(code, testing::AnyOf(kOk, kStaleSequence));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(code, kOk), "kOk");
  EXPECT_EQ(PutStep(200, 301), kOk);
}

TEST_F(ShardRollbackTest, UnevenStepsOfTheSecondReleaseCommitAgain) {
  rules = ShardRules::kRelease2;
  for (int64_t index = 1; index <= 400; ++index) PutStep(index * index, index * index);
  RetireAllVersions();
  rules = kCurrentShardRules;
  RollBack(int64_t{390} * 390);
  EXPECT_EQ(PutStep(int64_t{390} * 390, 390 * 390), kAlreadyExists);
  for (int64_t index = 391; index <= 400; ++index)
    EXPECT_EQ(PutStep(index * index, index * index), kOk);
}

// kAlreadyExists would make the caller drop an output that the rollback has undone.
TEST_F(ShardRollbackTest, CounterOfTheSecondReleaseIsNotTakenForItsFirstSteps) {
  rules = ShardRules::kRelease2;
  for (int64_t step = 1; step <= 30; ++step)
    EXPECT_EQ(step % 10 == 1 ? PutStep(step, 1 + step / 10) : PutStep(step), kOk);
  RetireAllVersions();
  rules = kCurrentShardRules;
  RollBack(15);
  EXPECT_EQ(PutStep(11, 2), kAlreadyExists);
  EXPECT_EQ(PutStep(21, 3), kStaleSequence);
}

// The integers count the puts, or are uneven too. Repeats of the surviving ones have random steps.
TEST_F(ShardRollbackTest, SurvivingIntegerIsRefusedWithAnyStepAfterARollbackOfAnyLength) {
  for (uint32_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const std::string name = "s/" + std::to_string(seed);
    const size_t put_count = seed % 8 < 6 ? 2000 : 8000;
    std::vector<std::pair<int64_t, uint64_t>> puts = {{100, 1}};
    while (puts.size() < put_count) {
      puts.emplace_back(puts.back().first + 1 + random() % 9,
                        puts.back().second + 1 + (seed % 2 == 0 ? 0 : random() % 9));
    }
    for (const auto& [step, number] : puts) ASSERT_EQ(PutStep(step, number, name), kOk);
    RetireAllVersions(name);
    const size_t survivor_count = 1 + random() % (put_count / 4);
    RollBack(puts[survivor_count - 1].first, name);
    for (int count = 0; count < 20; ++count) {
      const size_t index = count == 0 ? survivor_count - 1 : random() % survivor_count;
      ASSERT_NE(PutStep(puts[survivor_count + random() % 1000].first, puts[index].second, name),
                kOk);
    }
    for (const auto& [step, number] : std::span(puts).subspan(survivor_count)) {
      const ErrorCode code = PutStep(step, number, name);
      ASSERT_TRUE(code == kOk || (put_count > 2000 && code == kStaleSequence))
          << number << ": " << GetErrorName(code);
    }
  }
}

TEST_F(ShardRollbackTest, RetiredEventSequenceOfTheSecondReleaseIsStale) {
  const auto put = [&](int64_t number) { return PutStep(number, Sequence({7, 7}, number)); };
  rules = ShardRules::kRelease2;
  for (const int64_t number : {1, 2, 3}) put(number);
  RetireVersion("s/a", 2);
  rules = kCurrentShardRules;
  RollBack(1);
  EXPECT_EQ(put(1), kAlreadyExists);
  EXPECT_EQ(put(2), kStaleSequence);
  EXPECT_EQ(put(3), kOk);
}

TEST_F(ShardRollbackTest, SequencesBelowOneWithoutAStepCommitAgainOnce) {
  for (const std::string name : {"s/live", "s/retired"}) {
    const auto put_without_step = [&] {
      CommitRequest request = MakeCommit(name);
      request.sequence = 3'005;
      return Apply(request).code();
    };
    for (int64_t step = 10; step <= 3'000; step += 10) PutStep(step, step, name);
    ASSERT_EQ(put_without_step(), kOk);
    for (int count = 0; count < 2; ++count) {
      if (name == "s/retired") RetireAllVersions(name);
      RollBack(20);
      EXPECT_EQ(PutStep(15, 15, name), kStaleSequence);
      EXPECT_EQ(PutStep(20, 20, name), kAlreadyExists);
      for (const ErrorCode expected : {kOk, kAlreadyExists}) {
        for (int64_t step = 30; step <= 3'000; step += 10)
          ASSERT_EQ(PutStep(step, step, name), expected);
        EXPECT_EQ(put_without_step(), kAlreadyExists);
      }
      EXPECT_EQ(PutStep(35, 35, name), kStaleSequence);
    }
    EXPECT_EQ(PutStep(3'010, 3'010, name), kOk);
    EXPECT_EQ(PutStep(3'001, 3'001, name), kStaleSequence);
  }
}

TEST_F(ShardRollbackTest, SkippedSequenceIsStale) {
  for (const int64_t step : {10, 20}) PutStep(step, step);
  RetireAllVersions();
  RollBack(10);
  EXPECT_EQ(PutStep(30, 30), kOk);
  EXPECT_EQ(PutStep(20, 20), kStaleSequence);
}

TEST_F(ShardRollbackTest, SequencesAfterARollbackCommitOnce) {
  RollBack(0);
  for (const ErrorCode expected : {kOk, kAlreadyExists}) {
    for (uint64_t number = 1; const int64_t step : {1, 3, 5, 4, 2})
      EXPECT_EQ(PutStep(step, number++), expected);
  }
}

TEST_F(ShardRollbackTest, PutThatTheRollbackExemptsKeepsItsSequence) {
  PutStep(10, 1);
  const Duration call_time = state.time();
  PutStep(20, 2);
  AnnounceRollback(10, "s/*", call_time);
  EXPECT_EQ(PutStep(20, 2), kAlreadyExists);
}

TEST_F(ShardRollbackTest, ExemptPutKeepsItsSequenceAfterItRetires) {
  for (const SequenceSource source : {SequenceSource(), SequenceSource{7, 7}}) {
    const std::string name = "s/" + std::to_string(source.id);
    PutStep(20, Sequence(source, 1), name);
    RetireAllVersions(name);
    const Duration call_time = state.time();
    PutStep(30, Sequence(source, 2), name);
    AnnounceRollback(10, name, call_time);
    RetireAllVersions(name);
    EXPECT_EQ(PutStep(30, Sequence(source, 2), name), kAlreadyExists);
    EXPECT_EQ(PutStep(20, Sequence(source, 1), name), kOk);
  }
}

TEST_F(ShardRollbackTest, SparedPutKeepsItsSequenceIfItRetiresInTheNextRun) {
  const Duration call_time = state.time();
  PutStep(10, 1);
  AnnounceRollback(0, "s/*", call_time);
  BeginRun();
  RetireAllVersions();
  EXPECT_EQ(PutStep(20, 1), kInvalidArgument);
  EXPECT_EQ(PutStep(20, 2), kOk);
}

TEST_F(ShardRollbackTest, RollbackBeyondTheSequenceHistoryAcceptsOnlyTheRepeats) {
  for (const std::string name : {"s/live", "s/retired"}) {
    for (int64_t index = 1; index <= 400; ++index) PutStep(index * index, index * index, name);
    if (name == "s/retired") RetireAllVersions(name);
    RollBack(100);
    EXPECT_EQ(PutStep(100, 100, name), kStaleSequence);
    EXPECT_EQ(PutStep(110, 110, name), kOk);
    EXPECT_EQ(PutStep(121, 121, name), kOk);
  }
}

// Each integer is its step. Repeats of the surviving ones have random steps.
TEST_F(ShardRollbackTest, SurvivingStepIsRefusedAsTheSequenceOfAnyStep) {
  for (uint32_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const std::string name = "s/" + std::to_string(seed);
    std::vector<int64_t> steps = {1};
    while (steps.size() < 600) steps.push_back(steps.back() + 1 + static_cast<int>(random() % 9));
    size_t survivor_count = 0;
    for (int round = 0; round < 4; ++round) {
      for (size_t index = survivor_count; index < steps.size(); ++index)
        ASSERT_EQ(PutStep(steps[index], steps[index], name), kOk);
      if (random() % 4 != 0) RetireAllVersions(name);
      survivor_count = 1 + random() % (steps.size() - 1);
      RollBack(steps[survivor_count - 1], name);
      for (int count = 0; count < 20; ++count) {
        const int64_t step = steps[random() % steps.size()];
        ASSERT_NE(PutStep(step, steps[random() % survivor_count], name), kOk);
      }
    }
  }
}

TEST_F(ShardRollbackTest, RetiredVersionLeavesThePendingCountOnce) {
  BeginRun();
  for (const std::string name : {"s/a", "s/b"}) {
    PutStep(20, {}, name);
    RetireAllVersions(name);
  }
  RollBack(10, "s/a");
  RollBack(10, "s/a");
  EXPECT_THAT(state.runs().GetStream("s").pending_steps, ElementsAre(Pair(20, 1)));
  EXPECT_EQ(PutStep(20, {}, "s/a"), kInvalidArgument);
  EXPECT_EQ(PutStep(20, {}, "s/b"), kAlreadyExists);
  EXPECT_EQ(PutStep(30, {}, "s/a"), kOk);
  RollBack(10, "s/a");
  EXPECT_THAT(state.runs().GetStream("s").pending_steps, ElementsAre(Pair(20, 1)));
}

TEST_F(ShardRollbackTest, RollbackOfManyNamesRecountsFromTheLiveVersions) {
  BeginRun();
  for (int index = 0; index < 5'000; ++index) {
    const std::string name = "s/" + std::to_string(index);
    PutStep(20, {}, name);
    RetireVersion(name, 1);
  }
  RollBack(10);
  EXPECT_THAT(state.runs().GetStream("s").pending_steps, IsEmpty());
}

TEST_F(ShardRollbackTest, OldRollbacksAreMergedOnlyWithinTheirPattern) {
  RollBack(1, "s/a");
  for (size_t index = 0; index < 2 * RunTable::kMaxRollbackCount; ++index) RollBack(5, "s/b");
  const std::span<const Rollback> rollbacks = reader.ListRollbacks("s");
  EXPECT_EQ(rollbacks.size(), RunTable::kMaxRollbackCount + 3);
  for (const Rollback& rollback : rollbacks) {
    ASSERT_THAT(rollback.patterns, ElementsAre(rollback.step == 1 ? "s/a" : "s/b"));
  }
}

TEST_F(ShardRollbackTest, PatternBeyondTheLimitIsRefusedInsteadOfMerged) {
  RunHistory history;
  while (history.rollbacks.size() < RunTable::kMaxStoredRollbackCount) {
    ++record_.revision;
    history.rollbacks.push_back({record_.revision, {"s/" + std::to_string(record_.revision)}, 1});
  }
  history.record = record_;
  ASSERT_TRUE(Apply(RestoreRunsRequest{.stream = "s", .history = history}).ok());
  EXPECT_EQ(state.runs().CheckRollbackLimit("s/new").code(), kInvalidArgument);
  for (const std::string pattern : {"s/7", "s/*"}) {
    EXPECT_TRUE(state.runs().CheckRollbackLimit(pattern).ok());
    RollBack(5, pattern);
  }
  EXPECT_THAT(reader.ListRollbacks("s").front().patterns, ElementsAre("s/1"));
}

TEST_F(ShardRollbackTest, StepBeyondTheHistoryStaysPublished) {
  for (int64_t index = 1; index <= 400; ++index) PutStep(index * index);
  EXPECT_EQ(LookUp("s/a", {.step = 2}).code(), kNotFound);
  EXPECT_THAT(state.runs().SelectPublishedSteps(state.catalog().FindName("s/a").value(), {2}),
              IsEmpty());
  RetireAllVersions();
  for (int64_t index = 1; index <= 400; ++index) {
    ASSERT_EQ(LookUp("s/a", {.step = index * index}).code(), kRetired);
  }
  for (const int64_t step : {0, 2, 159'999, 160'001})
    EXPECT_EQ(LookUp("s/a", {.step = step}).code(), kNotFound);
  EXPECT_THAT(state.runs().SelectPublishedSteps(state.catalog().FindName("s/a").value(), {0, 1}),
              ElementsAre(1));
}

TEST_F(ShardRollbackTest, OldStepsThatWerePutOutOfOrderStayExact) {
  const auto get_step = [](int64_t index) { return 2 * (index * index * index % 1'013) - 500; };
  for (int64_t index = 0; index < 1'000; ++index) PutStep(get_step(index));
  RetireAllVersions();
  RollBack(100);
  PutStep(102);
  const NameId name = state.catalog().FindName("s/a").value();
  for (int64_t index = 0; index < 1'000; ++index) {
    const int64_t step = get_step(index);
    ASSERT_EQ(LookUp("s/a", {.step = step}).code(), step == 102 ? kOk : kRetired);
    ASSERT_EQ(LookUp("s/a", {.step = step + 1}).code(), kNotFound);
    ASSERT_EQ(state.runs().SelectPublishedSteps(name, {step, step + 1}).size(), step <= 102);
  }
}

TEST_F(ShardRollbackTest, ForgottenStepIsReportedAsSuch) {
  for (const ShardRules put_rules : {ShardRules::kRelease2, kCurrentShardRules}) {
    rules = put_rules;
    const std::string name = "s/" + std::to_string(ToInteger(rules));
    for (int64_t index = 1; index <= 3'000; ++index) PutStep(index * index, {}, name);
    rules = kCurrentShardRules;
    PutStep(10'000'000, {}, name);
    RetireAllVersions(name);
    EXPECT_EQ(LookUp(name, {.step = 4}).code(), kRetired);
    const NameId id = state.catalog().FindName(name).value();
    std::vector<int64_t> forgotten_steps;
    EXPECT_THAT(state.runs().SelectPublishedSteps(id, {4, 8'999'999, 9'000'000}, &forgotten_steps),
                ElementsAre(4, 9'000'000));
    EXPECT_THAT(forgotten_steps, ElementsAre(4));
    EXPECT_LE(state.catalog().GetName(id).details->old_steps->packed_progressions.size(),
              OldSteps::kMaxByteCount);
  }
}

TEST_F(ShardRollbackTest, SequenceWithoutAStepSurvivesARollbackBeyondTheHistory) {
  for (const int64_t stepless_index : {20, 399, 400}) {
    for (const bool is_retired : {false, true}) {
      const std::string name = fmt::format("s/{}-{}", stepless_index, is_retired);
      SCOPED_TRACE(name);
      const auto put_from = [&](int64_t first_index, ErrorCode expected, ErrorCode stepless) {
        for (int64_t index = first_index; index <= 400; ++index) {
          ASSERT_EQ(PutStep(index * index, index * index, name), expected);
          if (index != stepless_index) continue;
          ASSERT_EQ(PutStep({}, index * index + 1, name), stepless);
        }
      };
      put_from(1, kOk, kOk);
      if (is_retired) RetireAllVersions(name);
      RollBack(100);
      put_from(11, kOk, kAlreadyExists);
      EXPECT_EQ(PutStep(1'000, stepless_index * stepless_index + 1, name), kAlreadyExists);
    }
  }
}

// Each round repeats the puts from a random step, as a restarted stage does.
TEST_F(ShardRollbackTest, RandomRepeatsNeitherCommitTwiceNorPassForCommitted) {
  for (uint32_t seed = 0; seed < 120; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const std::string name = "s/" + std::to_string(seed);
    const bool is_ordered = seed % 5 != 0;
    const uint32_t stepless_period = seed % 3 == 0 ? 3 : 100;
    std::map<uint64_t, std::optional<int64_t>> steps;  // By sequence.
    int64_t last_step = 0;
    for (uint64_t number = 1; steps.size() < 600; number += seed % 2 == 0 ? 1 : 1 + random() % 9) {
      last_step += static_cast<int64_t>(1 + random() % 9);
      steps[number] = !is_ordered && random() % 100 == 0 ? 0 : last_step;
      if (random() % stepless_period == 0) steps[number].reset();
    }
    std::set<uint64_t> committed;
    uint64_t first_number = 0;
    for (int round = 0; round < 4; ++round) {
      for (auto put = steps.lower_bound(first_number); put != steps.end(); ++put) {
        const auto [number, step] = *put;
        const ErrorCode code = PutStep(step, number, name);
        const bool was_committed = committed.contains(number);
        ASSERT_NE(code, was_committed ? kOk : kAlreadyExists) << number << " in round " << round;
        const bool may_be_stale = !is_ordered || stepless_period != 100 || was_committed;
        ASSERT_TRUE(code == kOk || may_be_stale)
            << number << " in round " << round << ": "
            << DecodeResult<CommitReply>(replies.back()).status().message();
        if (code == kOk) committed.insert(number);
      }
      if (random() % 4 != 0) RetireAllVersions(name);
      const auto rollback_step = static_cast<int64_t>(random() % last_step);
      RollBack(rollback_step, name);
      std::erase_if(committed, [&](uint64_t number) { return steps[number] > rollback_step; });
      first_number = random() % 2 == 0 ? 0 : std::ranges::find_if(steps, [&](const auto& put) {
                                               return put.second > rollback_step;
                                             })->first;
    }
  }
}

// "s/a" is restored with the steps 1 to 4, of which the second has retired.
class RepeatedRestoreTest : public ShardRollbackTest {
 protected:
  void SetUp() override {
    ShardStateDriver source;
    for (const int64_t step : {1, 2, 3, 4}) source.PutVersion("s/a", step);
    ASSERT_EQ(source.RetireVersion("s/a", 2), kOk);
    history_ = source.reader.Read(ListNameStatesRequest{.pattern = "s/*", .includes_history = true})
                   .names.at(0)
                   .history;
    PutVersion("s/a", 1);
    ASSERT_TRUE(Apply(RestoreNameRequest{{}, "s/a", 1, 2}).ok());
    for (const int64_t step : {3, 4}) PutVersion("s/a", step);
    RestoreHistory();
    DeclareStream("s", {.keep_last = 4});
  }

  void RestoreHistory() {
    ASSERT_TRUE(Apply(RestoreNameRequest{{}, "s/a", 4, 4, history_, map.epoch}).ok());
  }
  void ExpectRepeatedStepsToRetainTheFirst() {
    for (const int64_t step : {2, 3, 4}) ASSERT_EQ(PutStep(step), kOk);
    EXPECT_THAT(ListLiveVersions("s/a"), ElementsAre(1, 5, 6, 7));
  }

  Bytes history_;
};

TEST_F(RepeatedRestoreTest, KeepsALaterRollback) {
  RollBack(1);
  RestoreHistory();
  ExpectRepeatedStepsToRetainTheFirst();
}

TEST_F(RepeatedRestoreTest, KeepsALaterRetirementOutOfOrder) {
  ASSERT_EQ(RetireVersion("s/a", 3), kOk);
  RestoreHistory();
  RollBack(1);
  ExpectRepeatedStepsToRetainTheFirst();
}

TEST_F(ShardRollbackTest, EachRequestOfARestoreBatchAppliesByItself) {
  PutVersion("s/b");
  const RestoreNameBatchRequest batch{
      .requests = {{{}, "s/a", 0, 5}, {{}, "s/b", 0, 6}, {{}, "s/c", 0, 7}}};
  const std::vector<Status> statuses = *Apply(batch);
  ASSERT_EQ(statuses.size(), 3);
  EXPECT_TRUE(statuses[0].ok() && statuses[2].ok());
  EXPECT_EQ(statuses[1].code(), kAlreadyExists);
  EXPECT_EQ(reader.GetLatestVersion("s/a"), 5);
  EXPECT_EQ(reader.GetLatestVersion("s/b"), 1);
  EXPECT_EQ(reader.GetLatestVersion("s/c"), 7);
}

TEST_F(ShardRollbackTest, ImportKeepsTheStepsThatTheSecondReleaseForgot) {
  rules = ShardRules::kRelease2;
  for (int64_t index = 1; index <= 600; ++index) PutStep(index * index);
  const NameState name =
      reader.Read(ListNameStatesRequest{.pattern = "s/*", .includes_history = true}).names.at(0);
  ShardStateDriver copy;
  ASSERT_TRUE(copy.Apply(RestoreNameRequest{{}, "s/a", 0, 100}).ok());
  for (int64_t index = 101; index <= 600; ++index) copy.PutVersion("s/a", index * index);
  ASSERT_TRUE(copy.Apply(RestoreNameRequest{{}, "s/a", 600, 600, name.history}).ok());
  for (int64_t index = 1; index <= 600; ++index)
    ASSERT_EQ(copy.LookUp("s/a", {.step = index * index}).code(), index <= 100 ? kRetired : kOk);
}

}  // namespace
}  // namespace rostrum
