#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/future.h"

namespace rostrum {

// Runs blocking jobs. A thread starts when a job finds none idle. A pool that cannot start any uses
// one thread that all pools share (I12). Jobs start in the order of their arrival, so a pool of one
// thread serializes them. The destructor waits for every job. Thread-safe.
class ThreadPool {
 public:
  // `thread_name` has at most 15 characters. The process's first pool starts the shared thread.
  ThreadPool(const char* thread_name, size_t max_thread_count);
  ~ThreadPool();

  void Post(std::function<void()> job);

  // Posts `job` and resumes on `loop` with its result. Cancelling the task does not cancel the job.
  // The caller may resume on the pool's thread, so it must not destroy the pool from the loop.
  template <typename Job>
  Task<std::invoke_result_t<Job>> Run(EventLoop& loop, Job job) {
    const Future<std::invoke_result_t<Job>> result(loop);
    Post([&loop, result = result, job = std::move(job)]() mutable {
      // The future moves into the callback, so that the loop destroys it.
      loop.PostOrRun([result = std::move(result), value = job()]() mutable {
        result.SetValue(std::move(value));
      });
    });
    co_await result.Wait();
    co_return std::move(result.GetValue());
  }

  // Destroys the jobs that have not started.
  void DiscardQueuedJobs();

 private:
  struct SharedTag {};

  explicit ThreadPool(SharedTag tag);
  static ThreadPool& GetSharedPool();

  // These require `mutex_`.
  void TryStartThread();
  void DelegateJob(std::function<void()> job);

  void RunJobs();

  const char* const thread_name_;
  const size_t max_thread_count_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::function<void()>> jobs_;
  size_t idle_thread_count_ = 0;
  size_t delegated_job_count_ = 0;  // Queued or running on the shared thread.
  bool is_stopping_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace rostrum
