#include <gmock/gmock.h>

#include <array>

#include "unit/client/client_fixture.h"

namespace rostrum {
namespace {

using GetTest = ClientFixture;
using testing::ElementsAre;
using Matrix = std::array<int32_t, 6>;

ArrayView ViewMatrix(const Matrix& matrix, std::string name = "") {
  return {std::move(name), "<i4", sizeof(int32_t), {2, 3}, {}, matrix.data()};
}

TEST_F(GetTest, FillsStridedOutputsByName) {
  const Matrix first = {1, 2, 3, 4, 5, 6};
  const Matrix second = {7, 8, 9, 10, 11, 12};
  ASSERT_TRUE(
      client_.Put("name", std::vector{ViewMatrix(first, "a"), ViewMatrix(second, "b")}).ok());

  Matrix column_major{};
  Matrix row_major{};
  std::vector out = {ViewMatrix(row_major, "b"), ViewMatrix(column_major, "a")};
  out[1].strides = {4, 8};
  ASSERT_TRUE(client_.Get("name", {.out = out}).ok());
  EXPECT_THAT(column_major, ElementsAre(1, 4, 2, 5, 3, 6));
  EXPECT_EQ(row_major, second);
}

TEST_F(GetTest, LeavesAMismatchedOutputUnchanged) {
  const Matrix stored = {1, 2, 3, 4, 5, 6};
  ASSERT_TRUE(client_.Put("name", ViewMatrix(stored)).ok());
  Matrix elements{};
  ArrayView out = ViewMatrix(elements);
  out.shape = {3, 2};
  const Result<Object> object = client_.Get("name", {.out = out});
  EXPECT_EQ(object.code(), ErrorCode::kInvalidArgument);
  EXPECT_THAT(object.status().message(), testing::HasSubstr("shape (3, 2)"));
  EXPECT_EQ(elements, Matrix{});
}

TEST_F(GetTest, ReportsAChecksumMismatchAndReadsAgain) {
  ASSERT_TRUE(client_.Put("name", large_data_).ok());
  Bytes buffer(kLargeSize);
  const std::vector<GetOptions> paths = {
      {.copy = true}, {.copy = false}, {.out = ByteView(buffer)}};
  for (size_t i = 0; i < paths.size(); ++i) {
    node_->Access([](FakeNode::State& state) { state.corrupt_reply_count = 1; });
    EXPECT_EQ(CopyBytes(client_.Get("name", paths[i])->bytes), large_data_);
    EXPECT_EQ(node_->GetState().corruption_report_count, i + 1);
  }
}

TEST_F(GetTest, AViewStaysPinnedAfterClose) {
  ASSERT_TRUE(client_.Put("name", large_data_).ok());
  Object view = *client_.Get("name", {.copy = false});
  client_ = *Client::Connect({.space = directory_.path()});
  EXPECT_EQ(node_->GetPinCount(), 1);
  EXPECT_EQ(CopyBytes(view.bytes), large_data_);
  view = {};
  EXPECT_TRUE(WaitUntil([&] { return node_->GetPinCount() == 0; }));
}

TEST_F(GetTest, AViewOutlivesItsNode) {
  ASSERT_TRUE(client_.Put("name", large_data_).ok());
  const Object view = *client_.Get("name", {.copy = false});
  node_.reset();
  EXPECT_EQ(client_.Get("name", {}, {std::chrono::milliseconds(20)}).code(),
            ErrorCode::kUnavailable);
  EXPECT_EQ(CopyBytes(view.bytes), large_data_);
}

TEST_F(GetTest, AnIdleClientReleasesABurstOfViews) {
  ASSERT_TRUE(client_.Put("name", MakeRandomBytes(kMaxInlineBytes + 1)).ok());
  std::vector<Object> views(1000);
  std::ranges::generate(views, [&] { return *client_.Get("name", {.copy = false}); });
  views.clear();
  EXPECT_TRUE(WaitUntil([&] { return node_->GetPinCount() == 0; }));
}

TEST_F(GetTest, PollLosesNoEventToATimeoutAnInterruptionOrCorruption) {
  Subscription subscription = *client_.Subscribe({"name"});
  EXPECT_EQ(*subscription.Poll({Duration::zero()}), std::nullopt);
  EXPECT_EQ(subscription.Poll({.is_interrupted = [] { return true; }}).code(),
            ErrorCode::kCancelled);
  EXPECT_EQ(*subscription.Poll({Duration::zero()}), std::nullopt);

  node_->Access([](FakeNode::State& state) { state.corrupt_reply_count = 1; });
  for (const Bytes& data : {large_data_, small_data_}) ASSERT_TRUE(client_.Put("name", data).ok());
  for (const Bytes& data : {large_data_, small_data_}) {
    EXPECT_EQ(CopyBytes(subscription.Poll()->value().object.value().bytes), data);
  }
}

TEST_F(GetTest, CloseEndsABlockedPoll) {
  Subscription subscription = *client_.Subscribe({"name"});
  const std::jthread poller([&] { EXPECT_EQ(*subscription.Poll({kNoTimeout}), std::nullopt); });
  subscription.Close();
  EXPECT_TRUE(subscription.HasEnded());
}

}  // namespace
}  // namespace rostrum
