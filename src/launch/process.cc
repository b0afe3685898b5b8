#include "launch/process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <thread>
#include <utility>

#include "base/clock.h"
#include "base/errors.h"
#include "base/file.h"

namespace rostrum {
namespace {

// Runs between fork and exec, so it must not allocate. Returns only on failure.
void ExecuteChild(char* const* arguments, int input, int output, bool is_daemon, pid_t parent) {
  if (is_daemon) {
    setsid();
  } else if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent) {
    return;
  }
  dup2(input, STDIN_FILENO);
  if (output >= 0) {
    dup2(output, STDOUT_FILENO);
    dup2(output, STDERR_FILENO);
  }
  sigset_t no_signals;
  sigemptyset(&no_signals);
  pthread_sigmask(SIG_SETMASK, &no_signals, nullptr);
  execvp(arguments[0], arguments);
}

}  // namespace

Result<Process> Process::Spawn(const ProcessOptions& options) {
  std::vector<std::string> arguments = options.arguments;
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(),
                         [](std::string& text) { return text.data(); });

  const Result<FileDescriptor> input = OpenFile("/dev/null", O_RDONLY);
  ROSTRUM_RETURN_IF_ERROR(input);
  const Result<FileDescriptor> output =
      options.output_path.empty() ? FileDescriptor()
                                  : OpenFile(options.output_path, O_WRONLY | O_CREAT | O_APPEND);
  ROSTRUM_RETURN_IF_ERROR(output);

  // A successful exec closes the pipe. Otherwise the child writes its errno to it.
  std::array<int, 2> error_pipe{};
  if (pipe2(error_pipe.data(), O_CLOEXEC) != 0) return MakeSystemError("pipe2");
  const FileDescriptor error_reader(error_pipe[0]);
  FileDescriptor error_writer(error_pipe[1]);

  const pid_t parent = getpid();
  const pid_t pid = fork();
  if (pid < 0) return MakeSystemError("fork");
  int error = 0;
  if (pid == 0) {
    ExecuteChild(pointers.data(), input->get(), output->get(), options.is_daemon, parent);
    error = errno;
    std::ignore = write(error_writer.get(), &error, sizeof(error));
    _exit(127);
  }
  Process process(pid);
  error_writer = {};
  if (TEMP_FAILURE_RETRY(read(error_reader.get(), &error, sizeof(error))) <= 0) return process;
  errno = error;
  return MakeSystemError("execute " + arguments.front());
}

Process::Process(Process&& other) noexcept
    : pid_(other.pid_),
      is_owned_(std::exchange(other.is_owned_, false)),
      exit_code_(other.exit_code_) {}

Process& Process::operator=(Process other) noexcept {
  std::swap(pid_, other.pid_);
  std::swap(is_owned_, other.is_owned_);
  std::swap(exit_code_, other.exit_code_);
  return *this;
}

std::optional<int> Process::PollExitCode() {
  Reap(WNOHANG);
  return exit_code_;
}

std::optional<int> Process::WaitForExit(Duration timeout) {
  PollUntil([this] { return PollExitCode().has_value(); }, timeout);
  return exit_code_;
}

void Process::SendSignal(int signal_number) const {
  if (is_owned_) kill(pid_, signal_number);
}

void Process::Kill() {
  SendSignal(SIGKILL);
  Reap(0);
}

void Process::Reap(int wait_flags) {
  int wait_status = 0;
  if (!is_owned_ || TEMP_FAILURE_RETRY(waitpid(pid_, &wait_status, wait_flags)) == 0) return;
  is_owned_ = false;
  exit_code_ = WIFSIGNALED(wait_status) ? 128 + WTERMSIG(wait_status) : WEXITSTATUS(wait_status);
}

std::filesystem::path GetExecutablePath() {
  return std::filesystem::read_symlink("/proc/self/exe");
}

bool PollUntil(const std::function<bool()>& condition, Duration timeout) {
  const TimePoint deadline = AddTimeout(Clock::now(), timeout);
  while (!condition()) {
    if (Clock::now() >= deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return true;
}

}  // namespace rostrum
