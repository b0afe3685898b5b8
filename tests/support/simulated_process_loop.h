#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "base/event_loop.h"

namespace rostrum {

// One simulated process's view of a shared EventLoop. Its callbacks are deferred while it is
// paused, and discarded when it is destroyed.
class SimulatedProcessLoop : public EventLoop {
 public:
  explicit SimulatedProcessLoop(EventLoop& shared_loop) : shared_loop_(shared_loop) {}
  ~SimulatedProcessLoop() override { Stop(); }

  TimePoint GetTime() const override { return shared_loop_.GetTime(); }
  Duration GetWallTime() const override { return shared_loop_.GetWallTime() + clock_offset_; }
  uint64_t GenerateRandom() override { return shared_loop_.GenerateRandom(); }
  void Post(Callback callback) override { StartTimer(GetTime(), std::move(callback)); }
  TimerId StartTimer(TimePoint deadline, Callback callback) override;
  void CancelTimer(TimerId timer) override;

  void SetWallClockOffset(Duration offset) { clock_offset_ = offset; }
  void Pause() { is_paused_ = true; }
  void Resume();
  bool IsPaused() const { return is_paused_; }
  // Discards the pending callbacks, and every later one.
  void Stop();

 private:
  struct Timer {
    TimerId shared_timer{};
    Callback callback;
  };

  TimerId ScheduleTimer(TimerId timer, TimePoint deadline);
  void RunTimer(TimerId timer);
  Timer TakeTimer(TimerId timer);

  EventLoop& shared_loop_;
  Duration clock_offset_{};
  bool is_paused_ = false;
  bool is_stopped_ = false;
  uint64_t timer_count_ = 0;
  boost::unordered_flat_map<TimerId, Timer> timers_;
  std::deque<TimerId> deferred_timers_;
};

}  // namespace rostrum
