#include <gmock/gmock.h>

#include "client/connection/silence_detector.h"
#include "unit/client/client_fixture.h"

namespace rostrum {
namespace {

using client::SilenceDetector;
using std::chrono::milliseconds;

class FailoverTest : public ClientFixture {
 protected:
  using ClientFixture::ClientFixture;

  // Returns the id of a put whose commit the local node received and never answered.
  PutId CrashDuringCommit(std::optional<PutFuture>& future, const CallOptions& call = {}) {
    node_->Access([](FakeNode::State& state) { state.holds_commits = true; });
    future = *client_.PutAsync("name", small_data_, {}, call);
    EXPECT_TRUE(WaitUntil([&] { return !node_->GetState().commit_requests.empty(); }));
    const PutId id = node_->GetState().commit_requests.at(0);
    node_.reset();
    return id;
  }

  FakeNode other_node_{space_, "other"};
};

class SilentNodeTest : public FailoverTest {
 protected:
  SilentNodeTest() : FailoverTest(std::chrono::seconds(2)) {}
};

TEST_F(FailoverTest, ResendsAPutWithTheSameId) {
  std::optional<PutFuture> future;
  const PutId id = CrashDuringCommit(future);
  EXPECT_TRUE(future.value().Wait().ok());
  EXPECT_THAT(other_node_.GetState().commit_requests, testing::ElementsAre(id));
}

TEST_F(FailoverTest, LaterPutsDoNotOvertakeARetryThatFails) {
  constexpr size_t kPutCount = 6;
  node_->Access([](FakeNode::State& state) { state.holds_commits = true; });
  other_node_.Access([](FakeNode::State& state) { state.holds_commits = true; });
  std::vector<PutFuture> futures = {*client_.PutAsync("name", small_data_)};
  ASSERT_TRUE(WaitUntil([&] { return !node_->GetState().commit_requests.empty(); }));
  node_.reset();
  ASSERT_TRUE(WaitUntil([&] { return !other_node_.GetState().commit_requests.empty(); }));
  while (futures.size() < kPutCount) futures.push_back(*client_.PutAsync("name", small_data_));
  ASSERT_TRUE(
      WaitUntil([&] { return other_node_.GetState().commit_requests.size() == kPutCount; }));
  other_node_.Access([](FakeNode::State& state) {
    state.holds_commits = false;
    state.unavailable_commit_count = 1;
  });
  for (size_t i = 0; i < kPutCount; ++i) {
    const Result<VersionInfo> info = futures[i].Wait();
    ASSERT_TRUE(info.ok()) << info.status().message();
    EXPECT_EQ(info->version, i + 1);
  }
}

TEST_F(FailoverTest, BackpressureAfterAnUnansweredCommitIsAnUnknownOutcomeAtTheTimeout) {
  other_node_.Access([](FakeNode::State& state) {
    state.commit_error = {ErrorCode::kBackpressure, "full"};
  });
  std::optional<PutFuture> future;
  CrashDuringCommit(future, {.timeout = milliseconds(100)});
  EXPECT_EQ(future.value().Wait().code(), ErrorCode::kOutcomeUnknown);
  EXPECT_EQ(client_.Put("name", small_data_).code(), ErrorCode::kBackpressure);
}

TEST_F(FailoverTest, BackpressureAfterAnUnansweredCommitIsRetried) {
  other_node_.Access([](FakeNode::State& state) {
    state.commit_error = {ErrorCode::kBackpressure, "full"};
  });
  std::optional<PutFuture> future;
  CrashDuringCommit(future);
  ASSERT_TRUE(WaitUntil([&] { return !other_node_.GetState().commit_requests.empty(); }));
  other_node_.Access([](FakeNode::State& state) { state.commit_error = {}; });
  EXPECT_EQ(future.value().Wait().code(), ErrorCode::kOk);
}

TEST_F(FailoverTest, ARefusalAfterAnUnansweredCommitIsFinal) {
  other_node_.Access([](FakeNode::State& state) {
    state.refusal = {ErrorCode::kInvalidArgument, "closed"};
  });
  std::optional<PutFuture> future;
  CrashDuringCommit(future);
  EXPECT_EQ(future.value().Wait().code(), ErrorCode::kInvalidArgument);
}

TEST_F(FailoverTest, APutThatMayHaveCommittedNeverGetsANewId) {
  other_node_.Access([](FakeNode::State& state) { state.min_timestamp = uint64_t{1} << 63; });
  std::optional<PutFuture> future;
  CrashDuringCommit(future);
  EXPECT_EQ(future.value().Wait().code(), ErrorCode::kOutcomeUnknown);
  EXPECT_THAT(other_node_.GetState().versions, testing::IsEmpty());
}

TEST_F(FailoverTest, ASubscriptionResumesAfterItsBufferedEvents) {
  Client other_client = *Client::Connect({.space = directory_.path(), .node = "other"});
  for (int i = 0; i < 2; ++i) ASSERT_TRUE(client_.Put("name", large_data_).ok());
  for (int i = 0; i < 3; ++i) ASSERT_TRUE(other_client.Put("name", small_data_).ok());
  Subscription subscription = *client_.Subscribe({"name"});
  EXPECT_EQ(subscription.Poll()->value().version, 1);
  const SubscriptionId id = node_->GetState().subscribe_requests.at(0).subscription;

  node_.reset();
  EXPECT_EQ(subscription.Poll()->value().version, 2);
  EXPECT_EQ(subscription.Poll()->value().version, 3);
  const session::SubscribeRequest resumption = other_node_.GetState().subscribe_requests.at(0);
  EXPECT_EQ(resumption.subscription, id);
  EXPECT_EQ(resumption.attempt, 1);
}

TEST_F(FailoverTest, ConnectWaitsForTheNamedNodeDespiteAStaleContact) {
  node_.reset();
  const ConnectOptions options{.space = directory_.path(), .node = "local"};
  EXPECT_EQ(Client::Connect(options, {milliseconds(50)}).code(), ErrorCode::kUnavailable);
  auto connecting = std::async(std::launch::async, [&] { return Client::Connect(options); });
  node_ = std::make_unique<FakeNode>(space_, "local");
  EXPECT_TRUE(connecting.get().ok());
}

TEST_F(SilentNodeTest, TheClientLeavesAndReturns) {
  node_->Pause();
  ASSERT_TRUE(client_.Subscribe({"name"}).ok());
  EXPECT_FALSE(other_node_.GetState().subscribe_requests.empty());

  node_->Resume();
  EXPECT_TRUE(WaitUntil([&] {
    EXPECT_TRUE(client_.Subscribe({"name"}).ok());
    return !node_->GetState().subscribe_requests.empty();
  }));
}

TEST_F(SilentNodeTest, AGetReturnsToTheLocalNodeWhenThatAnswersAgain) {
  ASSERT_TRUE(client_.Put("name", large_data_).ok());
  node_->Pause();
  ASSERT_TRUE(client_.Subscribe({"name"}).ok());
  node_->Resume();
  // The other node never answers, because it lacks the version.
  const Result<Object> object = client_.Get("name");
  ASSERT_TRUE(object.ok());
  EXPECT_TRUE(std::ranges::equal(object->bytes, large_data_));
}

TEST_F(SilentNodeTest, TheClientWaitsForALocalNodeThatIsRunnable) {
  std::atomic<bool> is_busy = false;
  const std::jthread load([&] {
    node_->Access([&](const FakeNode::State& /*state*/) {
      const TimePoint end_time = Clock::now() + 3 * space_.settings().GetSuspicionTimeout();
      while (Clock::now() < end_time || !is_busy) is_busy = true;
    });
  });
  ASSERT_TRUE(WaitUntil([&] { return is_busy.load(); }));
  ASSERT_TRUE(client_.Subscribe({"name"}).ok());
  EXPECT_THAT(other_node_.GetState().subscribe_requests, testing::IsEmpty());
}

TEST(SilenceDetectorTest, PingsAndThenSuspectsASilentNode) {
  SilenceDetector detector(milliseconds(400));
  std::vector<SilenceDetector::Action> actions;
  for (int i = 1; i <= 8; ++i)
    actions.push_back(detector.RecordSilence(TimePoint(i * milliseconds(50))));
  std::vector expected(8, SilenceDetector::Action::kNone);
  expected[1] = SilenceDetector::Action::kSendPing;
  expected[7] = SilenceDetector::Action::kSuspectNode;
  EXPECT_EQ(actions, expected);
}

TEST(SilenceDetectorTest, IgnoresAPauseOfTheClient) {
  SilenceDetector detector(milliseconds(400));
  EXPECT_EQ(detector.RecordSilence(TimePoint(std::chrono::hours(1))),
            SilenceDetector::Action::kNone);
}

}  // namespace
}  // namespace rostrum
