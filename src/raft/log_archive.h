// Copies a node's logs and snapshots to and from one file; see docs/formats/saved-logs.md.
// `directory` is that of OpenFileStorage. The functions block.
#pragma once

#include <filesystem>

#include "rostrum/status.h"

namespace rostrum::raft {

// Writes and syncs the file `path`. Fails with kBackpressure if its filesystem is full. While a
// Storage writes to `directory`, the copy may lack entries, and the call may fail.
Status WriteLogArchive(const std::filesystem::path& directory, const std::filesystem::path& path);

// Creates `directory` from the file `path`. Fails with kCorruption if that is damaged or truncated.
Status ExtractLogArchive(const std::filesystem::path& path, const std::filesystem::path& directory);

// Moves the groups of `source`, an extracted archive, to `directory`, except where that has a
// longer log. With `is_source_current`, a log of `source` that is not stale replaces even a longer
// one. Sets HardState::is_stale in the logs that stay. It can be repeated after a crash.
Status MergeLogs(const std::filesystem::path& source, bool is_source_current,
                 const std::filesystem::path& directory);

// Sets HardState::is_stale in each group. No Storage may have `directory` open.
Status MarkLogsStale(const std::filesystem::path& directory);

}  // namespace rostrum::raft
