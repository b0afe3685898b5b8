#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <type_traits>
#include <utility>

#include "base/future.h"

namespace rostrum {

// Runs blocking jobs in order on one thread, which starts with the first job. The destructor waits
// for every job.
class WorkerThread {
 public:
  // `name` is the thread's name, of at most 15 characters.
  explicit WorkerThread(const char* name) : name_(name) {}
  ~WorkerThread();

  // Thread-safe.
  void Post(std::function<void()> job);

  // Posts `job` and resumes on `loop` with its result. Cancelling the task does not cancel the job.
  template <typename Job>
  Task<std::invoke_result_t<Job>> Run(EventLoop& loop, Job job) {
    const Future<std::invoke_result_t<Job>> result(loop);
    Post([&loop, result = result, job = std::move(job)]() mutable {
      // The future moves into the callback, so that the loop's thread destroys it.
      loop.Post([result = std::move(result), value = job()]() mutable {
        result.SetValue(std::move(value));
      });
    });
    co_await result.Wait();
    co_return std::move(result.GetValue());
  }

 private:
  void RunJobs();

  const char* name_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::function<void()>> jobs_;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace rostrum
