#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "rostrum/client.h"

namespace rostrum {

struct ProcessOptions {
  std::vector<std::string> arguments;  // The first is the program, which is searched in $PATH.
  // Standard output and error are appended to this file. If it is empty, they are inherited.
  std::filesystem::path output_path;
  std::filesystem::path error_path;  // If set, receives standard error instead.
  // A daemon has its own session and can outlive this process. Any other child is killed when the
  // thread that spawned it exits, even by SIGKILL.
  bool is_daemon = false;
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

  // Lets a daemon continue after this object is destroyed.
  void Detach() { is_owned_ = false; }

 private:
  explicit Process(pid_t pid) : pid_(pid) {}

  void Reap(int wait_flags);

  pid_t pid_;
  bool is_owned_ = true;  // While it is true, the kernel cannot reuse `pid_`.
  std::optional<int> exit_code_;
};

// Runs a program and returns its standard output. If it fails, the error has its standard error.
Result<std::string> RunProgram(const std::vector<std::string>& arguments,
                               const CallOptions& call = {});

// Returns the path of the running executable.
std::filesystem::path GetExecutablePath();

// Evaluates `condition` every few milliseconds. Returns whether it became true within `timeout`.
bool PollUntil(const std::function<bool()>& condition, Duration timeout);

}  // namespace rostrum
