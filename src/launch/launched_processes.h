#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "launch/process.h"

namespace rostrum {

// Returns the log file of the node called `name`.
std::filesystem::path GetLogPath(const std::filesystem::path& space_path, std::string_view name);

// Nodes that run as child processes. Each writes to its own log file in the space directory.
class LaunchedProcesses {
 public:
  LaunchedProcesses(std::filesystem::path space_path, bool is_daemon)
      : space_path_(std::move(space_path)), is_daemon_(is_daemon) {}

  // Kills the previous process called `name`, if there is one.
  Status Spawn(const std::string& name, std::vector<std::string> arguments);
  Process* FindProcess(const std::string& name);

  // Returns an error with the end of the log if the process, which must be known, has exited.
  Status CheckRunning(const std::string& name);
  void DetachAll();
  void KillAll() { entries_.clear(); }

 private:
  struct Entry {
    Process process;
    uint64_t log_offset = 0;  // Where the output of this process starts.
  };

  std::filesystem::path space_path_;
  bool is_daemon_;
  std::map<std::string, Entry> entries_;
};

}  // namespace rostrum
