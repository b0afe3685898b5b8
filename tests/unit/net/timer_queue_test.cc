#include "net/timer_queue.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace rostrum {
namespace {

TEST(TimerQueueTest, MatchesASortedSet) {
  using Key = std::pair<TimePoint, int>;
  std::mt19937 random(1);
  TimerQueue queue;
  std::set<Key> pending_keys;
  std::vector<std::pair<TimerId, Key>> timers;
  for (int step = 0; step < 20'000; ++step) {
    const TimePoint now{Duration(step)};
    const Key key(now + Duration(random() % 300), step);
    pending_keys.insert(key);
    const auto check_order = [&, key] {
      EXPECT_EQ(pending_keys.extract(pending_keys.begin()).value(), key);
    };
    timers.emplace_back(queue.AddTimer(key.first, check_order), key);

    // Many of these ids are stale, and their slots are in use again.
    const auto [timer, removed_key] = timers[step - random() % std::min(step + 1, 400)];
    ASSERT_EQ(queue.RemoveTimer(timer) != nullptr, pending_keys.erase(removed_key) == 1);
    queue.RunExpiredTimers(now);
    ASSERT_GT(queue.GetNextDeadline(), now);
    ASSERT_EQ(queue.GetNextDeadline(),
              pending_keys.empty() ? kNoDeadline : pending_keys.begin()->first);
  }
}

TEST(TimerQueueTest, TimerThatACallbackAddsWaitsForTheNextCall) {
  TimerQueue queue;
  int run_count = 0;
  queue.AddTimer({}, [&] { queue.AddTimer({}, [&] { ++run_count; }); });
  queue.RunExpiredTimers({});
  EXPECT_EQ(run_count, 0);
  queue.RunExpiredTimers({});
  EXPECT_EQ(run_count, 1);
}

}  // namespace
}  // namespace rostrum
