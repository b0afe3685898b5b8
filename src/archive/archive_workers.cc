#include "archive/archive_workers.h"

#include <condition_variable>
#include <mutex>
#include <thread>

#include "archive/checkpoint_directory.h"
#include "base/errors.h"
#include "base/scope_exit.h"
#include "client/client_impl.h"
#include "client/name_states.h"
#include "client/put/put_sequencer.h"
#include "protocol/admin_messages.h"
#include "protocol/archive_worker_messages.h"
#include "protocol/codec.h"

namespace rostrum {
namespace {

// One of a node's tasks uses the filesystem while the other starts, syncs or uses the network.
constexpr int kConcurrentTasksPerNode = 2;
constexpr uint64_t kCostPerVersion = 8 * kKiB;
constexpr size_t kMaxWorkerWarningCount = 4;
constexpr Duration kIdleWorkerInterval = std::chrono::milliseconds(200);
constexpr Duration kEndTaskTimeout = std::chrono::seconds(1);

}  // namespace

uint64_t EstimateVersionCost(uint64_t size) { return size + kCostPerVersion; }

struct ArchiveWorkers::RunningJob {
  bool HasEnded() const { return !error.ok() || scheduler.IsFinished(); }

  const Job& job;
  WorkScheduler scheduler;
  std::mutex mutex;
  std::condition_variable changed;
  Status error;
};

Result<ArchiveWorkers> ArchiveWorkers::Create(Client& client, const ArchiveOptions& options,
                                              const CheckpointDirectory& directory) {
  const Result<SpaceStatus> status =
      client::NameStateAccess::GetImpl(client).Call(session::StatusRequest(), options.call);
  ROSTRUM_RETURN_IF_ERROR(status);
  ArchiveWorkers workers(client, options, directory);
  std::error_code error;
  workers.absolute_path_ = std::filesystem::absolute(options.path, error);
  if (error) {
    return MakeError(ErrorCode::kIoError, "resolve {:?}: {}", options.path.string(),
                     error.message());
  }
  for (const NodeStatus& node : status->nodes) {
    if (!node.is_ready || node.condition.IsDegraded()) continue;
    workers.worker_indexes_.emplace(node.entry.contact.GetId(), workers.nodes_.size());
    workers.nodes_.push_back({node.entry.contact.GetId(), node.entry.contact.name});
  }
  workers.is_excluded_.resize(workers.nodes_.size());
  return workers;
}

WorkItem ArchiveWorkers::MakeItem(uint64_t cost, std::span<const NodeId> holders) const {
  WorkItem item{cost};
  for (const NodeId holder : holders) {
    if (const auto entry = worker_indexes_.find(holder); entry != worker_indexes_.end())
      item.holders.push_back(entry->second);
  }
  return item;
}

Status ArchiveWorkers::RunJob(Job job) {
  RunningJob running{job, WorkScheduler(std::move(job.items), is_excluded_)};
  {
    std::vector<std::jthread> threads;
    for (uint32_t worker = 0; worker < nodes_.size() && !running.scheduler.IsLocal(); ++worker) {
      for (int count = 0; count < kConcurrentTasksPerNode && !is_excluded_[worker]; ++count) {
        try {
          threads.emplace_back([this, &running, worker] { RunBatches(running, worker); });
        } catch (const std::system_error& error) {
          const std::lock_guard lock(running.mutex);
          running.error =
              MakeError(ErrorCode::kIoError, "cannot start {} threads for {} nodes: {}",
                        kConcurrentTasksPerNode * nodes_.size(), nodes_.size(), error.what());
        }
      }
    }
    RunBatches(running, WorkScheduler::kCommand);
  }
  for (uint32_t worker = 0; worker < nodes_.size(); ++worker)
    is_excluded_[worker] = running.scheduler.IsExcluded(worker);
  return running.error;
}

void ArchiveWorkers::RunBatches(RunningJob& running, uint32_t worker) {
  using Failure = WorkScheduler::Failure;
  const bool is_command = worker == WorkScheduler::kCommand;
  WorkScheduler& scheduler = running.scheduler;
  std::unique_lock lock(running.mutex);
  while (!running.HasEnded()) {
    running.error = CheckNotInterrupted(options_);
    const std::optional<WorkScheduler::Batch> batch =
        running.error.ok() ? scheduler.TakeBatch(worker, Clock::now()) : std::nullopt;
    if (!batch) {
      if (running.error.ok()) running.changed.wait_for(lock, kIdleWorkerInterval);
      continue;
    }
    lock.unlock();
    ArchiveOptions options = options_;
    options.call.is_interrupted = [&] {
      const std::lock_guard interruption_lock(running.mutex);
      return !running.error.ok() || scheduler.IsObsolete(batch->id) ||
             !CheckNotInterrupted(options_).ok();
    };
    Failure failure = Failure::kError;
    const Result<ArchiveTaskResult> result =
        is_command
            ? RunArchiveTask(client_, running.job.make_task(*batch), directory_, options)
            : RunOnNode(nodes_[worker].id, running.job.make_task(*batch), options.call, failure);
    lock.lock();
    if (running.error.ok()) running.error = CheckNotInterrupted(options_);
    if (!running.error.ok()) break;
    if (result.ok()) {
      running.error = running.job.record_result(
          *batch, scheduler.FinishBatch(batch->id, Clock::now()), *result);
      continue;
    }
    if (scheduler.IsObsolete(batch->id)) {
      failure = Failure::kInterrupted;
    } else if (is_command) {
      running.error = result.status();
    } else if (!scheduler.IsExcluded(worker) && ++warning_count_ <= kMaxWorkerWarningCount &&
               options_.on_warning) {
      options_.on_warning(fmt::format("node {:?} leaves its share to others: {}",
                                      nodes_[worker].name, result.status().message()));
    }
    scheduler.FailBatch(batch->id, failure);
    running.changed.notify_all();
  }
  running.changed.notify_all();
}

Result<ArchiveTaskResult> ArchiveWorkers::RunOnNode(NodeId node, ArchiveTask task,
                                                    const CallOptions& call,
                                                    WorkScheduler::Failure& failure) const {
  Client::Impl& impl = client::NameStateAccess::GetImpl(client_);
  const uint64_t task_id = client::GenerateRandomId();
  // After a failure, the lease expires.
  const ScopeExit end_task([&] {
    std::ignore =
        impl.Call(session::EndArchiveTaskRequest{node, {task_id}}, CallOptions{kEndTaskTimeout});
  });
  std::optional<Bytes> input =
      Encode(ArchiveWorkerInput{absolute_path_, directory_.GetMarkerName(), options_.thread_count,
                                call.timeout, std::move(task)});
  Result<std::optional<Bytes>> output = std::optional<Bytes>();
  while (output.ok() && !output->has_value()) {
    output =
        impl.Call(session::PollArchiveTaskRequest{node, {task_id, std::exchange(input, {})}}, call);
    if (output.ok() && !output->has_value() && call.is_interrupted())
      output = Status(ErrorCode::kCancelled, "interrupted");
  }
  if (output.code() == ErrorCode::kNotFound) failure = WorkScheduler::Failure::kInterrupted;
  ROSTRUM_RETURN_IF_ERROR(output);
  Result<ArchiveTaskResult> result = DecodeResult<ArchiveTaskResult>(output->value());
  if (result.code() == ErrorCode::kNotFound) failure = WorkScheduler::Failure::kWorkerUnusable;
  ROSTRUM_RETURN_IF_ERROR(result);
  for (const auto& [pack, size] : result->pack_sizes)
    ROSTRUM_RETURN_IF_ERROR(directory_.CheckPack(pack, size));
  return result;
}

}  // namespace rostrum
