#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string_view>
#include <utility>
#include <vector>

#include "raft/log_archive.h"
#include "rostrum/status.h"

namespace rostrum {

// The subdirectories of a node's directory.
inline constexpr std::string_view kRaftDirectory = "raft";
inline constexpr std::string_view kSpillFileDirectory = "spill";
// Of the file that records a start, which has the start's id after it.
inline constexpr std::string_view kStartPrefix = "start-";

// Carries a node's consensus logs, which may be in RAM, across its restarts and hosts through its
// directory in --spill-dir. Each start has an id, which both directories record. Logs are current
// only if they are those of the last start that the shared directory records, so recording a start
// consumes every other copy (I21). See docs/formats/saved-logs.md. Methods block.
class SavedLogs {
 public:
  // `free_space` is as in raft::OpenFileStorage, for `shared_directory`.
  SavedLogs(std::filesystem::path local_directory, std::filesystem::path shared_directory,
            std::function<bool()> free_space)
      : local_directory_(std::move(local_directory)),
        shared_directory_(std::move(shared_directory)),
        free_space_(std::move(free_space)) {}

  // Puts each group's newest log into the local directory, marks it as stale unless it is current,
  // and durably records this start. Call it once, before the logs are opened.
  Status Restore();
  uint64_t start_id() const { return start_id_; }

  // Saves the logs of stopped members, from which the next start resumes. Fails with kBackpressure
  // if the shared filesystem is full, and with kNotFound if a directory has been deleted.
  Status Save() const;
  // Saves the logs of running members, for `rostrum recover`.
  Status SaveAsConsumed(bool may_free_space = true) const {
    return WriteArchive(start_id_ - 1, may_free_space);
  }

  // True if an earlier start has left current logs, which Restore has not found.
  bool HasMissedLogs() const { return missed_start_id_ != 0; }
  // Makes those logs current again. It replaces Save for a process that has not written a log.
  Status RevokeStart() const;

 private:
  Status MergeArchive(uint64_t archive_id, bool is_current, const std::vector<uint64_t>& local_ids);
  Status CheckSharedDirectoryIsNew() const;
  Status RecordStart(uint64_t last_start_id) const;
  Status WriteArchive(uint64_t archive_id, bool may_free_space) const;

  const std::filesystem::path local_directory_;
  const std::filesystem::path shared_directory_;
  const std::function<bool()> free_space_;
  uint64_t start_id_ = 0;  // Even, so that no start has the id of SaveAsConsumed.
  uint64_t missed_start_id_ = 0;
  raft::MissedLogs missed_logs_;  // Of this start, or of an earlier one whose archive it continues.
};

// Fails if the node has run in `local_directory` with another choice of `has_spill_directory`. It
// would miss its spill files, and leave its saved logs unconsumed.
Status CheckSpillModeIsUnchanged(const std::filesystem::path& local_directory,
                                 bool has_spill_directory);

}  // namespace rostrum
