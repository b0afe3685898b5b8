// One shard answers every step search so late that `keep_last` has retired the other's steps.
#include "simulation/runs/run_fixture.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

class SkewedSearchTest : public testing::Test, protected RunSpace {
 protected:
  void SetUp() override {
    CreateStream({.keep_last = 2});
    PutStep(++step_, 0);
    const auto home_leader = GetView().FindLeader(GetView().map().GetShard("s"));
    const auto late_leader = GetView().FindLeader(GetView().map().GetShard(GetName(1)));
    ASSERT_NE(home_leader, late_leader);
    space.network().SetLinkDelay(home_leader.value(), late_leader.value(), 100ms);
  }

  // The ranks 0 and 1 put one step after another during the call.
  template <typename Request>
  Result<typename Request::Reply> CallBesideProducers(Request request) {
    request.timeout = 3s;
    const Future<Result<typename Request::Reply>> reply(loop);
    TaskGroup tasks;
    tasks.Spawn(ResolveFuture(StartCall(request), reply));
    while (!reply.IsReady()) {
      PutStep(++step_, 0);
      loop.RunFor(10ms);
    }
    return reply.GetValue();
  }

  // No two of these names have the same step.
  void AddLongHistory() {
    for (uint32_t rank = 2; rank < 300; ++rank)
      ASSERT_EQ(Put(rank, -int64_t{rank}, 0), ErrorCode::kOk);
  }

  int64_t step_ = 0;
};

TEST_F(SkewedSearchTest, FindCompleteStepIsUnavailableInsteadOfReportingNoStep) {
  const session::FindCompleteStepRequest request{"s/*", 2};
  EXPECT_EQ(CallBesideProducers(request).code(), ErrorCode::kUnavailable);
  EXPECT_EQ(*Call(request), step_);
}

TEST_F(SkewedSearchTest, FirstRunIsUnavailableInsteadOfRefused) {
  EXPECT_EQ(CallBesideProducers(MakeBeginRun()).code(), ErrorCode::kUnavailable);
  EXPECT_EQ(BeginRun()->value().step, step_);
}

TEST_F(SkewedSearchTest, NameCountThatNoStepCanReachHasNoStep) {
  const auto step = CallBesideProducers(session::FindCompleteStepRequest{"s/*", 3});
  ASSERT_TRUE(step.ok());
  EXPECT_EQ(*step, std::nullopt);
  EXPECT_EQ(CallBesideProducers(MakeBeginRun(3)).code(), ErrorCode::kRetired);
}

TEST_F(SkewedSearchTest, LongHistoryWithoutACompleteStepHasNoStepBesideProducers) {
  AddLongHistory();
  const auto step = CallBesideProducers(session::FindCompleteStepRequest{"s/*", 3});
  ASSERT_TRUE(step.ok()) << step.status().message();
  EXPECT_EQ(*step, std::nullopt);
}

TEST_F(SkewedSearchTest, CompleteStepBesideALongHistoryIsNotMissed) {
  AddLongHistory();
  const auto step = CallBesideProducers(session::FindCompleteStepRequest{"s/*", 2});
  EXPECT_FALSE(step.ok() && !*step);
}

TEST_F(SkewedSearchTest, OldCompleteStepIsNotReturnedInsteadOfANewerOne) {
  for (const uint32_t rank : {2, 3}) ASSERT_EQ(Put(rank, -1, 0), ErrorCode::kOk);
  const auto step = CallBesideProducers(session::FindCompleteStepRequest{"s/*", 2});
  EXPECT_FALSE(step.ok() && *step < 1);
}

TEST_F(SkewedSearchTest, IdleNamesWithoutACommonStepHaveNoStep) {
  for (const int64_t step : {2, 3}) ASSERT_EQ(Put(0, step, 0), ErrorCode::kOk);
  const auto step = Call(session::FindCompleteStepRequest{"s/*", 2});
  ASSERT_TRUE(step.ok());
  EXPECT_EQ(*step, std::nullopt);
  EXPECT_EQ(BeginRun().code(), ErrorCode::kRetired);
}

}  // namespace
}  // namespace rostrum
