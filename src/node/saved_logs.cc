#include "node/saved_logs.h"

#include <fcntl.h>

#include <algorithm>
#include <cstdio>
#include <random>
#include <vector>

#include "base/errors.h"
#include "base/file.h"
#include "base/log.h"
#include "raft/log_archive.h"
#include "raft/record_file.h"

namespace rostrum {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kArchivePrefix = "logs-";
constexpr std::string_view kPendingArchivePrefix = "saving-";

fs::path MakeNumberedPath(const fs::path& directory, std::string_view prefix, uint64_t number) {
  return directory / fmt::format("{}{}", prefix, number);
}

// Returns the numbers in increasing order, after a 0.
Result<std::vector<uint64_t>> ListIds(const fs::path& directory, std::string_view prefix) {
  Result<std::vector<uint64_t>> ids = raft::ListNumberedFiles(directory, prefix);
  if (ids.ok()) ids->insert(ids->begin(), 0);
  return ids;
}

Status RemoveFilesBefore(const fs::path& directory, std::string_view prefix, uint64_t end_id) {
  const Result<std::vector<uint64_t>> ids = raft::ListNumberedFiles(directory, prefix);
  ROSTRUM_RETURN_IF_ERROR(ids);
  for (const uint64_t id : *ids) {
    if (id < end_id)
      ROSTRUM_RETURN_IF_ERROR(RemoveRecursively(MakeNumberedPath(directory, prefix, id)));
  }
  return SyncDirectory(directory);
}

Status CreateStartMarker(const fs::path& directory, uint64_t start_id) {
  const Result<FileDescriptor> file =
      OpenFile(MakeNumberedPath(directory, kStartPrefix, start_id), O_WRONLY | O_CREAT);
  ROSTRUM_RETURN_IF_ERROR(file);
  ROSTRUM_RETURN_IF_ERROR(raft::SyncData(*file));
  return SyncDirectory(directory);
}

Status RenameDurably(const fs::path& source, const fs::path& destination) {
  if (std::rename(source.c_str(), destination.c_str()) != 0)
    return MakeSystemError("rename " + source.string());
  return SyncDirectory(destination.parent_path());
}

// The random half separates the starts on two hosts of which the first was not recorded.
uint64_t MakeStartId(uint64_t previous_id) {
  return ((previous_id >> 32U) + 1) << 32U | (std::random_device()() & ~1U) | 2U;
}

}  // namespace

Status SavedLogs::Restore() {
  const auto start_ids = ListIds(shared_directory_, kStartPrefix);
  ROSTRUM_RETURN_IF_ERROR(start_ids);
  const auto archive_ids = ListIds(shared_directory_, kArchivePrefix);
  ROSTRUM_RETURN_IF_ERROR(archive_ids);
  const auto local_ids = ListIds(local_directory_, kStartPrefix);
  ROSTRUM_RETURN_IF_ERROR(local_ids);
  const uint64_t last_start_id = start_ids->back();
  const uint64_t archive_id = archive_ids->back();
  if (last_start_id == 0 && archive_id == 0 && local_ids->back() != 0)
    ROSTRUM_RETURN_IF_ERROR(CheckSharedDirectoryIsNew());
  const bool is_archive_current = last_start_id != 0 && archive_id == last_start_id;
  bool is_current = last_start_id != 0 && std::ranges::binary_search(*local_ids, last_start_id);
  // Of two current copies, only the archive is known to be complete.
  if (is_archive_current || (!is_current && archive_id != 0)) {
    const Status status = MergeArchive(archive_id, is_archive_current, *local_ids);
    if (status.ok()) {
      is_current = is_archive_current;
    } else if (status.code() == ErrorCode::kCorruption) {
      Log(LogLevel::kError, "{}; continuing without them", status.message());
    } else {
      return status;
    }
  }
  if (!is_current) {
    missed_start_id_ = last_start_id;
    if (last_start_id != 0) {
      Log(LogLevel::kWarning,
          "the logs of the node's last run were not saved; it votes only after it has caught up "
          "from other nodes, or after `rostrum recover`");
    }
    ROSTRUM_RETURN_IF_ERROR(raft::CreateDurableDirectory(local_directory_ / kRaftDirectory));
    ROSTRUM_RETURN_IF_ERROR(raft::MarkLogsStale(local_directory_ / kRaftDirectory));
    auto versions = raft::ReadLogVersions(local_directory_ / kRaftDirectory);
    ROSTRUM_RETURN_IF_ERROR(versions);
    missed_logs_ = {last_start_id, *std::move(versions)};
  }
  start_id_ = MakeStartId(std::max({last_start_id, archive_id, local_ids->back()}));
  return RecordStart(last_start_id);
}

// Only a crash in the first start leaves a local marker without a shared one, and it leaves no log.
Status SavedLogs::CheckSharedDirectoryIsNew() const {
  std::error_code error;
  if (fs::is_empty(local_directory_ / kRaftDirectory, error) || error) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "the node has run in {:?}, but {:?} has no record of that; mount or correct "
                   "--spill-dir. If its files are lost, delete {}* in the first directory",
                   local_directory_.string(), shared_directory_.string(), kStartPrefix);
}

