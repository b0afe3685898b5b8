#include "client/idle_timer.h"

#include <thread>

#include "client/background_thread.h"

namespace rostrum::client {

IdleTimer::~IdleTimer() {
  const std::lock_guard lock(state_->call_mutex);
  state_->on_idle = nullptr;
}

void IdleTimer::Restart() {
  const std::lock_guard lock(state_->mutex);
  state_->deadline = Clock::now() + state_->timeout;
  if (state_->is_thread_running) return;
  state_->is_thread_running =
      StartBackgroundThread("rostrum-idle", [state = state_] { RunThread(*state); }).ok();
}

void IdleTimer::RunThread(State& state) {
  std::unique_lock lock(state.mutex);
  for (TimePoint deadline; (deadline = state.deadline) > Clock::now();) {
    lock.unlock();
    std::this_thread::sleep_until(deadline);
    lock.lock();
  }
  state.is_thread_running = false;
  lock.unlock();
  const std::lock_guard call_lock(state.call_mutex);
  if (state.on_idle) state.on_idle();
}

}  // namespace rostrum::client
