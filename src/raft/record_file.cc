#include "raft/record_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <charconv>
#include <cstring>
#include <string>

#include "base/checksum.h"
#include "base/errors.h"
#include "base/file.h"
#include "protocol/codec.h"

namespace rostrum::raft {
namespace {

// Stored in its in-memory representation.
struct RecordHeader {
  uint64_t checksum = 0;
  uint64_t payload_size = 0;
};

// Its encoding never changes: a release that cannot decode it would take the file for corrupt.
struct FileHeader {
  std::string format;
  uint32_t version = 0;
};

// Including the size gives an empty payload a non-zero checksum, so zeros are never a record.
uint64_t ComputeRecordChecksum(ByteView payload) {
  const uint64_t size = payload.size();
  return ComputeChecksum(payload, ComputeChecksum(std::as_bytes(std::span(&size, 1))));
}

}  // namespace

void AppendRecord(ByteView payload, Bytes& output) {
  const RecordHeader header{ComputeRecordChecksum(payload), payload.size()};
  const size_t offset = output.size();
  output.reserve(offset + sizeof(header) + payload.size());
  output.resize(offset + sizeof(header));
  std::memcpy(output.data() + offset, &header, sizeof(header));
  output.insert(output.end(), payload.begin(), payload.end());
}

std::optional<ByteView> ConsumeRecord(ByteView& input) {
  RecordHeader header;
  if (input.size() < sizeof(header)) return std::nullopt;
  std::memcpy(&header, input.data(), sizeof(header));
  if (header.payload_size > input.size() - sizeof(header)) return std::nullopt;
  const ByteView payload = input.subspan(sizeof(header), header.payload_size);
  if (ComputeRecordChecksum(payload) != header.checksum) return std::nullopt;
  input = input.subspan(sizeof(header) + payload.size());
  return payload;
}

void AppendFileHeader(std::string_view format, Bytes& output) {
  AppendRecord(Encode(ToVersion1Aggregate(FileHeader{std::string(format), kFileFormatVersion})),
               output);
}

Result<uint32_t> ConsumeFileHeader(std::string_view format, ByteView& input) {
  const Result<FileHeader> header = Decode<FileHeader>(ConsumeRecord(input).value_or(ByteView()));
  ROSTRUM_RETURN_IF_ERROR(header);
  if (header->format == format && header->version <= kFileFormatVersion) return header->version;
  return MakeError(ErrorCode::kInvalidArgument,
                   "a file has format {:?} version {}; this release reads {:?} up to version {}",
                   header->format, header->version, format, kFileFormatVersion);
}

Status ClassifyWriteError(Status status) {
  if (status.ok() || (errno != ENOSPC && errno != EDQUOT)) return status;
  return {ErrorCode::kBackpressure, status.message()};
}

Status SyncData(const FileDescriptor& file) {
  return fdatasync(file.get()) == 0 ? Status() : MakeSystemError("fdatasync");
}

void EvictCachedPages(const FileDescriptor& file, uint64_t size) {
  // The kernel ignores a partial page.
  const uint64_t length = AlignUp(size, static_cast<uint64_t>(getpagesize()));
  posix_fadvise(file.get(), 0, static_cast<off_t>(length), POSIX_FADV_DONTNEED);
}

Status CreateDurableDirectory(const std::filesystem::path& directory) {
  ROSTRUM_RETURN_IF_ERROR(CreatePrivateDirectory(directory));
  return SyncDirectory(directory / "..");
}

Result<std::vector<uint64_t>> ListNumberedFiles(const std::filesystem::path& directory,
                                                std::string_view prefix) {
  std::vector<uint64_t> numbers;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (!name.starts_with(prefix)) continue;
    uint64_t number = 0;
    std::from_chars(name.data() + prefix.size(), name.data() + name.size(), number);
    if (name == fmt::format("{}{}", prefix, number)) numbers.push_back(number);
  }
  if (error) {
    return MakeError(ErrorCode::kIoError, "list {}: {}", directory.string(), error.message());
  }
  std::ranges::sort(numbers);
  return numbers;
}

}  // namespace rostrum::raft
