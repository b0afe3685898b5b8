#include "raft/log_archive.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "base/file.h"
#include "base/file_access.h"
#include "base/trusted_files.h"
#include "protocol/codec.h"
#include "raft/log_file.h"
#include "raft/record_file.h"
#include "raft/snapshot_file.h"

namespace rostrum::raft {
namespace {

constexpr std::string_view kArchiveFormat = "rostrum-saved-logs";
constexpr uint64_t kArchivePartBytes = 4 * kMiB;
// With its other fields and its record header.
constexpr uint64_t kMaxArchiveRecordBytes = kArchivePartBytes + kKiB;

struct ArchivePart {
  uint64_t group = 0;
  uint64_t segment_number = 0;  // 0 is the snapshot.
  uint64_t offset = 0;
  Bytes data;              // Empty only in the last record.
  MissedLogs missed_logs;  // Set only in the last record.
};

std::filesystem::path GetGroupPath(const std::filesystem::path& directory, uint64_t group) {
  return directory / fmt::format("{}{}", kGroupPrefix, group);
}

std::filesystem::path GetPartPath(const std::filesystem::path& directory, const ArchivePart& part) {
  return GetGroupPath(directory, part.group) /
         (part.segment_number == 0 ? std::string(kSnapshotFileName)
                                   : fmt::format("{}{}", kSegmentPrefix, part.segment_number));
}

Result<uint64_t> ReadSize(const FileDescriptor& file) {
  struct stat attributes {};
  if (fstat(file.get(), &attributes) != 0) return MakeSystemError("fstat");
  return static_cast<uint64_t>(attributes.st_size);
}

class ArchiveWriter {
 public:
  explicit ArchiveWriter(FileDescriptor file) : file_(std::move(file)) {
    AppendFileHeader(kArchiveFormat, buffer_);
  }

  // A segment is deleted only once the snapshot covers it, so the snapshot is read last.
  Status AppendGroup(const std::filesystem::path& directory, uint64_t group) {
    auto numbers = ListNumberedFiles(GetGroupPath(directory, group), kSegmentPrefix);
    ROSTRUM_RETURN_IF_ERROR(numbers);
    numbers->push_back(0);
    for (const uint64_t number : *numbers)
      ROSTRUM_RETURN_IF_ERROR(AppendFile(directory, {group, number}));
    return {};
  }

  Status Finish(const MissedLogs& missed_logs) {
    ROSTRUM_RETURN_IF_ERROR(AppendPart({.missed_logs = missed_logs}));
    return ClassifyWriteError(SyncData(file_));
  }

 private:
  Status AppendFile(const std::filesystem::path& directory, ArchivePart part) {
    // The mode is not checked, because a refusal after `chmod -R g+w` would lose the logs.
    const std::filesystem::path path = GetPartPath(directory, part);
    if (Status status = CheckIsOwned(path); status.code() == ErrorCode::kPermissionDenied)
      return status;
    const Result<FileDescriptor> source = OpenFile(path, O_RDONLY);
    if (source.code() == ErrorCode::kNotFound) return {};
    ROSTRUM_RETURN_IF_ERROR(source);
    const Result<uint64_t> size = ReadSize(*source);
    ROSTRUM_RETURN_IF_ERROR(size);
    for (; part.offset < *size; part.offset += part.data.size()) {
      part.data.resize(std::min(kArchivePartBytes, *size - part.offset));
      ROSTRUM_RETURN_IF_ERROR(ReadAt(*source, part.offset, part.data));
      ROSTRUM_RETURN_IF_ERROR(AppendPart(part));
    }
    return {};
  }

  Status AppendPart(const ArchivePart& part) {
    AppendRecord(Encode(part), buffer_);
    ROSTRUM_RETURN_IF_ERROR(ClassifyWriteError(WriteAt(file_, size_, buffer_)));
    size_ += buffer_.size();
    buffer_.clear();
    return {};
  }

