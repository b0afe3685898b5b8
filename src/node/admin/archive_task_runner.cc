#include "node/admin/archive_task_runner.h"

#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <thread>

#include "base/clock.h"
#include "base/errors.h"
#include "base/file.h"
#include "base/scope_exit.h"
#include "net/frame.h"

namespace rostrum {
namespace {

constexpr size_t kMaxWorkerProcessCount = 8;
constexpr Duration kTaskPollTime = std::chrono::milliseconds(250);
constexpr Duration kExitCheckInterval = std::chrono::milliseconds(2);
// A process that waits for a filesystem may not die, and must not keep the node from exiting.
constexpr Duration kKillTimeout = std::chrono::seconds(1);

// fork(2) would copy the page tables of the node.
Result<pid_t> SpawnWorker(std::vector<std::string> arguments, const FileDescriptor& input,
                          const FileDescriptor& output) {
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  const ScopeExit destroy_actions([&] { posix_spawn_file_actions_destroy(&actions); });
  pid_t pid = 0;
  int error = posix_spawn_file_actions_adddup2(&actions, input.get(), STDIN_FILENO);
  if (error == 0) error = posix_spawn_file_actions_adddup2(&actions, output.get(), STDOUT_FILENO);
  // The file at the executable's path may have been replaced by another release.
  if (error == 0)
    error = posix_spawn(&pid, "/proc/self/exe", &actions, nullptr, pointers.data(), environ);
  if (error == 0) return pid;
  errno = error;
  return MakeSystemError("start an archive worker");
}

Result<Bytes> RunWorkerProcess(const std::vector<std::string>& arguments, const Bytes& input,
                               const std::atomic<bool>& is_cancelled) {
  if (is_cancelled) return Status(ErrorCode::kCancelled, "the archive task was ended");
  const FileDescriptor input_file(memfd_create("archive-task", MFD_CLOEXEC));
  const FileDescriptor output_file(memfd_create("archive-result", MFD_CLOEXEC));
  if (!input_file.IsOpen() || !output_file.IsOpen()) return MakeSystemError("memfd_create");
  ROSTRUM_RETURN_IF_ERROR(WriteAt(input_file, 0, input));
  const Result<pid_t> pid = SpawnWorker(arguments, input_file, output_file);
  ROSTRUM_RETURN_IF_ERROR(pid);
  int wait_status = -1;
  for (TimePoint deadline = kNoDeadline;
       waitpid(*pid, &wait_status, WNOHANG) == 0 && Clock::now() < deadline;) {
    if (is_cancelled && deadline == kNoDeadline) {
      kill(*pid, SIGKILL);
      deadline = Clock::now() + kKillTimeout;
    }
    std::this_thread::sleep_for(kExitCheckInterval);
  }
  if (wait_status != 0) {
    return MakeError(ErrorCode::kIoError, "the archive worker ended with wait status {:#x}",
                     wait_status);
  }
  lseek(output_file.get(), 0, SEEK_SET);
  return ReadToEnd(output_file, "the output of an archive worker", kMaxFramePayloadBytes);
}

}  // namespace

ArchiveTaskRunner::ArchiveTaskRunner(Rpc& rpc, std::vector<std::string> arguments,
                                     Duration lease_time)
    : loop_(rpc.loop()),
      arguments_(std::move(arguments)),
      lease_time_(lease_time),
      threads_("archive", kMaxWorkerProcessCount),
      handlers_(rpc.dispatcher()) {
  handlers_.Register(this, &ArchiveTaskRunner::HandlePoll);
  handlers_.Register<EndArchiveTaskNotice>(
      [this](const EndArchiveTaskNotice& notice) { tasks_.erase(notice.task_id); });
}

Task<Result<std::optional<Bytes>>> ArchiveTaskRunner::HandlePoll(PollArchiveTaskRequest request) {
  if (!request.input && !tasks_.contains(request.task_id))
    co_return Status(ErrorCode::kNotFound, "the lease of the archive task has expired");
  const auto [entry, is_new] = tasks_.try_emplace(request.task_id, loop_);
  RunningTask& task = entry->second;
  task.expiry_time = loop_.MakeDeadline(lease_time_);
  if (is_new) {
    auto run_process = [arguments = arguments_, input = std::move(request.input).value(),
                        is_cancelled = task.is_cancelled] {
      return RunWorkerProcess(arguments, input, *is_cancelled);
    };
    task.process.Spawn(ResolveFuture(threads_.Run(loop_, std::move(run_process)), task.output));
    if (expiry_task_.GetTaskCount() == 0) expiry_task_.Spawn(EndExpiredTasks());
  }
  const Future<Result<Bytes>> output = task.output;
  const bool has_ended = co_await output.Wait(loop_.MakeDeadline(kTaskPollTime));
  if (!has_ended) co_return std::optional<Bytes>();
  ROSTRUM_CO_RETURN_IF_ERROR(output.GetValue());
  co_return std::optional(*output.GetValue());
}

Task<> ArchiveTaskRunner::EndExpiredTasks() {
  while (!tasks_.empty()) {
    co_await Sleep(loop_, kTaskPollTime);
    std::erase_if(tasks_,
                  [this](const auto& entry) { return loop_.HasPassed(entry.second.expiry_time); });
  }
}

}  // namespace rostrum
