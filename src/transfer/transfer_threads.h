#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "base/future.h"
#include "net/epoll_loop.h"

namespace rostrum {

// Returns a callback that sets `future` from any thread, also after `loop` has stopped.
template <typename T>
std::function<void(T)> MakeThreadSafeSetter(EpollLoop& loop, const Future<T>& future) {
  return [loop = loop.shared_from_this(), future](T value) {
    if (loop->IsCurrentThread()) {
      future.SetValue(std::move(value));
    } else {
      loop->Post(
          [future, value = std::move(value)]() mutable { future.SetValue(std::move(value)); });
    }
  };
}

// The threads that move chunks. Another one starts only when all running ones have active
// connections. If it cannot, the running ones take its work (I12). Thread-safe.
class TransferThreads {
  struct Worker;

 public:
  // One active connection's share of a thread.
  class Lease {
   public:
    explicit Lease(Worker& worker);
    Lease(const Lease&) = delete;
    Lease& operator=(const Lease&) = delete;
    ~Lease();

    EpollLoop& loop() const;
    // Starts `task` on the thread. The returned function cancels it, and is valid until Stop.
    std::function<void()> Spawn(Task<> task) const;

   private:
    Worker& worker_;
  };

  explicit TransferThreads(uint32_t max_thread_count);
  ~TransferThreads() { Stop(); }

  // Chooses the thread with the fewest leases, and among those the calling one.
  Result<std::shared_ptr<Lease>> AcquireLease();
  // Joins the threads and cancels their tasks.
  void Stop();

 private:
  struct Worker {
    std::shared_ptr<EpollLoop> loop;
    std::atomic<uint32_t> lease_count = 0;
    std::atomic<uint64_t> task_count = 0;
    std::map<uint64_t, TaskGroup> tasks;  // Accessed on `loop`.
  };

  Status StartWorker();
  static Task<> RunAndRemoveTask(Worker& worker, uint64_t task_id, Task<> task);

  const uint32_t max_thread_count_;
  std::mutex mutex_;
  bool is_stopped_ = false;
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace rostrum
