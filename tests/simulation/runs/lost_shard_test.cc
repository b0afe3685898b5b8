// A subscriber's get must not fail with kLost for a shard, because that becomes a final event.
#include "simulation/runs/run_fixture.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

class LostShardTest : public testing::TestWithParam<bool>, protected RunSpace {};

TEST_P(LostShardTest, GetThatAwaitsAHolderReportsTheShardOnlyOnRequest) {
  const bool ignores_group_loss = GetParam();
  CreateStream({.tolerated_failures = 0});
  const ClusterMap map = GetView().map();
  const std::vector<NodeId> voters = map.GetPlacement(map.GetShard(GetName(0))).voters;
  std::vector<size_t> other_hosts;
  for (size_t index = 0; index < space.hosts().size(); ++index) {
    if (std::ranges::count(voters, space.hosts()[index].id) == 0) other_hosts.push_back(index);
  }
  session::PutInlineRequest put = MakePut(0, 1, 0);
  put.data = Bytes(1);
  put.header.size = put.data.size();
  put.checksum = ComputeChecksum(put.data);
  ASSERT_TRUE(Call(put, other_hosts.at(0))->refusal.ok());

  space.network().IsolateNode(space.hosts()[other_hosts.at(0)].id);
  const session::GetRequest request{.name = GetName(0), .ignores_group_loss = ignores_group_loss};
  const Future<Result<session::ObjectReply>> reply(loop);
  TaskGroup tasks;
  tasks.Spawn(ResolveFuture(StartCall(request, other_hosts.at(1)), reply));
  loop.RunFor(100ms);  // The first lookup has succeeded.
  for (const NodeId voter : std::span(voters).first(voters.size() / 2 + 1))
    space.network().IsolateNode(voter);
  loop.RunFor(kTimeout + 1s);
  ASSERT_TRUE(reply.IsReady());
  EXPECT_EQ(reply.GetValue().code(),
            ignores_group_loss ? ErrorCode::kUnavailable : ErrorCode::kLost);
}

INSTANTIATE_TEST_SUITE_P(IgnoresGroupLoss, LostShardTest, testing::Bool());

class ReturningShardTest : public testing::Test, protected RunSpace {};

TEST_F(ReturningShardTest, PollReportsNoLossOnceTheVotersAreBack) {
  ASSERT_EQ(Put(0, 1, 0), ErrorCode::kOk);
  const RaftGroupId shard = GetView().map().GetShard(GetName(0));
  const auto list_voters = [&] { return GetView().map().GetPlacement(shard).voters; };
  constexpr SubscriptionId kSubscription{1};
  ASSERT_TRUE(
      Call(session::SubscribeRequest{.subscription = kSubscription, .patterns = {GetName(0)}})
          .ok());
  const session::PollRequest poll{kSubscription, 2ms};
  for (const Duration outage_time : {20'000ms, 20'100ms, 20'200ms, 20'300ms}) {
    std::vector<NodeId> voters = list_voters();
    std::erase(voters, space.hosts().front().id);
    for (const NodeId voter : std::span(voters).first(3)) space.network().IsolateNode(voter);
    loop.RunFor(outage_time);
    std::ignore = Call(poll);  // Takes the queued event.
    ASSERT_EQ(Call(poll).code(), ErrorCode::kLost);
    space.network().HealPartitions();
    const auto is_responsive = [&](NodeId node) { return GetView().IsResponsive(node); };
    ASSERT_TRUE(loop.RunUntil([&] { return std::ranges::all_of(voters, is_responsive); }, 60s));
    EXPECT_EQ(Call(poll).code(), ErrorCode::kOk);
    loop.RunFor(30s);
  }
}

}  // namespace
}  // namespace rostrum