  FileDescriptor file_;
  uint64_t size_ = 0;
  Bytes buffer_;
};

Status ExtractPart(const ArchivePart& part, const std::filesystem::path& directory) {
  const std::filesystem::path path = GetPartPath(directory, part);
  ROSTRUM_RETURN_IF_ERROR(CreateDurableDirectory(path.parent_path()));
  const Result<FileDescriptor> file = OpenTrustedFile(path, O_WRONLY | O_CREAT);
  ROSTRUM_RETURN_IF_ERROR(file);
  ROSTRUM_RETURN_IF_ERROR(WriteAt(*file, part.offset, part.data));
  ROSTRUM_RETURN_IF_ERROR(SyncData(*file));
  return SyncDirectory(path.parent_path());
}

struct LogSummary {
  LogPosition position;  // That of an erased log is its vote floor.
  bool is_stale = true;
  LogVersion version;
};

Result<LogSummary> SummarizeLog(const std::filesystem::path& group_path) {
  std::error_code error;
  if (!std::filesystem::exists(group_path, error) && !error) return LogSummary();
  StoredGroup stored;
  ROSTRUM_RETURN_IF_ERROR(LogFile(group_path).Load(stored));
  const LogPosition position = std::max(stored.GetLastPosition(), stored.hard_state.vote_floor);
  return LogSummary{position,
                    stored.hard_state.is_stale || position == LogPosition{},
                    {stored.hard_state, stored.GetLastPosition()}};
}

Result<bool> IsLogSuperseded(const std::filesystem::path& group_path,
                             const std::filesystem::path& source_path, bool is_source_current) {
  const Result<LogSummary> source = SummarizeLog(source_path);
  ROSTRUM_RETURN_IF_ERROR(source);
  if (is_source_current && !source->is_stale) return true;
  const Result<LogSummary> local = SummarizeLog(group_path);
  ROSTRUM_RETURN_IF_ERROR(local);
  return local->position <= source->position;
}

Result<bool> IsLogUnchanged(const std::filesystem::path& source, uint64_t group,
                            const MissedLogs& missed_logs) {
  const Result<LogSummary> summary = SummarizeLog(GetGroupPath(source, group));
  ROSTRUM_RETURN_IF_ERROR(summary);
  const auto initial = missed_logs.initial_versions.find(group);
  return summary->version ==
         (initial == missed_logs.initial_versions.end() ? LogVersion() : initial->second);
}

Status MarkLogStale(const std::filesystem::path& group_path) {
  LogFile log(group_path);
  StoredGroup stored;
  ROSTRUM_RETURN_IF_ERROR(log.Load(stored));
  stored.hard_state.is_stale = true;
  return log.Write({stored.hard_state, stored.GetLastPosition(), {}, stored.commit_index});
}

}  // namespace

Result<std::map<uint64_t, LogVersion>> ReadLogVersions(const std::filesystem::path& directory) {
  const Result<std::vector<uint64_t>> groups = ListNumberedFiles(directory, kGroupPrefix);
  ROSTRUM_RETURN_IF_ERROR(groups);
  std::map<uint64_t, LogVersion> versions;
  for (const uint64_t group : *groups) {
    const Result<LogSummary> summary = SummarizeLog(GetGroupPath(directory, group));
    ROSTRUM_RETURN_IF_ERROR(summary);
    versions[group] = summary->version;
  }
  return versions;
}

Status WriteLogArchive(const std::filesystem::path& directory, const std::filesystem::path& path,
                       const MissedLogs& missed_logs) {
  const Result<std::vector<uint64_t>> groups = ListNumberedFiles(directory, kGroupPrefix);
  ROSTRUM_RETURN_IF_ERROR(groups);
  Result<FileDescriptor> file = OpenTrustedFile(path, O_WRONLY | O_CREAT | O_TRUNC);
  ROSTRUM_RETURN_IF_ERROR(ClassifyWriteError(file.status()));
  ArchiveWriter writer(std::move(*file));
  for (const uint64_t group : *groups)
    ROSTRUM_RETURN_IF_ERROR(writer.AppendGroup(directory, group));
  return writer.Finish(missed_logs);
}

Result<MissedLogs> ExtractLogArchive(const std::filesystem::path& path,
                                     const std::filesystem::path& directory) {
  const Result<FileDescriptor> file = OpenTrustedFile(path, O_RDONLY);
  ROSTRUM_RETURN_IF_ERROR(file);
  const Result<uint64_t> size = ReadSize(*file);
  ROSTRUM_RETURN_IF_ERROR(size);
  ROSTRUM_RETURN_IF_ERROR(CreateDurableDirectory(directory));
  Bytes buffer;  // Starts at a record, and holds at least that one if it is intact.
  for (uint64_t end_offset = 0;;) {
    const bool is_first = end_offset == 0;
    const uint64_t length = std::min(kMaxArchiveRecordBytes - buffer.size(), *size - end_offset);
    buffer.resize(buffer.size() + length);
    ROSTRUM_RETURN_IF_ERROR(ReadAt(*file, end_offset, MutableByteView(buffer).last(length)));
    end_offset += length;
    ByteView input = buffer;
    if (is_first) ROSTRUM_RETURN_IF_ERROR(ConsumeFileHeader(kArchiveFormat, input));
    const std::optional<ByteView> record = ConsumeRecord(input);
    if (!record) {
      return MakeError(ErrorCode::kCorruption, "the record at offset {} is damaged or truncated",
                       end_offset - input.size());
    }
    const Result<ArchivePart> part = Decode<ArchivePart>(*record);
    ROSTRUM_RETURN_IF_ERROR(part);
    if (part->data.empty()) return part->missed_logs;
    ROSTRUM_RETURN_IF_ERROR(ExtractPart(*part, directory));
    buffer.erase(buffer.begin(), buffer.end() - std::ssize(input));
  }
}

Status MergeLogs(const std::filesystem::path& source, bool is_source_current,
                 const MissedLogs* missed_logs, const std::filesystem::path& directory) {
  ROSTRUM_RETURN_IF_ERROR(CreateDurableDirectory(directory));
  std::set<uint64_t> groups;
  for (const std::filesystem::path& parent : {source, directory}) {
    const Result<std::vector<uint64_t>> numbers = ListNumberedFiles(parent, kGroupPrefix);
    ROSTRUM_RETURN_IF_ERROR(numbers);
    groups.insert(numbers->begin(), numbers->end());
  }
  for (const uint64_t group : groups) {
    if (missed_logs != nullptr) {
      const Result<bool> is_unchanged = IsLogUnchanged(source, group, *missed_logs);
      ROSTRUM_RETURN_IF_ERROR(is_unchanged);
      if (*is_unchanged) continue;
    }
    const std::filesystem::path path = GetGroupPath(directory, group);
    const std::filesystem::path source_path = GetGroupPath(source, group);
    const Result<bool> is_superseded = IsLogSuperseded(path, source_path, is_source_current);
    ROSTRUM_RETURN_IF_ERROR(is_superseded);
    ROSTRUM_RETURN_IF_ERROR(*is_superseded ? RemoveRecursively(path) : MarkLogStale(path));
    if (*is_superseded && std::rename(source_path.c_str(), path.c_str()) != 0 && errno != ENOENT)
      return MakeSystemError("rename " + source_path.string());
  }
  return SyncDirectory(directory);
}

Status MarkLogsStale(const std::filesystem::path& directory) {
  const Result<std::vector<uint64_t>> groups = ListNumberedFiles(directory, kGroupPrefix);
  ROSTRUM_RETURN_IF_ERROR(groups);
  for (const uint64_t group : *groups)
    ROSTRUM_RETURN_IF_ERROR(MarkLogStale(GetGroupPath(directory, group)));
  return {};
}

}  // namespace rostrum::raft
