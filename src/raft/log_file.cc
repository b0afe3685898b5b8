#include "raft/log_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <limits>
#include <string_view>

#include "base/errors.h"
#include "base/file.h"
#include "base/trusted_files.h"
#include "protocol/codec.h"
#include "raft/record_file.h"

namespace rostrum::raft {
namespace {

constexpr std::string_view kLogFormat = "rostrum-raft-log";
constexpr uint64_t kSegmentBytes = 4 * kMiB;  // The last record of a segment may exceed it.
// An idle group stays small, and a busy one extends its file once in this many writes.
constexpr uint64_t kPreallocatedWriteCount = 64;
constexpr uint64_t kMinPreallocationBytes = 64 * kKiB;
constexpr uint64_t kMaxPreallocationBytes = 512 * kKiB;

LogIndex GetLastIndex(const LogWrite& write) { return write.previous.index + write.entries.size(); }

}  // namespace

Result<SegmentSummary> ReplaySegment(ByteView contents, StoredGroup& stored) {
  ByteView input = contents;
  const Result<uint32_t> version = ConsumeFileHeader(kLogFormat, input);
  if (version.code() == ErrorCode::kCorruption) return SegmentSummary{};
  ROSTRUM_RETURN_IF_ERROR(version);
  SegmentSummary summary{.has_older_format = *version < kFileFormatVersion};
  while (true) {
    summary.valid_size = contents.size() - input.size();
    const std::optional<ByteView> record = ConsumeRecord(input);
    if (!record) return summary;
    Result<LogWrite> write = Decode<LogWrite>(*record);
    // Its checksum is valid, so another release wrote it, and it must not be truncated (I17).
    if (!write.ok()) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "this release cannot decode the intact log record at offset {}",
                       summary.valid_size);
    }
    summary.max_index = std::max(summary.max_index, GetLastIndex(*write));
    stored.ApplyWrite(std::move(*write));
  }
}

Status VerifySegment(const SegmentExtent& segment) {
  const Result<FileDescriptor> file = OpenFile(segment.path, O_RDONLY);
  ROSTRUM_RETURN_IF_ERROR(file);
  EvictCachedPages(*file, segment.size);
  Bytes contents(segment.size);
  ROSTRUM_RETURN_IF_ERROR(ReadAt(*file, 0, contents));
  for (ByteView input = contents; !input.empty();) {
    if (ConsumeRecord(input)) continue;
    return MakeError(ErrorCode::kCorruption, "the record at offset {} of {} fails its checksum",
                     contents.size() - input.size(), segment.path.string());
  }
  return {};
}

Status LogFile::Load(StoredGroup& stored) {
  const Result<std::vector<uint64_t>> numbers = ListNumberedFiles(directory_, kSegmentPrefix);
  ROSTRUM_RETURN_IF_ERROR(numbers);
  for (const uint64_t number : *numbers) {
    ROSTRUM_RETURN_IF_ERROR(LoadSegment(number, number == numbers->back(), stored));
  }
  return {};
}

Status LogFile::Write(const LogWrite& write) {
  const bool erases_log = write.previous.index == LogIndex{} && !segments_.empty() &&
                          segments_.front().max_index != LogIndex{};
  if (erases_log) {
    for (Segment& segment : segments_) segment.max_index = LogIndex{};
  }
  released_index_ = std::min(released_index_, write.previous.index);
  if (!file_.IsOpen() || erases_log || segments_.back().size >= kSegmentBytes) {
    CloseSegment();
    ROSTRUM_RETURN_IF_ERROR(ClassifyWriteError(CreateSegment()));
  }
  Status status = AppendWrite(write);
  // After a failed sync the kernel may have dropped the dirty pages, so a later sync of the same
  // file proves nothing. Replaying the write from both files is harmless.
  if (!status.ok() && status.code() != ErrorCode::kBackpressure) CloseSegment();
  return status;
}

