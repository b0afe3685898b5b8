#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <functional>
#include <thread>
#include <vector>

#include "rostrum/status.h"

namespace rostrum {

// Calls `function` for each index below `index_count` on up to `max_thread_count` new threads, and
// waits for all calls. For blocking code only; protocol logic has no threads.
inline void RunInParallel(size_t index_count, size_t max_thread_count,
                          const std::function<void(size_t)>& function) {
  std::atomic<size_t> next_index = 0;
  std::vector<std::jthread> threads(std::min(index_count, max_thread_count));
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (size_t index = next_index++; index < index_count; index = next_index++) function(index);
    });
  }
}

// Like RunInParallel, but starts no further call after one has failed. Returns the first error.
inline Status RunUntilFirstError(size_t index_count, size_t max_thread_count,
                                 const std::function<Status(size_t)>& function) {
  std::atomic<bool> has_failed = false;
  Status error;
  RunInParallel(index_count, max_thread_count, [&](size_t index) {
    if (has_failed) return;
    Status status = function(index);
    if (!status.ok() && !has_failed.exchange(true)) error = std::move(status);
  });
  return error;
}

}  // namespace rostrum
