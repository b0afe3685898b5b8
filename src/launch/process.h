#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "rostrum/client.h"

namespace rostrum {

struct ProcessOptions {
  std::vector<std::string> arguments;  // The first is the program, which is searched in $PATH.
  // Standard output and error are appended to this file. If it is empty, they are inherited.
  std::filesystem::path output_path;
  std::filesystem::path error_path;  // If set, receives standard error instead.
  // A daemon has its own session, inherits no other descriptor and can outlive this process. Any
  // other child is killed when the thread that spawned it exits, even by SIGKILL.
  bool is_daemon = false;
  bool has_own_session = false;  // A daemon always has one.
  // Changes to the inherited environment. A name without a value is removed.
  std::map<std::string, std::optional<std::string>> environment;
  bool is_first_oom_victim = false;  // Sets the highest oom_score_adj, which descendants inherit.
};

// A child process whose standard input is /dev/null. The destructor kills and reaps it.
class Process {
 public:
  static Result<Process> Spawn(const ProcessOptions& options);

  Process(Process&& other) noexcept;
  Process& operator=(Process other) noexcept;
  ~Process() { Kill(); }

  pid_t pid() const { return pid_; }

  // Returns no value while the process runs, and 128 + N if signal N ended it.
  std::optional<int> PollExitCode();
  std::optional<int> WaitForExit(Duration timeout);

  // These do nothing after the process has been reaped.
  void SendSignal(int signal_number) const;
  void Kill();
  // These two require that the process has its own session.
  void SignalGroup(int signal_number) const;
  // Kills the descendants when the process is reaped, also those in other process groups.
  void KillSessionOnExit() { kills_session_ = true; }

  // Lets a daemon continue after this object is destroyed.
  void Detach() { is_owned_ = false; }

 private:
  explicit Process(pid_t pid) : pid_(pid) {}

  void Reap(int wait_flags);

  pid_t pid_;
  bool is_owned_ = true;  // While it is true, the kernel cannot reuse `pid_`.
  bool kills_session_ = false;
  std::optional<int> exit_code_;
};

// A child process whose standard output and error go to anonymous files. Unlike pipes, those need
// no reader while it runs.
class CapturedProcess {
 public:
  static Result<CapturedProcess> Spawn(ProcessOptions options);

  Process& process() { return process_; }
  // Returns the output so far, without trailing white space.
  Result<std::string> ReadOutput() const;
  // Waits for exit code 0. An error includes the standard error of the process.
  Status WaitForSuccess(const CallOptions& call);

 private:
  CapturedProcess(std::string program, FileDescriptor output, FileDescriptor error_output,
                  Process process);

  std::string program_;
  FileDescriptor output_;
  FileDescriptor error_output_;
  Process process_;
};

// Runs a program and returns its standard output. If it fails, the error has its standard error.
Result<std::string> RunProgram(const ProcessOptions& options, const CallOptions& call = {});

std::vector<pid_t> ListProcessIds();

// Returns an empty string if the variable is not set.
std::string GetEnvironmentValue(const char* name);

// Returns the path of the running executable.
std::filesystem::path GetExecutablePath();

// Evaluates `condition` every few milliseconds. Returns whether it became true within `timeout`.
bool PollUntil(const std::function<bool()>& condition, Duration timeout);

}  // namespace rostrum
