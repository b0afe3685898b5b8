#include "base/thread_pool.h"

#include <pthread.h>

#include "base/start_thread.h"

namespace rostrum {

ThreadPool::ThreadPool(const char* thread_name, size_t max_thread_count)
    : thread_name_(thread_name), max_thread_count_(max_thread_count) {
  GetSharedPool();
}

ThreadPool::ThreadPool(SharedTag /*tag*/)
    : thread_name_("spare"), max_thread_count_(1), idle_thread_count_(1) {
  threads_.emplace_back(&ThreadPool::RunJobs, this);
}

ThreadPool& ThreadPool::GetSharedPool() {
  static ThreadPool pool{SharedTag()};
  return pool;
}

ThreadPool::~ThreadPool() {
  {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return delegated_job_count_ == 0; });
    is_stopping_ = true;
  }
  changed_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

void ThreadPool::Post(std::function<void()> job) {
  {
    const std::scoped_lock lock(mutex_);
    // A new thread would overtake the delegated jobs.
    if (jobs_.size() >= idle_thread_count_ && threads_.size() < max_thread_count_ &&
        delegated_job_count_ == 0) {
      TryStartThread();
    }
    if (threads_.empty()) return DelegateJob(std::move(job));
    jobs_.push_back(std::move(job));
  }
  changed_.notify_one();
}

void ThreadPool::TryStartThread() {
  Result<std::thread> thread = StartThread([this] { RunJobs(); });
  if (!thread.ok()) return;
  ++idle_thread_count_;
  threads_.push_back(std::move(*thread));
}

void ThreadPool::DelegateJob(std::function<void()> job) {
  ++delegated_job_count_;
  GetSharedPool().Post([this, job = std::move(job)]() mutable {
    std::exchange(job, nullptr)();
    const std::scoped_lock lock(mutex_);
    --delegated_job_count_;
    changed_.notify_all();
  });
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
