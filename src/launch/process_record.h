// Records of a space's processes in its directory, so that a later command can find them.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "rostrum/status.h"

namespace rostrum {

struct ProcessRecord {
  std::string name;
  std::string host;
  pid_t pid = 0;               // 0 after a clean exit.
  std::string start_stamp;     // Distinguishes the process from a later one with the same pid.
  std::string node_directory;  // Holds this node's files only. Empty for a launcher.

  // True if the process runs, or is stopped, on this host.
  bool IsRunningLocally() const;
  // Does nothing unless IsRunningLocally.
  void SendSignal(int signal_number) const;
  bool IsLauncher() const { return node_directory.empty(); }

  bool operator==(const ProcessRecord&) const = default;
};

// `pid` is a process on this host, or 0.
Status WriteProcessRecord(const std::filesystem::path& space_path, const std::string& name,
                          pid_t pid, const std::filesystem::path& node_directory);
Result<ProcessRecord> ReadProcessRecord(const std::filesystem::path& space_path,
                                        const std::string& name);
bool IsRunningLocally(const std::filesystem::path& space_path, const std::string& name);
// Skips the records that cannot be read.
std::vector<ProcessRecord> ListProcessRecords(const std::filesystem::path& space_path);
Status RemoveProcessRecords(const std::filesystem::path& space_path);

}  // namespace rostrum
