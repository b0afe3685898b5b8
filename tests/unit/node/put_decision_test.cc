// The order and the finality of decisions on puts, with whole nodes in simulated time.
#include <gtest/gtest.h>

#include "base/checksum.h"
#include "protocol/put_messages.h"
#include "support/simulated_session.h"

namespace rostrum {
namespace {

constexpr Duration kDecisionTimeout = std::chrono::seconds(3);
constexpr ClientId kClient{1};
constexpr uint64_t kChainLength = 64;

class PutDecisionTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(space_.Initialize().ok());
    for (SimulatedHost& host : space_.hosts()) {
      ASSERT_TRUE(loop_.RunTask(sessions_.emplace_back(loop_, host).SendHello()).ok());
    }
  }

  Task<Result<session::PutReply>> StartPut(size_t session_index, session::PutHeader header) {
    const session::PutInlineRequest request{
        std::move(header), {}, ComputeChecksum({}), kDecisionTimeout};
    return sessions_[session_index].Call(request, kDecisionTimeout);
  }

  // The put with timestamp i follows the one with timestamp i - 1.
  static session::PutHeader MakeChainedHeader(uint64_t timestamp) {
    session::PutHeader header{{kClient, timestamp}, "s"};
    if (timestamp > 1) header.predecessor_timestamp = timestamp - 1;
    return header;
  }

  // Runs the puts with timestamps 1 to kChainLength concurrently.
  std::vector<Result<session::PutReply>> RunChain(size_t session_index) {
    std::vector<Task<Result<session::PutReply>>> puts;
    for (uint64_t timestamp = 1; timestamp <= kChainLength; ++timestamp) {
      puts.push_back(StartPut(session_index, MakeChainedHeader(timestamp)));
    }
    return loop_.RunTask(RunAll(loop_, std::move(puts)));
  }

  // Writes a chain of objects that are not inline, and returns the calls that commit them.
  std::vector<Task<Result<session::PutReply>>> WriteLargeChain(size_t session_index) {
    SimulatedSession& session = sessions_[session_index];
    std::vector<Task<Result<session::PutReply>>> commits;
    for (uint64_t timestamp = 1; timestamp <= kChainLength; ++timestamp) {
      session::PutHeader header = MakeChainedHeader(timestamp);
      header.size = kMaxInlineBytes + 1;
      session::CommitPutRequest commit =
          loop_.RunTask(session.WriteObject({header, kDecisionTimeout}));
      commit.predecessor_timestamp = header.predecessor_timestamp;
      commit.timeout = 10 * kDecisionTimeout;
      commits.push_back(session.Call(commit, commit.timeout));
    }
    return commits;
  }

  size_t FindFollowerIndex() {
    const ClusterView& view = space_.hosts()[0].process->node->view();
    return view.FindLeader(view.map().GetShard("s")) == view.local_node() ? 1 : 0;
  }

  SimulatedLoop loop_;
  SimulatedSpace space_{loop_, {}};
  std::deque<SimulatedSession> sessions_;  // One per host.
};

TEST_F(PutDecisionTest, DelayedAttemptOfARefusedPutIsRefusedAfterADeletion) {
  ASSERT_TRUE(loop_.RunTask(StartPut(0, {.id = {kClient, 1}, .name = "s", .sequence = 5}))->info);
  const session::PutHeader refused{.id = {kClient, 2}, .name = "s", .sequence = 5};
  EXPECT_EQ(loop_.RunTask(StartPut(0, refused))->refusal.code(), ErrorCode::kAlreadyExists);
  const session::ChangeStreamRequest deletion{
      {kClient, 3}, "s", session::StreamDeletion{}, kDecisionTimeout};
  ASSERT_FALSE(loop_.RunTask(sessions_[0].Call(deletion, kDecisionTimeout))->retry_change_count);

  EXPECT_EQ(loop_.RunTask(StartPut(1, refused))->refusal.code(), ErrorCode::kAlreadyExists);
  const auto reply = loop_.RunTask(StartPut(0, {.id = {kClient, 4}, .name = "s", .sequence = 5}));
  EXPECT_EQ(reply->info.value().version, 1);
}

