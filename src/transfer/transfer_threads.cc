#include "transfer/transfer_threads.h"

#include <algorithm>

#include "base/errors.h"

namespace rostrum {

TransferThreads::Lease::Lease(Worker& worker) : worker_(worker) { ++worker_.lease_count; }

TransferThreads::Lease::~Lease() { --worker_.lease_count; }

EpollLoop& TransferThreads::Lease::loop() const { return *worker_.loop; }

std::function<void()> TransferThreads::Lease::Spawn(Task<> task) const {
  Worker& worker = worker_;
  const uint64_t task_id = ++worker.task_count;
  worker.loop->Post([&worker, task_id, task = std::make_shared<Task<>>(std::move(task))] {
    worker.tasks[task_id].Spawn(RunAndRemoveTask(worker, task_id, std::move(*task)));
  });
  return [&worker, task_id] {
    worker.loop->Post([&worker, task_id] { worker.tasks.erase(task_id); });
  };
}

Task<> TransferThreads::RunAndRemoveTask(Worker& worker, uint64_t task_id, Task<> task) {
  co_await task;
  worker.loop->Post([&worker, task_id] { worker.tasks.erase(task_id); });
}

Result<std::shared_ptr<TransferThreads::Lease>> TransferThreads::AcquireLease() {
  const std::lock_guard lock(mutex_);
  if (is_stopped_) return Status(ErrorCode::kUnavailable, "the node is shutting down");
  const auto best = std::ranges::min_element(workers_, {}, [](const auto& worker) {
    return std::pair(worker->lease_count.load(), !worker->loop->IsCurrentThread());
  });
  if (best != workers_.end() &&
      ((*best)->lease_count == 0 || workers_.size() >= max_thread_count_)) {
    return std::make_shared<Lease>(**best);
  }
  Result<std::shared_ptr<EpollLoop>> loop = EpollLoop::Create();
  ROSTRUM_RETURN_IF_ERROR(loop);
  (*loop)->Start(fmt::format("transfer{}", workers_.size()));
  Worker& worker = *workers_.emplace_back(std::make_unique<Worker>());
  worker.loop = std::move(*loop);
  return std::make_shared<Lease>(worker);
}

void TransferThreads::Stop() {
  {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
  }
  for (const auto& worker : workers_) worker->loop->Stop();
  for (const auto& worker : workers_) worker->tasks.clear();
}

}  // namespace rostrum
