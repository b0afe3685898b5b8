#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace rostrum {

// Runs blocking jobs, and starts a thread whenever a job finds none idle. The destructor waits for
// the running jobs and discards the others. Thread-safe.
class ThreadPool {
 public:
  ~ThreadPool();

  void Submit(std::function<void()> job);

 private:
  void RunJobs();

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::function<void()>> jobs_;
  size_t idle_thread_count_ = 0;
  bool is_stopping_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace rostrum
