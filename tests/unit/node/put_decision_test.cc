// The order and the finality of decisions on puts, with whole nodes in simulated time.
#include <gtest/gtest.h>

#include "base/checksum.h"
#include "support/simulated_session.h"

namespace rostrum {
namespace {

constexpr Duration kTimeout = std::chrono::seconds(3);
constexpr ClientId kClient{1};

class PutDecisionTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(space_.Initialize().ok());
    for (SimulatedHost& host : space_.hosts()) {
      ASSERT_TRUE(loop_.RunTask(sessions_.emplace_back(loop_, host).SendHello()).ok());
    }
  }

  Task<Result<session::PutReply>> StartPut(size_t session_index, session::PutHeader header) {
    const session::PutInlineRequest request{std::move(header), {}, ComputeChecksum({}), kTimeout};
    return sessions_[session_index].Call(request, kTimeout);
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
      {kClient, 3}, "s", session::StreamDeletion{}, kTimeout};
  ASSERT_FALSE(loop_.RunTask(sessions_[0].Call(deletion, kTimeout))->retry_change_count);

  EXPECT_EQ(loop_.RunTask(StartPut(1, refused))->refusal.code(), ErrorCode::kAlreadyExists);
  const auto reply = loop_.RunTask(StartPut(0, {.id = {kClient, 4}, .name = "s", .sequence = 5}));
  EXPECT_EQ(reply->info.value().version, 1);
}

TEST_F(PutDecisionTest, PutBehindAnAbortedAttemptWaitsForItsRetry) {
  const session::BeginPutRequest begin{{{kClient, 1}, "s", kMaxInlineBytes + 1}, kTimeout};
  ASSERT_TRUE(loop_.RunTask(sessions_[0].Call(begin, kTimeout)).ok());
  sessions_[0].Send(session::AbortPutNotice{begin.header.id});
  const session::PutHeader successor{.id = {kClient, 2}, .name = "s", .predecessor_timestamp = 1};
  EXPECT_EQ(loop_.RunTask(StartPut(0, successor)).code(), ErrorCode::kUnavailable);

  EXPECT_EQ(loop_.RunTask(StartPut(0, {begin.header.id, "s"}))->info.value().version, 1);
  EXPECT_EQ(loop_.RunTask(StartPut(0, successor))->info.value().version, 2);
}

}  // namespace
}  // namespace rostrum
