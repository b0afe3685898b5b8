#pragma once

#include <functional>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "archive/archive_task.h"
#include "archive/work_scheduler.h"

namespace rostrum {

// Returns the cost of a WorkItem with one version.
uint64_t EstimateVersionCost(uint64_t size);

// Runs the tasks of one checkpoint or restore on all healthy nodes that see its directory.
class ArchiveWorkers {
 public:
  struct Job {
    std::vector<WorkItem> items;
    std::function<ArchiveTask(const WorkScheduler::Batch&)> make_task;  // Thread-safe.
    // The second argument tells for each item whether this is its first result. Calls do not
    // overlap, and an error ends the job.
    std::function<Status(const WorkScheduler::Batch&, const std::vector<bool>&,
                         const ArchiveTaskResult&)>
        record_result;
  };

  // `options.path` is the path of `directory`, which must outlive the workers.
  static Result<ArchiveWorkers> Create(Client& client, const ArchiveOptions& options,
                                       const CheckpointDirectory& directory);

  // `holders` may include nodes that are no workers.
  WorkItem MakeItem(uint64_t cost, std::span<const NodeId> holders) const;
  // Returns once every item has a result.
  Status RunJob(Job job);

 private:
  struct RunningJob;

  struct WorkerNode {
    NodeId id{};
    std::string name;
  };

  ArchiveWorkers(Client& client, const ArchiveOptions& options,
                 const CheckpointDirectory& directory)
      : client_(client), options_(options), directory_(directory) {}

  void RunBatches(RunningJob& running, uint32_t worker);
  // Sets `failure` if it fails.
  Result<ArchiveTaskResult> RunOnNode(NodeId node, ArchiveTask task, const CallOptions& call,
                                      WorkScheduler::Failure& failure) const;

  Client& client_;
  const ArchiveOptions& options_;
  const CheckpointDirectory& directory_;
  std::string absolute_path_;
  std::vector<WorkerNode> nodes_;
  std::map<NodeId, uint32_t> worker_indexes_;
  std::vector<bool> is_excluded_;  // A worker that has failed in one job gets no further one.
  size_t warning_count_ = 0;
};

}  // namespace rostrum
