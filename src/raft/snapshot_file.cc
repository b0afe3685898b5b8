#include "raft/snapshot_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <string_view>

#include "base/errors.h"
#include "base/file.h"
#include "base/log.h"
#include "base/trusted_files.h"
#include "protocol/codec.h"
#include "raft/record_file.h"

namespace rostrum::raft {
namespace {

constexpr std::string_view kSnapshotFormat = "rostrum-raft-snapshot";
constexpr std::string_view kPendingFileName = "snapshot.pending";
constexpr uint64_t kMaxHeaderBytes = 256;
// Log syncs queue behind the disk's outstanding writes, so a snapshot keeps few of them.
constexpr uint64_t kMaxUnsyncedBytes = kMiB;

}  // namespace

Result<SnapshotMetadata> SnapshotFile::Load() {
  DeletePendingFile();
  const Status status = ReadFooter();
  if (status.code() == ErrorCode::kCorruption) {
    Log(LogLevel::kError, "ignoring the snapshot in {}: {}", directory_.string(), status.message());
  } else if (status.code() != ErrorCode::kNotFound) {
    ROSTRUM_RETURN_IF_ERROR(status);
  }
  return footer_.metadata;
}

Status SnapshotFile::WritePart(uint32_t part_index, ByteView part) {
  Status status = AppendPart(part_index, part);
  if (!status.ok()) DeletePendingFile();
  return status;
}

Status SnapshotFile::Commit(const SnapshotMetadata& metadata) {
  if (metadata.position.index == LogIndex{}) {
    DeletePendingFile();
    file_ = {};
    footer_ = {};
    if (unlink((directory_ / kSnapshotFileName).c_str()) == 0 || errno == ENOENT) return {};
    return MakeSystemError("unlink the snapshot in " + directory_.string());
  }
  if (metadata.part_count == 0) ROSTRUM_RETURN_IF_ERROR(CreatePendingFile());
  Footer footer{metadata, std::exchange(pending_offsets_, {})};
  if (const Status status = PublishPendingFile(footer); !status.ok()) {
    DeletePendingFile();
    return status;
  }
  // Until the rename is durable, the caller relies on the replaced file, which stays open.
  ROSTRUM_RETURN_IF_ERROR(SyncDirectory(directory_));
  FileDescriptor replaced_file = std::exchange(file_, std::move(pending_file_));
  footer_ = std::move(footer);
  reclaimer_.CloseUnlinkedFile(std::move(replaced_file));
  return {};
}

Result<Bytes> SnapshotFile::ReadPart(LogIndex snapshot_index, uint32_t part_index) const {
  if (snapshot_index != footer_.metadata.position.index ||
      part_index >= footer_.metadata.part_count) {
    return MakeError(ErrorCode::kNotFound, "no snapshot at index {} has part {}",
                     ToInteger(snapshot_index), part_index);
  }
  return ReadRecord(footer_.offsets[part_index], footer_.offsets[part_index + 1]);
}

Result<SnapshotMetadata> SnapshotFile::VerifyFooter() const {
  if (footer_.metadata.position.index == LogIndex{}) return footer_.metadata;
  EvictCachedPages(file_, 0);
  ROSTRUM_RETURN_IF_ERROR(SnapshotFile(directory_, reclaimer_).ReadFooter());
  return footer_.metadata;
}

Status SnapshotFile::ReadFooter() {
  Result<FileDescriptor> file = OpenFile(directory_ / kSnapshotFileName, O_RDONLY);
  ROSTRUM_RETURN_IF_ERROR(file);
  file_ = std::move(*file);
  const off_t size = lseek(file_.get(), 0, SEEK_END);
  if (size < 0) return MakeSystemError("lseek");
  const Result<Bytes> header = ReadRange(0, std::min<uint64_t>(size, kMaxHeaderBytes));
  ROSTRUM_RETURN_IF_ERROR(header);
  ByteView header_input = *header;
  ROSTRUM_RETURN_IF_ERROR(ConsumeFileHeader(kSnapshotFormat, header_input));

  uint64_t footer_offset = 0;
  const uint64_t footer_end = size - sizeof(footer_offset);
  ROSTRUM_RETURN_IF_ERROR(
      ReadAt(file_, footer_end, std::as_writable_bytes(std::span(&footer_offset, 1))));
  const Result<Bytes> record = ReadRecord(footer_offset, footer_end);
  ROSTRUM_RETURN_IF_ERROR(record);
  Result<Footer> footer = Decode<Footer>(*record);
  ROSTRUM_RETURN_IF_ERROR(footer);
  if (footer->offsets.size() != uint64_t{footer->metadata.part_count} + 1) {
    return MakeError(ErrorCode::kCorruption, "the footer has {} offsets for {} parts",
                     footer->offsets.size(), footer->metadata.part_count);
  }
  footer_ = std::move(*footer);
  return {};
}

Result<Bytes> SnapshotFile::ReadRange(uint64_t begin, uint64_t end) const {
  // Every offset is within the file, whose size is the only limit of a record.
  if (end < begin) {
    return MakeError(ErrorCode::kCorruption, "offsets {} to {} cannot be a record", begin, end);
  }
  Bytes buffer(end - begin);
  ROSTRUM_RETURN_IF_ERROR(ReadAt(file_, begin, buffer));
  return buffer;
}

Result<Bytes> SnapshotFile::ReadRecord(uint64_t begin, uint64_t end) const {
  const Result<Bytes> buffer = ReadRange(begin, end);
  ROSTRUM_RETURN_IF_ERROR(buffer);
  ByteView input = *buffer;
  if (const std::optional<ByteView> payload = ConsumeRecord(input)) return CopyBytes(*payload);
  return MakeError(ErrorCode::kCorruption, "the record at offset {} fails its checksum", begin);
}

Status SnapshotFile::CreatePendingFile() {
  ROSTRUM_RETURN_IF_ERROR(CreateDurableDirectory(directory_));
  Result<FileDescriptor> file =
      OpenTrustedFile(directory_ / kPendingFileName, O_RDWR | O_CREAT | O_TRUNC);
  ROSTRUM_RETURN_IF_ERROR(file);
  pending_file_ = std::move(*file);
  Bytes header;
  AppendFileHeader(kSnapshotFormat, header);
  pending_offsets_ = {header.size()};
  pending_synced_size_ = 0;
  return WriteAt(pending_file_, 0, header);
}

Status SnapshotFile::AppendPart(uint32_t part_index, ByteView part) {
  if (part_index == 0) ROSTRUM_RETURN_IF_ERROR(CreatePendingFile());
  if (pending_offsets_.size() != uint64_t{part_index} + 1) {
    return MakeError(ErrorCode::kIoError, "a snapshot part before {} is missing", part_index);
  }
  Bytes record;
  AppendRecord(part, record);
  ROSTRUM_RETURN_IF_ERROR(WriteAt(pending_file_, pending_offsets_.back(), record));
  pending_offsets_.push_back(pending_offsets_.back() + record.size());
  if (pending_offsets_.back() - pending_synced_size_ < kMaxUnsyncedBytes) return {};
  pending_synced_size_ = pending_offsets_.back();
  return SyncData(pending_file_);
}

Status SnapshotFile::PublishPendingFile(const Footer& footer) {
  if (footer.offsets.size() != uint64_t{footer.metadata.part_count} + 1) {
    return MakeError(ErrorCode::kIoError, "the pending snapshot does not have {} parts",
                     footer.metadata.part_count);
  }
  Bytes record;
  AppendRecord(Encode(footer), record);
  const uint64_t offset = footer.offsets.back();
  ROSTRUM_RETURN_IF_ERROR(WriteAt(pending_file_, offset, record));
  ROSTRUM_RETURN_IF_ERROR(
      WriteAt(pending_file_, offset + record.size(), std::as_bytes(std::span(&offset, 1))));
  ROSTRUM_RETURN_IF_ERROR(SyncData(pending_file_));
  if (rename((directory_ / kPendingFileName).c_str(), (directory_ / kSnapshotFileName).c_str()) !=
      0) {
    return MakeSystemError("rename the snapshot in " + directory_.string());
  }
  return {};
}

void SnapshotFile::DeletePendingFile() {
  pending_file_ = {};
  pending_offsets_.clear();
  unlink((directory_ / kPendingFileName).c_str());
}

}  // namespace rostrum::raft
