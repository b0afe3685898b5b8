#include "net/epoll_loop.h"

#include <gtest/gtest.h>

#include <future>

#include "base/errors.h"

namespace rostrum {
namespace {

class EpollLoopTest : public testing::Test {
 protected:
  EpollLoopTest() { ROSTRUM_CHECK(loop_->Start("test").ok()); }

  const std::shared_ptr<EpollLoop> loop_ = *EpollLoop::Create();
};

TEST_F(EpollLoopTest, PostOrRunKeepsCallbacksSerialAndInOrder) {
  constexpr int kCallbackCount = 5000;
  std::array<int, 3> next_indexes{};
  size_t total_count = 0;
  std::vector<std::jthread> threads;
  threads.reserve(next_indexes.size());
  for (int& next_index : next_indexes) {
    threads.emplace_back([&] {
      for (int index = 0; index < kCallbackCount; ++index) {
        const auto post = index % 16 == 15 ? &EpollLoop::Post : &EpollLoop::PostOrRun;
        std::invoke(post, *loop_, [&, index] {
          EXPECT_TRUE(loop_->IsCurrentThread());
          EXPECT_EQ(next_index++, index);
          ++total_count;
        });
      }
    });
  }
  threads.clear();
  std::promise<void> finished;
  loop_->Post([&] { finished.set_value(); });
  finished.get_future().wait();
  loop_->Stop();
  EXPECT_EQ(total_count, next_indexes.size() * kCallbackCount);
}

TEST_F(EpollLoopTest, TimerThatAnotherThreadStartsWakesTheLoop) {
  for (std::thread::id runner; runner != std::this_thread::get_id();) {
    const auto expired = std::make_shared<std::promise<void>>();
    loop_->PostOrRun([&, expired] {
      runner = std::this_thread::get_id();
      loop_->StartTimer(loop_->MakeDeadline(std::chrono::milliseconds(1)),
                        [expired] { expired->set_value(); });
    });
    expired->get_future().wait();
    std::this_thread::yield();
  }
}

TEST_F(EpollLoopTest, PostOrRunDiscardsTheCallbackAfterStop) {
  loop_->Stop();
  loop_->PostOrRun([] { ADD_FAILURE(); });
}

}  // namespace
}  // namespace rostrum
