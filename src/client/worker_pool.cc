#include "client/worker_pool.h"

#include <algorithm>
#include <atomic>

#include "base/bytes.h"
#include "base/host.h"
#include "base/tuning.h"
#include "client/background_thread.h"

namespace rostrum::client {
namespace {

// Waking a thread takes about as long as copying this much.
constexpr uint64_t kMinBytesPerThread = kMiB;
constexpr Duration kWorkerIdleTimeout = std::chrono::seconds(30);

}  // namespace

struct WorkerPool::Job {
  void Run(CallContext& call) {
    for (uint32_t index = next_index++; index < index_count && !has_failed; index = next_index++) {
      Status status = call.CheckInterruption();
      if (status.ok()) status = function(index, call);
      if (!status.ok()) Fail(std::move(status));
    }
  }

  void Fail(Status status) {
    if (!has_failed.exchange(true)) error = std::move(status);
  }

  const std::function<Status(uint32_t, CallContext&)>& function;
  const uint32_t index_count;
  const TimePoint deadline;
  std::atomic<uint32_t> next_index = 0;
  std::atomic<bool> has_failed = false;
  Status error;
  uint32_t running_helper_count = 0;  // Guarded by the pool's mutex.
};

uint32_t WorkerPool::ChooseThreadCount(uint64_t byte_count) {
  // More threads shorten the producer's blocking time, until the memory bandwidth is saturated.
  static const uint64_t kMaxThreadCount = GetTuningValue("ROSTRUM_CLIENT_THREADS", 4);
  const uint64_t useful_count = std::min(byte_count / kMinBytesPerThread, kMaxThreadCount);
  return useful_count <= 1 ? 1 : std::min<uint64_t>(useful_count, GetUsableCoreCount());
}

Status WorkerPool::ForEachIndex(uint32_t index_count, uint32_t thread_count, CallContext& call,
                                const std::function<Status(uint32_t, CallContext&)>& function) {
  CallScope scope;  // The helpers refer to this stack, so it must not be unwound.
  if (thread_count > 1) scope.Enter();
  Job job{function, index_count, call.deadline()};
  if (thread_count > 1) RequestHelpers(job, thread_count - 1);
  job.Run(call);
  if (thread_count <= 1) return job.error;

  std::unique_lock lock(mutex_);
  std::erase(requests_, &job);
  CallContext join_call = call.WithDeadline(kNoDeadline);
  while (job.running_helper_count > 0) {
    const Result<bool> has_joined =
        join_call.WaitUntil(lock, helper_finished_, [&] { return job.running_helper_count == 0; });
    if (!has_joined.ok()) job.Fail(has_joined.status());
  }
  return job.error;
}

void WorkerPool::RequestHelpers(Job& job, uint32_t helper_count) {
  {
    const std::lock_guard lock(mutex_);
    requests_.insert(requests_.end(), helper_count, &job);
    // The caller does the work of a thread that cannot start.
    const auto run_thread = [self = shared_from_this()] { self->RunThread(); };
    while (thread_count_ < helper_count && StartBackgroundThread("rostrum-copy", run_thread).ok()) {
      ++thread_count_;
    }
  }
  request_added_.notify_all();
}

void WorkerPool::Close() {
  const std::lock_guard lock(mutex_);
  is_closed_ = true;
  request_added_.notify_all();
}

void WorkerPool::RunThread() {
  std::unique_lock lock(mutex_);
  while (true) {
    request_added_.wait_for(lock, kWorkerIdleTimeout,
                            [this] { return is_closed_ || !requests_.empty(); });
    if (requests_.empty()) break;
    Job& job = *requests_.front();
    requests_.pop_front();
    ++job.running_helper_count;
    lock.unlock();
    CallContext call(job.deadline, [&job] { return job.has_failed.load(); });
    job.Run(call);
    lock.lock();
    if (--job.running_helper_count == 0) helper_finished_.notify_all();
  }
  --thread_count_;
}

}  // namespace rostrum::client