std::vector<std::filesystem::path> LogFile::ReleaseSegments(LogIndex index) {
  released_index_ = std::max(released_index_, index);
  std::vector<std::filesystem::path> paths;
  // Until the last segment has a record, an earlier one holds the hard state.
  while (has_synced_write_ && segments_.size() > 1 &&
         segments_.front().max_index <= released_index_) {
    paths.push_back(GetSegmentPath(segments_.front().number));
    segments_.pop_front();
  }
  return paths;
}

std::vector<SegmentExtent> LogFile::ListSegments() const {
  std::vector<SegmentExtent> extents;
  for (const Segment& segment : segments_) {
    if (segment.size > 0) extents.push_back({GetSegmentPath(segment.number), segment.size});
  }
  return extents;
}

Status LogFile::AppendWrite(const LogWrite& write) {
  Segment& segment = segments_.back();
  Bytes buffer;
  if (segment.size == 0) AppendFileHeader(kLogFormat, buffer);
  AppendRecord(Encode(write), buffer);
  const uint64_t end_offset = segment.size + buffer.size();
  // A sync that changes the file's size or extents also commits the filesystem's journal. Written
  // zeros avoid that for the following records, which fallocate's unwritten extents would not.
  if (end_offset > allocated_size_) {
    const uint64_t zero_count =
        std::min(kPreallocatedWriteCount * buffer.size(), kMaxPreallocationBytes);
    buffer.resize(AlignUp(end_offset + zero_count, kMinPreallocationBytes) - segment.size);
  }
  ROSTRUM_RETURN_IF_ERROR(ClassifyWriteError(WriteAt(file_, segment.size, buffer)));
  ROSTRUM_RETURN_IF_ERROR(SyncData(file_));
  if (!has_synced_write_) ROSTRUM_RETURN_IF_ERROR(SyncDirectory(directory_));
  has_synced_write_ = true;
  allocated_size_ = std::max(allocated_size_, segment.size + buffer.size());
  segment.size = end_offset;
  segment.max_index = std::max(segment.max_index, GetLastIndex(write));
  return {};
}

Status LogFile::LoadSegment(uint64_t number, bool is_last, StoredGroup& stored) {
  const std::filesystem::path path = GetSegmentPath(number);
  const Result<Bytes> contents = ReadFile(path, std::numeric_limits<uint64_t>::max());
  ROSTRUM_RETURN_IF_ERROR(contents);
  const Result<SegmentSummary> summary = ReplaySegment(*contents, stored);
  ROSTRUM_RETURN_IF_ERROR(summary);
  Result<FileDescriptor> file = OpenFile(path, O_WRONLY);
  ROSTRUM_RETURN_IF_ERROR(file);
  if (is_last && ftruncate(file->get(), static_cast<off_t>(summary->valid_size)) != 0) {
    return MakeSystemError("ftruncate " + path.string());
  }
  segments_.push_back({number, summary->max_index, summary->valid_size});
  allocated_size_ = summary->valid_size;
  // The last records of a killed process may exist only in the page cache.
  ROSTRUM_RETURN_IF_ERROR(SyncData(*file));
  // An older release would truncate new records in a segment of its own version.
  file_ = summary->has_older_format ? FileDescriptor() : std::move(*file);
  return {};
}

Status LogFile::CreateSegment() {
  ROSTRUM_RETURN_IF_ERROR(CreateDurableDirectory(directory_));
  // Repeated failures reuse one file, whose truncation discards the pages of the last attempt.
  if (segments_.empty() || segments_.back().size > 0) {
    segments_.push_back({segments_.empty() ? 1 : segments_.back().number + 1});
  }
  has_synced_write_ = false;
  Result<FileDescriptor> file =
      OpenTrustedFile(GetSegmentPath(segments_.back().number), O_WRONLY | O_CREAT | O_TRUNC);
  ROSTRUM_RETURN_IF_ERROR(file);
  file_ = std::move(*file);
  allocated_size_ = 0;
  return {};
}

std::filesystem::path LogFile::GetSegmentPath(uint64_t number) const {
  return directory_ / fmt::format("{}{}", kSegmentPrefix, number);
}

}  // namespace rostrum::raft
