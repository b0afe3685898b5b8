#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "launch/process.h"
#include "protocol/admin_messages.h"
#include "protocol/space_directory.h"
#include "rostrum/client.h"

namespace rostrum {

inline constexpr Duration kStartTimeout = std::chrono::minutes(2);
inline constexpr uint32_t kMaxLaunchedNodes = 20000;

// Returns the log file of the node or launcher called `name`.
std::filesystem::path GetLogPath(const std::filesystem::path& space_path, std::string_view name);

// Returns the socket name in a node's contact file, if any. Every node process has a new one.
std::string ReadSocketName(const SpaceDirectory& space, std::string_view node_name);

// Waits for `expected_node_count` nodes, forms the directory unless it exists, and returns when the
// space is ready.
Result<SpaceStatus> InitializeSpace(const std::filesystem::path& space_path,
                                    uint32_t expected_node_count, const CallOptions& call);

// The named child processes that start a space: nodes, or launchers such as srun and ssh. Each
// writes to its own log file in the space directory.
class LaunchedProcesses {
 public:
  LaunchedProcesses(std::filesystem::path space_path, bool is_daemon)
      : space_path_(std::move(space_path)), is_daemon_(is_daemon) {}

  // Kills the previous process called `name`, if there is one. A non-empty `failure_marker` in the
  // output of a launcher means that one of its nodes has exited.
  Status Spawn(const std::string& name, std::vector<std::string> arguments,
               const std::string& failure_marker = "");
  Process* FindProcess(const std::string& name);

  // Runs InitializeSpace. If that fails or a process exits first, ends all the processes.
  Result<SpaceStatus> WaitUntilReady(uint32_t expected_node_count, const CallOptions& call);

  // Returns an error that names the processes that have exited, with the end of their logs.
  Status CheckAllRunning();
  void DetachAll();

 private:
  struct Entry {
    Process process;
    uint64_t log_offset = 0;  // Where the output of this process starts.
    std::string failure_marker;
  };

  void TerminateAll();

  std::filesystem::path space_path_;
  bool is_daemon_;
  std::map<std::string, Entry> entries_;
};

}  // namespace rostrum
