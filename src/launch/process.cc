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
#include <cstdlib>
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

std::filesystem::path GetDescriptorPath(const FileDescriptor& file) {
  return fmt::format("/proc/self/fd/{}", file.get());
}

Result<std::string> ReadText(const FileDescriptor& file) {
  const Result<Bytes> bytes = ReadFile(GetDescriptorPath(file), kMaxCapturedBytes);
  ROSTRUM_RETURN_IF_ERROR(bytes);
  return boost::trim_right_copy(std::string(AsText(*bytes)));
}

// The null-terminated array of strings that exec takes.
class StringArray {
 public:
  explicit StringArray(std::vector<std::string> strings) : strings_(std::move(strings)) {
    for (std::string& text : strings_) pointers_.push_back(text.data());
    pointers_.push_back(nullptr);
  }

  char* const* data() const { return pointers_.data(); }

 private:
  std::vector<std::string> strings_;
  std::vector<char*> pointers_;
};

std::vector<std::string> MakeEnvironment(const ProcessOptions& options) {
  std::vector<std::string> entries;
  for (char** pointer = environ; *pointer != nullptr; ++pointer) {
    const std::string entry = *pointer;
    if (!options.environment.contains(entry.substr(0, entry.find('=')))) entries.push_back(entry);
  }
  for (const auto& [name, value] : options.environment) {
    if (value) entries.push_back(fmt::format("{}={}", name, *value));
  }
  return entries;
}

// Omits the standard streams. close_range(2) would need Linux 5.11.
std::vector<int> ListOpenDescriptors() {
  std::vector<int> descriptors;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd"))
    descriptors.push_back(std::stoi(entry.path().filename()));
  std::erase_if(descriptors, [](int descriptor) { return descriptor <= STDERR_FILENO; });
  return descriptors;
}

// Linux has no system call that signals a session.
void KillSession(pid_t session) {
  killpg(session, SIGKILL);
  for (const pid_t pid : ListProcessIds()) {
    if (getsid(pid) == session) kill(pid, SIGKILL);
  }
}

// What the child needs between fork and exec, when it must not allocate.
struct ChildSetup {
  const ProcessOptions& options;
  const StandardStreams& streams;
  StringArray arguments{options.arguments};
  StringArray environment{MakeEnvironment(options)};
  std::vector<int> closed_descriptors =
      options.is_daemon ? ListOpenDescriptors() : std::vector<int>();
  pid_t parent = getpid();
};

// Raising the score needs no privilege.
void MaximizeOomScore() {
  constexpr std::string_view kMaxAdjustment = "1000";
  const FileDescriptor file(open("/proc/self/oom_score_adj", O_WRONLY | O_CLOEXEC));
  std::ignore = write(file.get(), kMaxAdjustment.data(), kMaxAdjustment.size());
}

// Returns only on failure.
void ExecuteChild(const ChildSetup& setup) {
  const StandardStreams& streams = setup.streams;
  if (setup.options.is_daemon || setup.options.has_own_session) setsid();
  if (!setup.options.is_daemon &&
      (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != setup.parent)) {
    return;
  }
  if (setup.options.is_first_oom_victim) MaximizeOomScore();
  for (const int descriptor : setup.closed_descriptors) fcntl(descriptor, F_SETFD, FD_CLOEXEC);
  for (int index = 0; index < std::ssize(streams); ++index) {
    if (streams[index].IsOpen()) dup2(streams[index].get(), index);
  }
  sigset_t no_signals;
  sigemptyset(&no_signals);
  pthread_sigmask(SIG_SETMASK, &no_signals, nullptr);
  execvpe(*setup.arguments.data(), setup.arguments.data(), setup.environment.data());
}

}  // namespace

