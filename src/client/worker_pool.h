#pragma once

#include <condition_variable>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>

#include "client/call_context.h"

namespace rostrum::client {

// Threads that help a caller to copy and checksum a large object, because one core moves only a
// fraction of the memory bandwidth. They start on demand and exit when idle. Thread-safe.
class WorkerPool : public std::enable_shared_from_this<WorkerPool> {
 public:
  // Returns the number of threads, the caller included, that work on `byte_count` bytes. It is at
  // most the number of cores that the process is bound to.
  static uint32_t ChooseThreadCount(uint64_t byte_count);

  // Calls `function` with each index below `index_count`, in roughly increasing order, on the
  // calling thread and up to `thread_count - 1` others. Stops early at an error or an interruption.
  Status ForEachIndex(uint32_t index_count, uint32_t thread_count, CallContext& call,
                      const std::function<Status(uint32_t index, CallContext& call)>& function);
  // Makes the threads exit as soon as they are idle.
  void Close();

 private:
  struct Job;

  void RequestHelpers(Job& job, uint32_t helper_count);
  void RunThread();

  std::mutex mutex_;
  std::condition_variable request_added_;
  std::condition_variable helper_finished_;
  std::deque<Job*> requests_;  // One element for each helper that a job lacks.
  uint32_t thread_count_ = 0;
  bool is_closed_ = false;
};

}  // namespace rostrum::client
