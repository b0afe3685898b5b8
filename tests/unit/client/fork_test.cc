#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>

#include "unit/client/client_fixture.h"

namespace rostrum {
namespace {

// g++ 12's AddressSanitizer does not lock its allocator around a fork, so no other thread may run.
#ifdef __SANITIZE_ADDRESS__
constexpr bool kForkNeedsIdleThreads = true;
#else
constexpr bool kForkNeedsIdleThreads = false;
#endif

bool HasClientThread() {
  return std::ranges::any_of(std::filesystem::directory_iterator("/proc/self/task"),
                             [](const auto& thread) {
                               std::string name;
                               std::ifstream(thread.path() / "comm") >> name;
                               return name.starts_with("rostrum-");
                             });
}

// A forked process that runs `body` when Run is called.
class ChildProcess {
 public:
  ChildProcess(FakeNode& node, const std::function<bool()>& body) {
    std::array<int, 2> pipe_ends{};
    EXPECT_EQ(pipe(pipe_ends.data()), 0);
    const FileDescriptor read_end(pipe_ends[0]);
    write_end_ = FileDescriptor(pipe_ends[1]);
    if (kForkNeedsIdleThreads) {
      EXPECT_TRUE(WaitUntil([] { return !HasClientThread(); }));
      node.Pause();
    }
    process_id_ = fork();
    if (process_id_ != 0) {
      if (kForkNeedsIdleThreads) node.Resume();
      return;
    }
    write_end_ = {};
    char byte = 0;
    _exit(read(read_end.get(), &byte, 1) == 0 && body() ? 0 : 1);
  }

  // Returns the result of `body`.
  bool Run() {
    write_end_ = {};
    int wait_status = 0;
    return waitpid(process_id_, &wait_status, 0) == process_id_ && wait_status == 0;
  }

 private:
  FileDescriptor write_end_;
  pid_t process_id_ = 0;
};

using ForkTest = ClientFixture;

TEST_F(ForkTest, AChildKeepsThePinsOfInheritedViews) {
  ASSERT_TRUE(client_.Put("name", large_data_).ok());
  Object view = *client_.Get("name", {.copy = false});
  ChildProcess child(*node_, [&] { return std::ranges::equal(view.bytes, large_data_); });
  view = {};
  ASSERT_TRUE(client_.Put("name", small_data_).ok());  // Follows the parent's release.
  EXPECT_EQ(node_->GetPinCount(), 1);
  EXPECT_TRUE(child.Run());
  EXPECT_TRUE(WaitUntil([&] { return node_->GetPinCount() == 0; }));
}

TEST_F(ForkTest, AChildHasItsOwnSessionAndLeavesTheParentIntact) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "ThreadSanitizer does not support new threads after a multi-threaded fork";
#endif
  ASSERT_TRUE(client_.Put("name", large_data_).ok());
  Subscription subscription = *client_.Subscribe({"name"}, {.copy = false});
  std::optional<Event> event = *subscription.Poll();
  ChildProcess child(*node_, [&] {
    event.reset();
    const bool has_succeeded =
        client_.Put("name", small_data_).ok() && subscription.Poll()->value().version == 2;
    subscription.Close();
    client_.Close();
    return has_succeeded;
  });
  EXPECT_TRUE(child.Run());

  EXPECT_EQ(subscription.Poll()->value().version, 2);
  EXPECT_TRUE(WaitUntil([&] { return node_->GetPinCount() == 1; }));
  const std::vector<PutId> ids = node_->GetState().commit_requests;
  EXPECT_NE(ids.at(0).client, ids.at(1).client);
}

TEST_F(ForkTest, AChildCannotChangeTheParentsAllocatedObject) {
  Writer writer =
      *client_.Allocate("name", {.dtype = "|u1", .item_size = 1, .shape = {kLargeSize}});
  std::ranges::copy(large_data_, writer.GetData().begin());
  ChildProcess child(*node_, [&] {
    std::ranges::fill(writer.GetData(), std::byte{0});
    return writer.Commit().code() == ErrorCode::kInvalidArgument;
  });
  ASSERT_TRUE(writer.Commit().ok());
  EXPECT_TRUE(child.Run());
  Bytes elements(kLargeSize);
  ASSERT_TRUE(client_.Get("name", {.out = ByteView(elements)}).ok());
  EXPECT_EQ(elements, large_data_);
}

}  // namespace
}  // namespace rostrum
