#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <functional>
#include <queue>
#include <random>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "base/event_loop.h"
#include "base/future.h"

namespace rostrum {

// A deterministic EventLoop whose clock jumps to the next callback. Not thread-safe.
class SimulatedLoop : public EventLoop {
 public:
  explicit SimulatedLoop(uint64_t seed = 1) : random_(seed) {}

  TimePoint GetTime() const override { return now_; }
  Duration GetWallTime() const override { return now_.time_since_epoch(); }
  uint64_t GenerateRandom() override { return random_(); }
  void Post(Callback callback) override { StartTimer(now_, std::move(callback)); }
  TimerId StartTimer(TimePoint deadline, Callback callback) override;
  void CancelTimer(TimerId timer) override;

  // Runs callbacks until `condition` is true or `timeout` has elapsed, and returns `condition()`.
  bool RunUntil(const std::function<bool()>& condition, Duration timeout);
  void RunFor(Duration duration);

  // Runs callbacks until `task` finishes, which it must do within a simulated hour.
  template <typename T>
  T RunTask(Task<T> task) {
    const Future<T> future(*this);
    TaskGroup group;
    group.Spawn(ResolveFuture(std::move(task), future));
    ROSTRUM_CHECK(RunUntil([&] { return future.IsReady(); }, std::chrono::hours(1)));
    return std::move(future.GetValue());
  }

 private:
  using Expiry = std::pair<TimePoint, TimerId>;

  // Returns null if the timer was cancelled or has run.
  Callback TakeCallback(TimerId timer);

  TimePoint now_{std::chrono::hours(1)};
  std::mt19937_64 random_;
  uint64_t timer_count_ = 0;
  // A cancelled timer stays in the queue until its deadline.
  std::priority_queue<Expiry, std::vector<Expiry>, std::greater<>> expiries_;
  boost::unordered_flat_map<TimerId, Callback> callbacks_;
};

}  // namespace rostrum
