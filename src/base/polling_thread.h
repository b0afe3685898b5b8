#pragma once

#include <pthread.h>

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "rostrum/types.h"

namespace rostrum {

// Calls `poll`, which may block and returns the time until its next call, until the result is
// destroyed. Throws std::system_error if the thread cannot start.
inline std::jthread StartPollingThread(const char* thread_name, std::function<Duration()> poll) {
  return std::jthread([thread_name, poll = std::move(poll)](const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), thread_name);
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stopped;
    while (!stop.stop_requested()) stopped.wait_for(lock, stop, poll(), [] { return false; });
  });
}

}  // namespace rostrum
