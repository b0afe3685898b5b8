// Runs with more names than their name_count, and the cost of GetRun.
#include <algorithm>
#include <random>

#include "simulation/runs/run_fixture.h"
#include "support/seeds.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

class NameCountTest : public testing::Test, protected RunSpace {
 protected:
  void SetUp() override {
    CreateStream({.keep_steps = 1});
    ASSERT_EQ(BeginRun(3)->value().id, 1);
  }

  void PutRanks(int64_t step, const std::vector<uint32_t>& ranks) {
    for (const uint32_t rank : ranks) ASSERT_EQ(Put(rank, step, 1), ErrorCode::kOk);
    loop.RunFor(1s);
  }
};

TEST_F(NameCountTest, StepThatLacksALateNameIsKeptButNotResumedFrom) {
  PutRanks(10, {0, 1, 2});
  PutRanks(20, {0, 1, 2});
  PutRanks(10, {3});
  EXPECT_EQ(Put(0, 30, 1), ErrorCode::kInvalidArgument);
  EXPECT_EQ(BeginRun(4).code(), ErrorCode::kRetired);
  EXPECT_TRUE(StatStep(0, 20).ok());
}

TEST_F(NameCountTest, StepIsResumedFromOnceItHasEveryName) {
  PutRanks(10, {0, 1, 2});
  PutRanks(10, {3});
  PutRanks(10, {4});
  const auto run = BeginRun(3)->value();
  EXPECT_EQ(run.step, 10);
  EXPECT_EQ(run.names.size(), 5);
}

TEST_F(NameCountTest, RecurringNamesCountAlthoughNoStepHasTooMany) {
  PutRanks(10, {0, 1, 2});
  PutRanks(20, {0, 1, 3});
  PutRanks(30, {2, 3});
  EXPECT_EQ(Put(0, 30, 1), ErrorCode::kInvalidArgument);
  EXPECT_EQ(BeginRun(4).code(), ErrorCode::kRetired);
}

TEST_F(NameCountTest, NamesThatDifferFromStepToStepAreNoExcess) {
  for (uint32_t step = 1; step <= 5; ++step) PutRanks(step, {3 * step, 3 * step + 1, 3 * step + 2});
  EXPECT_EQ(StatStep(12, 4).code(), ErrorCode::kRetired);
  EXPECT_EQ(BeginRun(3)->value().step, 5);
}

TEST_F(NameCountTest, NewNamesOfARolledBackStepAreNoExcess) {
  PutRanks(10, {0, 1, 2});
  RollBack(5);
  PutRanks(10, {3, 4, 5});
  PutRanks(20, {3, 4, 5});
  EXPECT_EQ(BeginRun(3)->value().step, 20);
}

TEST_F(NameCountTest, RunWithMaxKeptStepDoesNotFollowRolledBackSteps) {
  for (const int64_t step : {1, 2, 3}) PutRanks(step, {0, 1, 2});
  RollBack(2);
  session::BeginRunRequest request = MakeBeginRun(3);
  request.shard_request.max_kept_step = kMaxStep;
  EXPECT_EQ(Call(request)->value().step, 2);
}

// Four ranks pass a barrier after each step, until one is refused or the last one fails.
TEST(ExcessNameTest, TheLastWholeStepSurvivesAnyTiming) {
  ForEachSeed(20, [](uint64_t seed) {
    RunSpace test(seed);
    test.CreateStream({.keep_steps = 1});
    ASSERT_TRUE(test.BeginRun(3).ok());
    std::vector<uint32_t> ranks{0, 1, 2, 3};
    std::mt19937 generator(seed);
    int64_t whole_step = 0;
    for (int64_t step = 1; step <= 3 && whole_step == step - 1; ++step) {
      std::ranges::shuffle(ranks, generator);
      size_t put_count = 0;
      for (const uint32_t rank : ranks) {
        if (step < 3 || rank != 3) put_count += test.Put(rank, step, 1) == ErrorCode::kOk ? 1 : 0;
        test.loop.RunFor(std::chrono::microseconds(generator() % (1 + seed % 4 * 1500)));
      }
      if (put_count == ranks.size()) whole_step = step;
    }
    test.loop.RunFor(1s);
    const auto run = test.BeginRun(4)->value();
    EXPECT_EQ(run.step, whole_step);
    EXPECT_EQ(run.names.size(), 4);
  });
}

TEST_F(NameCountTest, GetRunInvolvesOnlyTheHomeShard) {
  const RaftGroupId home = GetView().map().GetShard("s");
  const NodeId home_leader = GetView().FindLeader(home).value();
  for (const auto& [group, leader] : GetView().snapshot().leaders) {
    if (std::ranges::count(GetView().map().GetPlacement(home).voters, leader) == 0 &&
        leader != space.hosts().front().id)
      space.network().SetLinkDelay(home_leader, leader, 300ms);
  }
  PutRanks(10, {0});
  ASSERT_EQ(Put(1, 10, 1), ErrorCode::kOk);  // Its report locks the stream.
  TaskGroup tasks;
  std::vector<Future<Result<RunState>>> replies;
  for (int count = 0; count < 200; ++count)
    tasks.Spawn(ResolveFuture(StartCall(session::GetRunRequest{"s"}), replies.emplace_back(loop)));
  loop.RunFor(20ms);
  for (const auto& reply : replies) {
    ASSERT_TRUE(reply.IsReady());
    EXPECT_EQ(reply.GetValue()->run.id, 1);
  }
}

TEST_F(NameCountTest, GetRunReturnsOnlyARunInWhichEveryShardTakesPuts) {
  const NodeId home_leader = GetView().FindLeader(GetView().map().GetShard("s")).value();
  const NodeId late_leader = GetView().FindLeader(GetView().map().GetShard(GetName(1))).value();
  space.network().SetLinkDelay(home_leader, late_leader, 100ms);
  TaskGroup tasks;
  tasks.Spawn(
      ResolveFuture(StartCall(MakeBeginRun(3)), Future<Result<std::optional<rostrum::Run>>>(loop)));
  while (Call(session::GetRunRequest{"s"})->run.id == 1) loop.RunFor(1ms);
  EXPECT_EQ(Put(1, 10, 2), ErrorCode::kOk);
}

}  // namespace
}  // namespace rostrum
