// The verdict on the steps of a closed stream holds on every shard, also after a reopening.
#include "protocol/step_session_messages.h"
#include "protocol/stream_messages.h"
#include "simulation/runs/run_fixture.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

TEST(ClosureTest, LinkCutAtAnyTimeLetsNoIncompleteStepComplete) {
  int event_count = 0;
  for (uint32_t seed = 1; seed <= 100; ++seed) {
    SCOPED_TRACE(seed);
    RunSpace space(seed);
    space.CreateStream({});
    ASSERT_TRUE(space.BeginRun().ok());
    RunSubscriber subscriber(space, /*complete_steps=*/true);
    ASSERT_EQ(space.Put(0, 1, 1), ErrorCode::kOk);
    subscriber.PollOnce(1s);

    const session::ChangeStreamRequest closure{
        {ClientId{1'000}, 1}, "s", session::StreamClosure(), {}, /*known_change_count=*/1};
    const Future<Result<session::ChangeStreamReply>> reply(space.loop);
    TaskGroup tasks;
    tasks.Spawn(ResolveFuture(space.StartCall(closure), reply));
    space.loop.RunFor(seed * 150us);
    const auto find_leader = [&](uint32_t rank) {
      return space.GetView()
          .FindLeader(space.GetView().map().GetShard(space.GetName(rank)))
          .value();
    };
    space.space.network().PartitionNodes({find_leader(0)}, {find_leader(1)});
    const bool has_event = subscriber.PollOnce(100ms);
    const session::ChangeStreamRequest reopening{
        {ClientId{1'000}, 2}, "s", session::StreamReopening(), {}, /*known_change_count=*/2};
    ASSERT_FALSE(space.Call(reopening)->retry_change_count);
    if (!has_event) continue;
    ++event_count;
    EXPECT_EQ(subscriber.events.back().kind, EventKind::kIncomplete);
    EXPECT_EQ(space.Put(1, 1, 1), ErrorCode::kInvalidArgument);
  }
  EXPECT_GT(event_count, 0);
}

// A client acts as soon as get_stream shows another client's change. Gossip delays that change,
// because it closely follows another. The parameter is the index of the client's host.
class ObservedChangeTest : public testing::TestWithParam<size_t> {
 protected:
  void SetUp() override {
    space_.CreateStream({});
    ASSERT_TRUE(space_.BeginRun().ok());
    space_.loop.RunFor(1s);
  }

  session::ChangeStreamRequest MakeChange(session::StreamChange change) {
    ++change_count_;
    return {{ClientId{1'000}, change_count_}, "s", std::move(change), {}, change_count_};
  }

  void ObserveChange(session::StreamChange change, bool is_closed) {
    tasks_.Spawn(ResolveFuture(space_.StartCall(MakeChange(std::move(change))), reply_));
    while (space_.Call(session::GetStreamRequest{"s"}, host_index_)->is_closed != is_closed) {
      space_.loop.RunFor(100us);
    }
  }

  void ObserveReopening() {
    ASSERT_FALSE(space_.Call(MakeChange(session::StreamClosure()))->retry_change_count);
    ObserveChange(session::StreamReopening(), /*is_closed=*/false);
  }

  RunSpace space_;
  const size_t host_index_ = GetParam();
  uint64_t change_count_ = 0;
  const Future<Result<session::ChangeStreamReply>> reply_{space_.loop};
  TaskGroup tasks_;
};

TEST_P(ObservedChangeTest, StepSubscriptionAfterAReopeningDoesNotEnd) {
  ObserveReopening();
  const session::PollStepRequest poll{
      .member = {"s"}, .cursor = *space_.Call(session::BeginStepsRequest{"s"}, host_index_)};
  EXPECT_FALSE(space_.Call(poll, host_index_)->has_ended);
}

TEST_P(ObservedChangeTest, SubscriptionAfterAReopeningDoesNotEnd) {
  ObserveReopening();
  const session::SubscribeRequest request{SubscriptionId{1}, {space_.GetName(1)}};
  ASSERT_TRUE(space_.Call(request, host_index_).ok());
  EXPECT_FALSE(space_.Call(session::PollRequest{request.subscription, 1s}, host_index_)->has_ended);
}

TEST_P(ObservedChangeTest, PutAfterAReopeningCommits) {
  ObserveReopening();
  EXPECT_EQ(space_.Put(1, 1, 1, host_index_), ErrorCode::kOk);
}

TEST_P(ObservedChangeTest, PutAfterAClosureIsRefused) {
  const session::StreamChange update = StreamUpdate{.add_groups = {"g"}, .force = true};
  ASSERT_FALSE(space_.Call(MakeChange(update))->retry_change_count);
  ObserveChange(session::StreamClosure(), /*is_closed=*/true);
  EXPECT_NE(space_.Put(1, 1, 1, host_index_), ErrorCode::kOk);
}

INSTANTIATE_TEST_SUITE_P(Hosts, ObservedChangeTest, testing::Range<size_t>(0, 4));

}  // namespace
}  // namespace rostrum
