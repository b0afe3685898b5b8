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

TransferThreads::TransferThreads(uint32_t max_thread_count) : max_thread_count_(max_thread_count) {
  std::ignore =
      StartWorker();  // The application may later take every thread that the limit allows.
}

Status TransferThreads::StartWorker() {
  Result<std::shared_ptr<EpollLoop>> loop = EpollLoop::Create();
  ROSTRUM_RETURN_IF_ERROR(loop);
  ROSTRUM_RETURN_IF_ERROR((*loop)->Start(fmt::format("transfer{}", workers_.size())));
  workers_.emplace_back(std::make_unique<Worker>())->loop = std::move(*loop);
  return {};
}

Result<std::shared_ptr<TransferThreads::Lease>> TransferThreads::AcquireLease() {
  const std::lock_guard lock(mutex_);
  if (is_stopped_) return Status(ErrorCode::kUnavailable, "the node is shutting down");
  const auto best = std::ranges::min_element(workers_, {}, [](const auto& worker) {
    return std::pair(worker->lease_count.load(), !worker->loop->IsCurrentThread());
  });
  Worker* worker = best == workers_.end() ? nullptr : best->get();
  if (worker == nullptr || (worker->lease_count > 0 && workers_.size() < max_thread_count_)) {
    const Status status = StartWorker();
    if (status.ok()) worker = workers_.back().get();
    if (worker == nullptr) return status;
  }
  return std::make_shared<Lease>(*worker);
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
