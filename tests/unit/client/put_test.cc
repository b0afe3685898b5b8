#include <gmock/gmock.h>

#include "base/checksum.h"
#include "client/put/async_put_queue.h"
#include "unit/client/client_fixture.h"

namespace rostrum {
namespace {

using PutTest = ClientFixture;

ArrayView MakeByteLayout(uint64_t size) {
  return {.dtype = "|u1", .item_size = 1, .shape = {size}};
}

TEST_F(PutTest, StoresBytesExactlyAtEverySizeBoundary) {
  for (const size_t size : {0UL, 1UL, kMaxInlineBytes, kMaxInlineBytes + 1, 9 * kMiB + 3}) {
    const Bytes data = MakeRandomBytes(size);
    const VersionInfo info = *client_.Put("name", data);
    EXPECT_EQ(info.size, size);
    EXPECT_EQ(info.checksum, ComputeChecksum(data));
    EXPECT_EQ(CopyBytes(client_.Get("name", {.copy = true})->bytes), data);
    EXPECT_EQ(CopyBytes(client_.Get("name", {.copy = false})->bytes), data);
  }
  EXPECT_TRUE(WaitUntil([&] { return node_->GetPinCount() == 0; }));
}

TEST_F(PutTest, StoresALargeTransposedArrayInCOrder) {
  constexpr uint64_t kRowCount = 37;
  constexpr uint64_t kColumnCount = 100'003;
  const Bytes columns = MakeRandomBytes(kRowCount * kColumnCount);
  ASSERT_TRUE(
      client_
          .Put("name",
               ArrayView{"", "|u1", 1, {kRowCount, kColumnCount}, {1, kRowCount}, columns.data()})
          .ok());
  Bytes rows(columns.size());
  ASSERT_TRUE(client_.Get("name", {.out = ByteView(rows)}).ok());
  for (size_t i = 0; i < rows.size(); ++i) {
    ASSERT_EQ(rows[i], columns[i % kColumnCount * kRowCount + i / kColumnCount]);
  }
}

TEST_F(PutTest, ConcurrentThreadsEachGetTheirOwnReply) {
  std::vector<std::jthread> threads;
  for (int64_t step = 0; step < 8; ++step) {
    threads.emplace_back([this, step] {
      for (int i = 0; i < 100; ++i) EXPECT_EQ(client_.Put("name", small_data_, {step})->step, step);
    });
  }
}

TEST_F(PutTest, ExpiredAsynchronousPutsAreRepeatedInCallOrder) {
  node_->Access([](FakeNode::State& state) {
    state.holds_commits = true;
    state.min_timestamp = uint64_t{1} << 63;
  });
  std::vector<PutFuture> futures;
  for (int i = 0; i < 10; ++i) {
    futures.push_back(*client_.PutAsync("name", i % 2 == 0 ? small_data_ : large_data_));
  }
  ASSERT_TRUE(WaitUntil([&] { return node_->GetState().commit_requests.size() == 10; }));
  node_->Access([](FakeNode::State& state) { state.holds_commits = false; });
  for (size_t i = 0; i < futures.size(); ++i) EXPECT_EQ(futures[i].Wait()->version, i + 1);
  EXPECT_EQ(CopyBytes(client_.Get("name")->bytes), large_data_);
}

TEST_F(PutTest, ARetryShortlyBeforeTheTimeoutHasTimeToCommit) {
  constexpr Duration kTimeout = std::chrono::milliseconds(900);
  node_->Access([](FakeNode::State& state) { state.unavailable_commit_count = UINT32_MAX; });
  EXPECT_EQ(client_.Put("name", small_data_, {}, {.timeout = kTimeout}).code(),
            ErrorCode::kUnavailable);
  EXPECT_GT(node_->GetState().inline_put_timeouts.back(), kTimeout / 2);
}

TEST_F(PutTest, ALargePutTakesItsTimestampAfterItsReservation) {
  node_->Pause();
  uint64_t reservation_time = 0;
  const auto resume_node = [&] {
    if (reservation_time > 0) return false;
    reservation_time = Duration(std::chrono::system_clock::now().time_since_epoch()).count();
    node_->Resume();
    return false;
  };
  ASSERT_TRUE(client_.Put("name", large_data_, {}, {.is_interrupted = resume_node}).ok());
  EXPECT_GE(node_->GetState().commit_requests.at(0).timestamp, reservation_time);
}

TEST_F(PutTest, OutstandingAsynchronousPutsAreBounded) {
  node_->Access([](FakeNode::State& state) { state.holds_commits = true; });
  std::vector<PutFuture> futures;
  while (futures.size() < client::AsyncPutQueue::kMaxPutCount) {
    futures.push_back(*client_.PutAsync("name", small_data_));
  }
  EXPECT_EQ(client_.PutAsync("name", small_data_, {}, {Duration::zero()}).code(),
            ErrorCode::kBackpressure);
  ASSERT_TRUE(
      WaitUntil([&] { return node_->GetState().commit_requests.size() == futures.size(); }));

  node_->Access([](FakeNode::State& state) { state.holds_commits = false; });
  client_.Close();
  EXPECT_EQ(futures.back().Wait({Duration::zero()})->version, futures.size());
  EXPECT_EQ(client_.Put("name", small_data_).code(), ErrorCode::kCancelled);
}

TEST_F(PutTest, BlockedAsynchronousPutsLeaveSlotsToOtherStreams) {
  node_->Access([](FakeNode::State& state) { state.holds_commits = true; });
  for (size_t i = 0; i < client::AsyncPutQueue::kMaxPutCount; ++i) {
    ASSERT_TRUE(client_.PutAsync("full", small_data_).ok());
  }
  EXPECT_TRUE(client_.PutAsync("other", small_data_).ok());
  node_->Access([](FakeNode::State& state) { state.holds_commits = false; });
  EXPECT_TRUE(client_.Flush().ok());
}

TEST_F(PutTest, FlushReturnsEachUnreadFailureOnce) {
  const auto start_refused_put = [&](ErrorCode code) {
    node_->Access([&](FakeNode::State& state) { state.refusal = {code, "refused"}; });
    PutFuture future = *client_.PutAsync("name", small_data_);
    EXPECT_TRUE(WaitUntil([&] { return future.IsDone(); }));
    return future;
  };
  std::vector<PutFuture> futures;
  while (futures.size() < 20) futures.push_back(start_refused_put(ErrorCode::kStaleSequence));
  const std::array codes = {ErrorCode::kFenced, ErrorCode::kFenced, ErrorCode::kAlreadyExists};
  start_refused_put(ErrorCode::kAlreadyExists);  // Those are returned last, and together.
  for (const ErrorCode code : codes) start_refused_put(code);
  for (const PutFuture& future : futures) EXPECT_FALSE(future.Wait().ok());
  for (const ErrorCode code : codes) EXPECT_EQ(client_.Flush().code(), code);
  EXPECT_TRUE(client_.Flush().ok());
}

TEST(PutTableTest, KeepsEveryErrorCodeAmongManyFailures) {
  client::PutTable& put_table = client::PutTable::GetInstance();
  std::vector<std::function<void()>> observers;
  while (observers.size() < 10'000) {
    observers.push_back(put_table.RecordFailure(this, {ErrorCode::kAlreadyExists, "repeated"}));
  }
  put_table.RecordFailure(this, {ErrorCode::kBackpressure, "full"});
  observers.pop_back();
  for (const auto& mark_observed : observers) mark_observed();
  EXPECT_EQ(put_table.TakeFailure(this).message(), "full (and 1 more failed)");
  EXPECT_EQ(put_table.TakeFailure(this).code(), ErrorCode::kAlreadyExists);
  EXPECT_TRUE(put_table.TakeFailure(this).ok());
}

TEST_F(PutTest, AFencedReplyKeepsItsErrorCode) {
  node_->Access([](FakeNode::State& state) {
    state.commit_error = {ErrorCode::kFenced, "fenced"};
  });
  EXPECT_EQ(client_.Put("name", small_data_).code(), ErrorCode::kFenced);
}

TEST_F(PutTest, TheFirstPutAfterARestartOfTheNodeHasAKnownOutcome) {
  Client client = *Client::Connect({.space = directory_.path(), .use_shared_memory = false});
  node_.reset();
  node_ = std::make_unique<FakeNode>(space_, "local");
  node_->Access([](FakeNode::State& state) {
    state.commit_error = {ErrorCode::kBackpressure, "full"};
  });
  // These round trips also let the old socket's closure arrive.
  ASSERT_TRUE(Client::Connect({.space = directory_.path(), .use_shared_memory = false}).ok());
  EXPECT_EQ(client.Put("name", small_data_).code(), ErrorCode::kBackpressure);
}

TEST_F(PutTest, StoresAfterCommitDoNotChangeAnAllocatedObject) {
  for (const Bytes& data : {small_data_, large_data_}) {
    Writer writer = *client_.Allocate("name", MakeByteLayout(data.size()));
    std::ranges::copy(data, writer.GetData().begin());
    ASSERT_TRUE(writer.Commit().ok());
    EXPECT_EQ(CopyBytes(writer.GetData()), data);
    std::ranges::fill(writer.GetData(), std::byte{0});

    Bytes elements(data.size());
    ASSERT_TRUE(client_.Get("name", {.out = ByteView(elements)}).ok());
    EXPECT_EQ(elements, data);
    EXPECT_EQ(writer.Commit().code(), ErrorCode::kInvalidArgument);
  }
}

TEST_F(PutTest, AnAllocationIsOrderedAtItsCommit) {
  Writer writer = *client_.Allocate("name", MakeByteLayout(kLargeSize));
  EXPECT_EQ(client_.Put("name", small_data_)->version, 1);
  EXPECT_EQ(writer.Commit()->version, 2);
  EXPECT_THAT(node_->GetState().commit_requests, testing::SizeIs(2));
}

TEST_F(PutTest, AbortReleasesTheReservation) {
  Writer writer = *client_.Allocate("name", MakeByteLayout(kLargeSize));
  writer.Abort();
  writer.GetData().back() = std::byte{1};
  EXPECT_TRUE(
      WaitUntil([&] { return node_->GetState().abort_count == 1 && node_->GetPinCount() == 0; }));
}

TEST_F(PutTest, AnInterruptedPutIsAbortedAfterTheLateReply) {
  node_->Pause();
  EXPECT_EQ(client_.Put("name", large_data_, {}, {.is_interrupted = [] { return true; }}).code(),
            ErrorCode::kCancelled);
  node_->Resume();
  EXPECT_EQ(client_.Put("name", small_data_)->version, 1);
  EXPECT_TRUE(
      WaitUntil([&] { return node_->GetState().abort_count == 1 && node_->GetPinCount() == 0; }));
}

}  // namespace
}  // namespace rostrum