// The archive may be that of a start which had missed the local logs, so it can lack their entries.
Status SavedLogs::MergeArchive(uint64_t archive_id, bool is_current,
                               const std::vector<uint64_t>& local_ids) {
  const fs::path path = MakeNumberedPath(shared_directory_, kArchivePrefix, archive_id);
  const fs::path pending_directory = local_directory_ / "raft.pending";
  ROSTRUM_RETURN_IF_ERROR(RemoveRecursively(pending_directory));
  const Result<raft::MissedLogs> missed = raft::ExtractLogArchive(path, pending_directory);
  if (const Status& status = missed.status(); !status.ok()) {
    std::ignore = RemoveRecursively(pending_directory);
    return MakeError(status.code(), "cannot restore the saved logs {:?} in {:?}: {}", path.string(),
                     local_directory_.string(), status.message());
  }
  const bool has_missed_logs = is_current && missed->start_id != 0 &&
                               std::ranges::binary_search(local_ids, missed->start_id);
  if (is_current && !has_missed_logs) missed_logs_ = *missed;
  // Without a marker, what a crash leaves of the local logs is not current.
  ROSTRUM_RETURN_IF_ERROR(RemoveFilesBefore(local_directory_, kStartPrefix, UINT64_MAX));
  ROSTRUM_RETURN_IF_ERROR(raft::MergeLogs(pending_directory, is_current,
                                          has_missed_logs ? &*missed : nullptr,
                                          local_directory_ / kRaftDirectory));
  return RemoveRecursively(pending_directory);
}

// The local directory has both ids while the shared one changes, so its logs stay current.
Status SavedLogs::RecordStart(uint64_t last_start_id) const {
  ROSTRUM_RETURN_IF_ERROR(CreateStartMarker(local_directory_, start_id_));
  ROSTRUM_RETURN_IF_ERROR(CreateStartMarker(shared_directory_, start_id_));
  // Not every filesystem shares the lock of the directory between hosts.
  const auto start_ids = ListIds(shared_directory_, kStartPrefix);
  ROSTRUM_RETURN_IF_ERROR(start_ids);
  if (std::ranges::any_of(*start_ids,
                          [&](uint64_t id) { return id > last_start_id && id != start_id_; })) {
    return MakeError(ErrorCode::kAlreadyExists, "another process is starting in {:?}",
                     shared_directory_.string());
  }
  ROSTRUM_RETURN_IF_ERROR(RemoveFilesBefore(shared_directory_, kStartPrefix, start_id_));
  ROSTRUM_RETURN_IF_ERROR(RemoveFilesBefore(shared_directory_, kPendingArchivePrefix, start_id_));
  return RemoveFilesBefore(local_directory_, kStartPrefix, start_id_);
}

Status SavedLogs::Save() const {
  ROSTRUM_RETURN_IF_ERROR(
      OpenFile(MakeNumberedPath(shared_directory_, kStartPrefix, start_id_), O_RDONLY));
  if (OpenFile(MakeNumberedPath(local_directory_, kStartPrefix, start_id_), O_RDONLY).code() !=
      ErrorCode::kNotFound) {
    return WriteArchive(start_id_, /*may_free_space=*/true);
  }
  // The members write deleted files again, but may not have noticed yet.
  std::ignore = SaveAsConsumed();
  return MakeError(ErrorCode::kNotFound, "files in {:?} were deleted while the node ran",
                   local_directory_.string());
}

Status SavedLogs::RevokeStart() const {
  const fs::path marker = MakeNumberedPath(shared_directory_, kStartPrefix, start_id_);
  return RenameDurably(marker, MakeNumberedPath(shared_directory_, kStartPrefix, missed_start_id_));
}

Status SavedLogs::WriteArchive(uint64_t archive_id, bool may_free_space) const {
  const fs::path path = MakeNumberedPath(shared_directory_, kPendingArchivePrefix, archive_id);
  Status status;
  do {
    status = raft::WriteLogArchive(local_directory_ / kRaftDirectory, path, missed_logs_);
  } while (status.code() == ErrorCode::kBackpressure && may_free_space && free_space_());
  if (status.ok())
    status = RenameDurably(path, MakeNumberedPath(shared_directory_, kArchivePrefix, archive_id));
  // Earlier archives only take space from here on.
  std::ignore = status.ok() ? RemoveFilesBefore(shared_directory_, kArchivePrefix, archive_id)
                            : RemoveRecursively(path);
  return status;
}

Status CheckSpillModeIsUnchanged(const fs::path& local_directory, bool has_spill_directory) {
  const auto start_ids = raft::ListNumberedFiles(local_directory, kStartPrefix);
  ROSTRUM_RETURN_IF_ERROR(start_ids);
  std::error_code error;
  if (has_spill_directory ? !fs::exists(local_directory / kSpillFileDirectory, error)
                          : start_ids->empty()) {
    return {};
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "the node has run in {:?} {} --spill-dir, and must be started in the same way; "
                   "to change that, replace the node or restore a checkpoint in a new space",
                   local_directory.string(), has_spill_directory ? "without" : "with");
}

}  // namespace rostrum
