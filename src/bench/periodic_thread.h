#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "rostrum/types.h"

namespace rostrum {

// Calls `action` at once and then every `interval`, until the result is destroyed.
inline std::jthread StartPeriodicThread(Duration interval, std::function<void()> action) {
  return std::jthread([interval, action = std::move(action)](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stopped;
    for (auto time = std::chrono::steady_clock::now(); !stop.stop_requested();) {
      action();
      stopped.wait_until(lock, stop, time += interval, [] { return false; });
    }
  });
}

}  // namespace rostrum
