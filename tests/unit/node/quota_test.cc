// Stream quotas, with whole nodes in simulated time.
#include <gmock/gmock.h>

#include "base/checksum.h"
#include "support/simulated_session.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kQuotaBytes = 100'000;
constexpr Duration kQuotaTimeout = 3s;

class QuotaTest : public testing::Test {
 protected:
  explicit QuotaTest(uint32_t node_count = 6)
      : space_(loop_, {.node_count = node_count, .settings = {.shard_count = 4}}) {}

  void SetUp() override {
    ASSERT_TRUE(space_.Initialize().ok());
    const ClusterView& view = space_.hosts().front().process->node->view();
    quota_host_ = &space_.GetHost(view.FindLeader(view.map().GetShard("limited")).value());
    for (SimulatedHost& host : space_.hosts()) {
      if (&host == quota_host_) continue;
      ASSERT_TRUE(loop_.RunTask(sessions_.emplace_back(loop_, host).SendHello()).ok());
    }
    const session::ChangeStreamRequest request{
        GeneratePutId(), "limited", StreamOptions{.max_bytes = kQuotaBytes}, kQuotaTimeout};
    ASSERT_TRUE(loop_.RunTask(sessions_[0].Call(request, kQuotaTimeout)).ok());
    loop_.RunFor(1s);
  }

  PutId GeneratePutId() { return {ClientId{++put_count_}, 1}; }

  Task<Result<session::PutReply>> StartInlinePut(SimulatedSession& session, uint64_t size) {
    const Bytes data(size);
    const session::PutInlineRequest request{
        {GeneratePutId(), "limited/" + std::to_string(put_count_), size},
        data,
        ComputeChecksum(data),
        kQuotaTimeout};
    return session.Call(request, kQuotaTimeout);
  }

  ErrorCode PutOneByte() { return loop_.RunTask(StartInlinePut(sessions_[1], 1)).code(); }

  // Writes an object that takes the whole quota, and returns the request that commits it.
  session::CommitPutRequest BeginLargePut() {
    const PutId id = GeneratePutId();
    const session::BeginPutRequest request{{id, "limited/large", kQuotaBytes}, kQuotaTimeout};
    const ObjectId object = loop_.RunTask(sessions_[0].Call(request, kQuotaTimeout))->object.id;
    const uint64_t checksum = ComputeChecksum(
        sessions_[0].host().process->store->FindCopy(object)->PinMemory()->GetChunk(0));
    sessions_[0].Send(session::ChunksWrittenNotice{.put = id, .checksums = {checksum}});
    return {.put = id, .checksum = checksum, .timeout = kQuotaTimeout, .final_id = id};
  }

  SimulatedLoop loop_;
  SimulatedSpace space_;
  SimulatedHost* quota_host_ = nullptr;
  std::deque<SimulatedSession> sessions_;  // With each of the other hosts.
  uint64_t put_count_ = 0;
};

TEST_F(QuotaTest, ConcurrentPutsOnManyNodesFillTheQuotaExactly) {
  std::vector<Task<Result<session::PutReply>>> puts;
  for (SimulatedSession& session : sessions_) {
    for (int index = 0; index < 8; ++index)
      puts.push_back(StartInlinePut(session, kQuotaBytes / 10));
  }
  std::map<ErrorCode, size_t> counts;
  for (const auto& reply : loop_.RunTask(RunAll(loop_, std::move(puts)))) ++counts[reply.code()];
  EXPECT_EQ(counts[ErrorCode::kOk], 10);
  EXPECT_EQ(counts[ErrorCode::kBackpressure], 8 * sessions_.size() - 10);
}

TEST_F(QuotaTest, OpenPutCountsOnOtherNodesUntilItIsAborted) {
  const PutId put = BeginLargePut().put;
  EXPECT_EQ(PutOneByte(), ErrorCode::kBackpressure);
  sessions_[0].Send(session::AbortPutNotice{put});
  EXPECT_EQ(PutOneByte(), ErrorCode::kOk);
}

TEST_F(QuotaTest, ChargeOfAFailedCoordinatorExpires) {
  BeginLargePut();
  space_.CrashNode(sessions_[0].host());
  loop_.RunFor(2 * space_.options().settings.failure_timeout);
  EXPECT_EQ(PutOneByte(), ErrorCode::kOk);
}

TEST_F(QuotaTest, PutWhoseChargeWasLostWithTheLeaderIsChargedAgainBeforeItsCommit) {
  const session::CommitPutRequest commit = BeginLargePut();
  space_.CrashNode(*quota_host_);
  ASSERT_EQ(PutOneByte(), ErrorCode::kOk);
  EXPECT_EQ(loop_.RunTask(sessions_[0].Call(commit, kQuotaTimeout)).code(),
            ErrorCode::kBackpressure);
}

