// Copies a node's logs and snapshots to and from one file; see docs/formats/saved-logs.md.
// `directory` is that of OpenFileStorage. The functions block.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>

#include "raft/types.h"
#include "rostrum/status.h"

namespace rostrum::raft {

// Changes with every vote and entry that a member acknowledges.
struct LogVersion {
  HardState hard_state;
  LogPosition last;

  bool operator==(const LogVersion&) const = default;
};

// Describes a start that has not found the logs of the start before it. Those remain current for
// each group whose log still has its initial version.
struct MissedLogs {
  uint64_t start_id = 0;                            // Of the missed logs, or 0.
  std::map<uint64_t, LogVersion> initial_versions;  // By group. An absent group had no log.
};

// No Storage may have `directory` open.
Result<std::map<uint64_t, LogVersion>> ReadLogVersions(const std::filesystem::path& directory);

// Writes and syncs the file `path`. Fails with kBackpressure if its filesystem is full. While a
// Storage writes to `directory`, the copy may lack entries, and the call may fail.
Status WriteLogArchive(const std::filesystem::path& directory, const std::filesystem::path& path,
                       const MissedLogs& missed_logs);

// Creates `directory` from the file `path`. Fails with kCorruption if that is damaged or truncated.
Result<MissedLogs> ExtractLogArchive(const std::filesystem::path& path,
                                     const std::filesystem::path& directory);

// Moves the groups of `source`, an extracted archive, to `directory`, except where that has a
// longer log. With `is_source_current`, a log of `source` that is not stale replaces even a longer
// one. The logs that stay become stale, unless `missed_logs` shows that they are current. That is
// null unless `directory` has those logs. The call can be repeated after a crash.
Status MergeLogs(const std::filesystem::path& source, bool is_source_current,
                 const MissedLogs* missed_logs, const std::filesystem::path& directory);

// Sets HardState::is_stale in each group. No Storage may have `directory` open.
Status MarkLogsStale(const std::filesystem::path& directory);

}  // namespace rostrum::raft
