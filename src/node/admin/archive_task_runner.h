#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/thread_pool.h"
#include "net/rpc.h"
#include "protocol/archive_worker_messages.h"

namespace rostrum {

// Runs the node's share of a checkpoint or restore. Each task is a child process and a client of
// this node, so a filesystem that hangs, or a large buffer, cannot harm the node. It runs on the
// data plane's loop. See journal/checkpoints.md.
class ArchiveTaskRunner {
 public:
  // `arguments` are those of this executable. A task ends `lease_time` after its last poll.
  ArchiveTaskRunner(Rpc& rpc, std::vector<std::string> arguments, Duration lease_time);

 private:
  struct RunningTask {
    explicit RunningTask(EventLoop& loop) : output(loop) {}
    RunningTask(const RunningTask&) = delete;
    RunningTask& operator=(const RunningTask&) = delete;
    ~RunningTask() { *is_cancelled = true; }

    const std::shared_ptr<std::atomic<bool>> is_cancelled = std::make_shared<std::atomic<bool>>();
    Future<Result<Bytes>> output;
    TimePoint expiry_time;
    TaskGroup process;
  };

  Task<Result<std::optional<Bytes>>> HandlePoll(PollArchiveTaskRequest request);
  Task<> EndExpiredTasks();

  EventLoop& loop_;
  const std::vector<std::string> arguments_;
  const Duration lease_time_;
  ThreadPool threads_;  // One waits for each process.
  std::map<uint64_t, RunningTask> tasks_;
  TaskGroup expiry_task_;
  RpcHandlers handlers_;
};

}  // namespace rostrum
