#include "raft/log_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <string_view>

#include "base/errors.h"
#include "base/file.h"
#include "protocol/codec.h"
#include "raft/record_file.h"

namespace rostrum::raft {
namespace {

constexpr std::string_view kFormat = "rostrum-raft-log";
constexpr std::string_view kSegmentPrefix = "log-";
constexpr uint64_t kSegmentBytes = 4 * kMiB;  // The last record of a segment may exceed it.
constexpr uint64_t kMaxSegmentFileBytes = kGiB;
// An idle group stays small, and a busy one extends its file once in this many writes.
constexpr uint64_t kPreallocatedWriteCount = 64;
constexpr uint64_t kMinPreallocationBytes = 64 * kKiB;
constexpr uint64_t kMaxPreallocationBytes = 512 * kKiB;

LogIndex GetLastIndex(const LogWrite& write) { return write.previous.index + write.entries.size(); }

}  // namespace

Result<SegmentSummary> ReplaySegment(ByteView contents, StoredGroup& stored) {
  ByteView input = contents;
  const Status header_status = ConsumeFileHeader(kFormat, input);
  if (header_status.code() == ErrorCode::kCorruption) return SegmentSummary{};
  ROSTRUM_RETURN_IF_ERROR(header_status);
  SegmentSummary summary;
  while (true) {
    summary.valid_size = contents.size() - input.size();
    Result<LogWrite> write = Decode<LogWrite>(ConsumeRecord(input).value_or(ByteView()));
    if (!write.ok()) return summary;
    summary.max_index = std::max(summary.max_index, GetLastIndex(*write));
    stored.ApplyWrite(std::move(*write));
  }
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
  if (!file_.IsOpen() || erases_log || write_offset_ >= kSegmentBytes) {
    ROSTRUM_RETURN_IF_ERROR(ClassifyWriteError(CreateSegment()));
  }
  Bytes buffer;
  if (write_offset_ == 0) AppendFileHeader(kFormat, buffer);
  AppendRecord(Encode(write), buffer);
  const uint64_t end_offset = write_offset_ + buffer.size();
  // A sync that changes the file's size or extents also commits the filesystem's journal. Written
  // zeros avoid that for the following records, which fallocate's unwritten extents would not.
  if (end_offset > allocated_size_) {
    const uint64_t zero_count =
        std::min(kPreallocatedWriteCount * buffer.size(), kMaxPreallocationBytes);
    buffer.resize(AlignUp(end_offset + zero_count, kMinPreallocationBytes) - write_offset_);
  }
  ROSTRUM_RETURN_IF_ERROR(ClassifyWriteError(WriteAt(file_, write_offset_, buffer)));
  ROSTRUM_RETURN_IF_ERROR(SyncData(file_));
  if (!std::exchange(has_synced_write_, true)) ROSTRUM_RETURN_IF_ERROR(SyncDirectory(directory_));
  allocated_size_ = std::max(allocated_size_, write_offset_ + buffer.size());
  write_offset_ = end_offset;
  segments_.back().max_index = std::max(segments_.back().max_index, GetLastIndex(write));
  return {};
}

std::vector<std::filesystem::path> LogFile::ReleaseSegments(LogIndex index) {
  std::vector<std::filesystem::path> paths;
  // Until the last segment has a record, an earlier one holds the hard state.
  while (has_synced_write_ && segments_.size() > 1 && segments_.front().max_index <= index) {
    paths.push_back(GetSegmentPath(segments_.front().number));
    segments_.pop_front();
  }
  return paths;
}

Status LogFile::LoadSegment(uint64_t number, bool is_last, StoredGroup& stored) {
  const std::filesystem::path path = GetSegmentPath(number);
  const Result<Bytes> contents = ReadFile(path, kMaxSegmentFileBytes);
  ROSTRUM_RETURN_IF_ERROR(contents);
  const Result<SegmentSummary> summary = ReplaySegment(*contents, stored);
  ROSTRUM_RETURN_IF_ERROR(summary);
  Result<FileDescriptor> file = OpenFile(path, O_WRONLY);
  ROSTRUM_RETURN_IF_ERROR(file);
  if (is_last && ftruncate(file->get(), static_cast<off_t>(summary->valid_size)) != 0) {
    return MakeSystemError("ftruncate " + path.string());
  }
  segments_.push_back({number, summary->max_index});
  file_ = std::move(*file);
  write_offset_ = allocated_size_ = summary->valid_size;
  // The last records of a killed process may exist only in the page cache.
  return SyncData(file_);
}

Status LogFile::CreateSegment() {
  ROSTRUM_RETURN_IF_ERROR(CreateDurableDirectory(directory_));
  const uint64_t number = segments_.empty() ? 1 : segments_.back().number + 1;
  Result<FileDescriptor> file = OpenFile(GetSegmentPath(number), O_WRONLY | O_CREAT | O_TRUNC);
  ROSTRUM_RETURN_IF_ERROR(file);
  segments_.push_back({number});
  file_ = std::move(*file);
  write_offset_ = allocated_size_ = 0;
  has_synced_write_ = false;
  return {};
}

std::filesystem::path LogFile::GetSegmentPath(uint64_t number) const {
  return directory_ / fmt::format("{}{}", kSegmentPrefix, number);
}

}  // namespace rostrum::raft