TEST_F(PutDecisionTest, CancellationRefusesOnePutAndKeepsTheOrderOfTheOthers) {
  const auto cancel_put = [&](uint64_t timestamp) {
    const session::CancelPutRequest request{{kClient, timestamp}, "s"};
    return loop_.RunTask(sessions_[1].Call(request, kDecisionTimeout));
  };
  for (int count = 0; count < 2; ++count)
    EXPECT_EQ(cancel_put(2)->refusal.code(), ErrorCode::kBackpressure);
  EXPECT_EQ(loop_.RunTask(StartPut(0, MakeChainedHeader(2))).code(), ErrorCode::kUnavailable);
  EXPECT_EQ(loop_.RunTask(StartPut(0, MakeChainedHeader(3))).code(), ErrorCode::kUnavailable);

  EXPECT_EQ(loop_.RunTask(StartPut(0, MakeChainedHeader(1)))->info.value().version, 1);
  EXPECT_EQ(loop_.RunTask(StartPut(0, MakeChainedHeader(2)))->refusal.code(),
            ErrorCode::kBackpressure);
  EXPECT_EQ(loop_.RunTask(StartPut(0, MakeChainedHeader(3)))->info.value().version, 2);
  EXPECT_EQ(cancel_put(3).code(), ErrorCode::kUnavailable);
}

TEST_F(PutDecisionTest, PutBehindAnAbortedAttemptWaitsForItsRetry) {
  const session::BeginPutRequest begin{{{kClient, 1}, "s", kMaxInlineBytes + 1}, kDecisionTimeout};
  ASSERT_TRUE(loop_.RunTask(sessions_[0].Call(begin, kDecisionTimeout)).ok());
  sessions_[0].Send(session::AbortPutNotice{begin.header.id});
  const session::PutHeader successor{.id = {kClient, 2}, .name = "s", .predecessor_timestamp = 1};
  EXPECT_EQ(loop_.RunTask(StartPut(0, successor)).code(), ErrorCode::kUnavailable);

  EXPECT_EQ(loop_.RunTask(StartPut(0, {begin.header.id, "s"}))->info.value().version, 1);
  EXPECT_EQ(loop_.RunTask(StartPut(0, successor))->info.value().version, 2);
}

TEST_F(PutDecisionTest, InlinePutsOfOneNameShareTheirRoundTrips) {
  constexpr Duration kDelay = std::chrono::milliseconds(1);
  space_.network().SetConditions({.min_delay = kDelay, .max_delay = kDelay});
  const TimePoint start_time = loop_.GetTime();
  Version version = 0;
  for (const auto& reply : RunChain(0)) EXPECT_EQ(reply->info.value().version, ++version);
  EXPECT_LT(loop_.GetTime() - start_time, kChainLength * kDelay);
}

TEST_F(PutDecisionTest, LargePutsOfOneNameShareTheirRoundTrips) {
  constexpr Duration kDelay = std::chrono::milliseconds(1);
  space_.network().SetConditions({.min_delay = kDelay, .max_delay = kDelay});
  auto commits = RunAll(loop_, WriteLargeChain(0));
  const TimePoint start_time = loop_.GetTime();
  Version version = 0;
  for (const auto& reply : loop_.RunTask(std::move(commits)))
    EXPECT_EQ(reply->info.value().version, ++version);
  EXPECT_LT(loop_.GetTime() - start_time, kChainLength * kDelay);
}

TEST_F(PutDecisionTest, NodeRepeatsTheReorderedCommitsOfLargePuts) {
  auto commits = RunAll(loop_, WriteLargeChain(FindFollowerIndex()));
  space_.network().SetConditions(
      {.reordering_probability = 0.2, .max_reordering_delay = std::chrono::milliseconds(20)});
  Version version = 0;
  for (const auto& reply : loop_.RunTask(std::move(commits))) {
    ASSERT_TRUE(reply.ok()) << reply.status().message();
    EXPECT_EQ(reply->info.value().version, ++version);
  }
}

TEST_F(PutDecisionTest, ReorderedCommitsFailAndTheirRetriesCommitInOrder) {
  const size_t follower_index = FindFollowerIndex();
  space_.network().SetConditions(
      {.reordering_probability = 0.2, .max_reordering_delay = std::chrono::milliseconds(20)});
  std::vector<Result<session::PutReply>> replies = RunChain(follower_index);
  EXPECT_GT(std::ranges::count(replies, ErrorCode::kUnavailable, &Result<session::PutReply>::code),
            0);
  for (uint64_t timestamp = 1; timestamp <= kChainLength; ++timestamp) {
    Result<session::PutReply>& reply = replies[timestamp - 1];
    if (!reply.ok()) reply = loop_.RunTask(StartPut(follower_index, MakeChainedHeader(timestamp)));
    EXPECT_EQ(reply->info.value().version, timestamp);
  }
}

}  // namespace
}  // namespace rostrum