Result<Process> Process::Spawn(const ProcessOptions& options) {
  const Result<StandardStreams> streams = OpenStandardStreams(options);
  ROSTRUM_RETURN_IF_ERROR(streams);

  // A successful exec closes the pipe. Otherwise the child writes its errno to it.
  std::array<int, 2> error_pipe{};
  if (pipe2(error_pipe.data(), O_CLOEXEC) != 0) return MakeSystemError("pipe2");
  const FileDescriptor error_reader(error_pipe[0]);
  FileDescriptor error_writer(error_pipe[1]);

  const ChildSetup setup{options, *streams};
  const pid_t pid = fork();
  if (pid < 0) return MakeSystemError("fork");
  int error = 0;
  if (pid == 0) {
    ExecuteChild(setup);
    error = errno;
    std::ignore = write(error_writer.get(), &error, sizeof(error));
    _exit(127);
  }
  Process process(pid);
  error_writer = {};
  if (TEMP_FAILURE_RETRY(read(error_reader.get(), &error, sizeof(error))) <= 0) return process;
  errno = error;
  return MakeSystemError("execute " + options.arguments.front());
}

Process::Process(Process&& other) noexcept
    : pid_(other.pid_),
      is_owned_(std::exchange(other.is_owned_, false)),
      kills_session_(other.kills_session_),
      exit_code_(other.exit_code_) {}

Process& Process::operator=(Process other) noexcept {
  std::swap(pid_, other.pid_);
  std::swap(is_owned_, other.is_owned_);
  std::swap(kills_session_, other.kills_session_);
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

void Process::SignalGroup(int signal_number) const {
  if (is_owned_) killpg(pid_, signal_number);
}

void Process::Kill() {
  SendSignal(SIGKILL);
  Reap(0);
}

void Process::Reap(int wait_flags) {
  siginfo_t info{};
  if (!is_owned_) return;
  // The zombie keeps the id of its process group from being reused.
  if (TEMP_FAILURE_RETRY(waitid(P_PID, pid_, &info, WEXITED | WNOWAIT | wait_flags)) == 0 &&
      info.si_pid == 0) {
    return;
  }
  if (kills_session_) KillSession(pid_);
  int wait_status = 0;
  TEMP_FAILURE_RETRY(waitpid(pid_, &wait_status, 0));
  is_owned_ = false;
  exit_code_ = WIFSIGNALED(wait_status) ? 128 + WTERMSIG(wait_status) : WEXITSTATUS(wait_status);
}

CapturedProcess::CapturedProcess(std::string program, FileDescriptor output,
                                 FileDescriptor error_output, Process process)
    : program_(std::move(program)),
      output_(std::move(output)),
      error_output_(std::move(error_output)),
      process_(std::move(process)) {}

Result<CapturedProcess> CapturedProcess::Spawn(ProcessOptions options) {
  FileDescriptor output(memfd_create("output", MFD_CLOEXEC));
  FileDescriptor error_output(memfd_create("error", MFD_CLOEXEC));
  options.output_path = GetDescriptorPath(output);
  options.error_path = GetDescriptorPath(error_output);
  Result<Process> process = Process::Spawn(options);
  ROSTRUM_RETURN_IF_ERROR(process);
  return CapturedProcess(options.arguments.front(), std::move(output), std::move(error_output),
                         *std::move(process));
}

Result<std::string> CapturedProcess::ReadOutput() const { return ReadText(output_); }

Status CapturedProcess::WaitForSuccess(const CallOptions& call) {
  PollUntil(
      [&] { return process_.PollExitCode() || (call.is_interrupted && call.is_interrupted()); },
      call.timeout);
  const std::optional<int> exit_code = process_.PollExitCode();
  if (exit_code == 0) return {};
  const Result<std::string> error_text = ReadText(error_output_);
  ROSTRUM_RETURN_IF_ERROR(error_text);
  return MakeError(ErrorCode::kUnavailable, "{} {}: {}", program_,
                   exit_code ? fmt::format("exited with code {}", *exit_code) : "did not finish",
                   *error_text);
}

Result<std::string> RunProgram(const ProcessOptions& options, const CallOptions& call) {
  Result<CapturedProcess> process = CapturedProcess::Spawn(options);
  ROSTRUM_RETURN_IF_ERROR(process);
  ROSTRUM_RETURN_IF_ERROR(process->WaitForSuccess(call));
  return process->ReadOutput();
}

std::vector<pid_t> ListProcessIds() {
  std::vector<pid_t> pids;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc", error)) {
    const pid_t pid = std::strtol(entry.path().filename().c_str(), nullptr, 10);
    if (pid > 0) pids.push_back(pid);
  }
  return pids;
}

std::string GetEnvironmentValue(const char* name) {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): Rostrum never modifies the environment.
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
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
