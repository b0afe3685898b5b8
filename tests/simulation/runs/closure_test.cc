// The verdict on the steps of a closed stream holds on every shard, also after a reopening.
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

}  // namespace
}  // namespace rostrum
