#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <utility>

#include "base/clock.h"

namespace rostrum::client {

// Calls a function on a background thread once its owner has been idle for some time. The thread
// exists only while the timer is armed. Thread-safe.
class IdleTimer {
 public:
  IdleTimer(Duration timeout, std::function<void()> on_idle)
      : state_(std::make_shared<State>(timeout, std::move(on_idle))) {}
  IdleTimer(const IdleTimer&) = delete;
  IdleTimer& operator=(const IdleTimer&) = delete;
  // Waits for a running call.
  ~IdleTimer();

  // Starts the timeout again. Does nothing if no thread can start.
  void Restart();

 private:
  struct State {
    State(Duration timeout, std::function<void()> on_idle)
        : timeout(timeout), on_idle(std::move(on_idle)) {}

    const Duration timeout;
    std::mutex call_mutex;
    std::function<void()> on_idle;  // Guarded by `call_mutex`. Null after the timer's destruction.
    std::mutex mutex;
    TimePoint deadline;
    bool is_thread_running = false;
  };

  static void RunThread(State& state);

  const std::shared_ptr<State> state_;
};

}  // namespace rostrum::client
