#include "base/thread_pool.h"

#include <pthread.h>

namespace rostrum {

ThreadPool::~ThreadPool() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  changed_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

void ThreadPool::Post(std::function<void()> job) {
  {
    const std::scoped_lock lock(mutex_);
    jobs_.push_back(std::move(job));
    if (jobs_.size() > idle_thread_count_ && threads_.size() < max_thread_count_) {
      ++idle_thread_count_;
      threads_.emplace_back(&ThreadPool::RunJobs, this);
    }
  }
  changed_.notify_one();
}

void ThreadPool::DiscardQueuedJobs() {
  std::deque<std::function<void()>> discarded_jobs;  // Destroyed after the mutex is released.
  const std::scoped_lock lock(mutex_);
  discarded_jobs.swap(jobs_);
}

void ThreadPool::RunJobs() {
  pthread_setname_np(pthread_self(), thread_name_);
  std::unique_lock lock(mutex_);
  while (true) {
    changed_.wait(lock, [this] { return is_stopping_ || !jobs_.empty(); });
    if (jobs_.empty()) return;
    std::function<void()> job = std::move(jobs_.front());
    jobs_.pop_front();
    --idle_thread_count_;
    lock.unlock();
    job();
    job = nullptr;
    lock.lock();
    ++idle_thread_count_;
  }
}

}  // namespace rostrum
