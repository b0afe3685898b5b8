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
  pid_t pid = 0;               // 0 after an exit other than a crash.
  std::string start_stamp;     // Distinguishes the process from a later one with the same pid.
  std::string node_directory;  // Holds this node's files only.
  // The nodes that this one knows of. If there are fewer contact files, the directory is not
  // shared.
  uint32_t min_member_count = 1;
  std::string error;             // The cause of the exit, if it was a failure.
  std::string shared_directory;  // The node's subdirectory of --spill-dir, if it has one.

  // True if the process runs, or is stopped, on this host.
  bool IsRunningLocally() const;
  // Does nothing unless IsRunningLocally.
  void SendSignal(int signal_number) const;
};

// Describes the calling process.
ProcessRecord MakeProcessRecord(const std::string& name,
                                const std::filesystem::path& node_directory);
Status WriteProcessRecord(const std::filesystem::path& space_path, const ProcessRecord& record);
Result<ProcessRecord> ReadProcessRecord(const std::filesystem::path& space_path,
                                        const std::string& name);
bool IsRunningLocally(const std::filesystem::path& space_path, const std::string& name);
// Skips the records that cannot be read.
std::vector<ProcessRecord> ListProcessRecords(const std::filesystem::path& space_path);
Status RemoveProcessRecords(const std::filesystem::path& space_path);

// A process records its exit while it still runs. From this call on, it holds a shared lock that
// only its end releases.
void LockUntilExit(const std::filesystem::path& space_path);
// True while a process holds that lock, on any host whose locks the filesystem shares.
bool IsAnyProcessExiting(const std::filesystem::path& space_path);

}  // namespace rostrum
