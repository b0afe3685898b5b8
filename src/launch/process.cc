#include "launch/process.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <boost/algorithm/string/trim.hpp>
#include <cerrno>
#include <csignal>
#include <thread>
#include <utility>

#include "base/clock.h"
#include "base/errors.h"
#include "base/file.h"

namespace rostrum {
namespace {

constexpr uint64_t kMaxCapturedBytes = 16 * kMiB;

// Indexed by descriptor number. The child inherits a stream that is not open.
using StandardStreams = std::array<FileDescriptor, 3>;

Result<StandardStreams> OpenStandardStreams(const ProcessOptions& options) {
  const std::array<std::filesystem::path, 3> paths = {
      "/dev/null", options.output_path,
      options.error_path.empty() ? options.output_path : options.error_path};
  StandardStreams streams;
  for (size_t index = 0; index < paths.size(); ++index) {
    if (paths[index].empty()) continue;
    Result<FileDescriptor> file = OpenFile(paths[index], O_RDWR | O_CREAT | O_APPEND);
    ROSTRUM_RETURN_IF_ERROR(file);
    streams[index] = *std::move(file);
  }
  return streams;
}

// An anonymous file. Unlike a pipe, it needs no reader while the child runs.
class CapturedOutput {
 public:
  std::filesystem::path GetPath() const { return fmt::format("/proc/self/fd/{}", file_.get()); }

  Result<std::string> ReadText() const {
    const Result<Bytes> bytes = ReadFile(GetPath(), kMaxCapturedBytes);
    ROSTRUM_RETURN_IF_ERROR(bytes);
    return boost::trim_right_copy(std::string(AsText(*bytes)));
  }

 private:
  FileDescriptor file_{memfd_create("output", MFD_CLOEXEC)};
};

// Runs between fork and exec, so it must not allocate. Returns only on failure.
void ExecuteChild(char* const* arguments, const StandardStreams& streams, bool is_daemon,
                  pid_t parent) {
  if (is_daemon) {
    setsid();
  } else if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent) {
    return;
  }
  for (int index = 0; index < std::ssize(streams); ++index) {
    if (streams[index].IsOpen()) dup2(streams[index].get(), index);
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

  const Result<StandardStreams> streams = OpenStandardStreams(options);
  ROSTRUM_RETURN_IF_ERROR(streams);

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
    ExecuteChild(pointers.data(), *streams, options.is_daemon, parent);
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

Result<std::string> RunProgram(const std::vector<std::string>& arguments, const CallOptions& call) {
  const CapturedOutput output;
  const CapturedOutput error_output;
  Result<Process> process = Process::Spawn({arguments, output.GetPath(), error_output.GetPath()});
  ROSTRUM_RETURN_IF_ERROR(process);
  PollUntil(
      [&] { return process->PollExitCode() || (call.is_interrupted && call.is_interrupted()); },
      call.timeout);
  const std::optional<int> exit_code = process->PollExitCode();
  if (exit_code == 0) return output.ReadText();
  const Result<std::string> error_text = error_output.ReadText();
  ROSTRUM_RETURN_IF_ERROR(error_text);
  return MakeError(ErrorCode::kUnavailable, "{} {}: {}", arguments.front(),
                   exit_code ? fmt::format("exited with code {}", *exit_code) : "did not finish",
                   *error_text);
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