TEST_F(QuotaTest, RenewedChargeCountsOnce) {
  const session::CommitPutRequest commit = BeginLargePut();
  loop_.RunFor(1s);
  EXPECT_TRUE(loop_.RunTask(sessions_[0].Call(commit, kQuotaTimeout)).ok());
}

TEST_F(QuotaTest, PutCommitsAlthoughSlowLogsMakeTheQuotaTableRepeatItsRequests) {
  for (SimulatedHost& host : space_.hosts())
    host.process->raft_storage->SetConditions({.min_latency = 900ms, .max_latency = 900ms});
  const Bytes data(1);
  const session::PutInlineRequest request{
      {GeneratePutId(), "limited/0", data.size()}, data, ComputeChecksum(data), 30s};
  EXPECT_TRUE(loop_.RunTask(sessions_[0].Call(request, request.timeout)).ok());
}

TEST_F(QuotaTest, RetryOfACommittedPutNeedsNoQuota) {
  const session::CommitPutRequest commit = BeginLargePut();
  ASSERT_TRUE(loop_.RunTask(sessions_[0].Call(commit, kQuotaTimeout)).ok());
  const session::BeginPutRequest retry{{commit.put, "limited/large", kQuotaBytes}, kQuotaTimeout};
  const auto reservation = loop_.RunTask(sessions_[1].Call(retry, kQuotaTimeout));
  ASSERT_TRUE(reservation.ok() && reservation->is_decided);
  const auto reply = loop_.RunTask(sessions_[1].Call(commit, kQuotaTimeout));
  EXPECT_EQ(reply->info.value_or(VersionInfo()).version, 1);
}

// No node votes in two groups.
class DisjointShardsQuotaTest : public QuotaTest {
 protected:
  DisjointShardsQuotaTest() : QuotaTest(/*node_count=*/30) {}
};

TEST_F(DisjointShardsQuotaTest, CommitInFlightDuringALeaderChangeDoesNotExceedTheQuota) {
  const ClusterView& view = sessions_[0].host().process->node->view();
  std::string name = "limited/delayed";
  while (view.map().GetShard(name) == view.map().GetShard("limited")) name += "x";
  const NodeId leader = view.FindLeader(view.map().GetShard(name)).value();
  SimulatedSession& session = sessions_[sessions_[2].host().id == leader ? 3 : 2];
  const session::BeginPutRequest begin{{GeneratePutId(), name, kQuotaBytes}, kQuotaTimeout};
  const session::CommitPutRequest commit = loop_.RunTask(session.WriteObject(begin));
  loop_.RunFor(20ms);

  space_.network().SetConditions(
      {.min_delay = 2500ms, .max_delay = 2500ms, .reordering_probability = 1});
  TaskGroup tasks;
  tasks.Spawn(
      ResolveFuture(session.Call(commit, kQuotaTimeout), Future<Result<session::PutReply>>(loop_)));
  loop_.RunFor(1ms);
  space_.network().SetConditions({});
  space_.network().PauseNode(session.host().id);
  space_.CrashNode(*quota_host_);
  ASSERT_EQ(PutOneByte(), ErrorCode::kOk);
  loop_.RunFor(3s);
  const session::GetRequest get{.name = name, .timeout = kQuotaTimeout};
  EXPECT_EQ(loop_.RunTask(sessions_[1].Call(get, kQuotaTimeout)).code(), ErrorCode::kNotFound);
}

TEST_F(DisjointShardsQuotaTest, VersionsOfAShardThatHasLostItsVotersStillCount) {
  const ClusterMap map = quota_host_->process->node->view().map();
  const auto get_next_shard = [&] {
    return map.GetShard("limited/" + std::to_string(put_count_ + 1));
  };
  while (get_next_shard() == map.GetShard("limited")) ++put_count_;
  const RaftGroupId lost_shard = get_next_shard();
  SimulatedSession session(loop_, *quota_host_);
  ASSERT_TRUE(loop_.RunTask(session.SendHello()).ok());
  ASSERT_TRUE(loop_.RunTask(StartInlinePut(session, kMaxInlineBytes)).ok());
  for (const NodeId voter : map.GetPlacement(lost_shard).voters) {
    space_.CrashNode(space_.GetHost(voter));
  }
  loop_.RunFor(3 * space_.options().settings.failure_timeout);

  while (get_next_shard() == lost_shard) ++put_count_;
  EXPECT_THAT(loop_.RunTask(StartInlinePut(session, kMaxInlineBytes)).status().message(),
              testing::HasSubstr("the usage of stream \"limited\" was not known"));
}

}  // namespace
}  // namespace rostrum
