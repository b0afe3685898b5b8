#include "archive/archive_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cstdio>

#include "base/checksum.h"
#include "base/errors.h"
#include "base/file.h"
#include "base/file_access.h"
#include "client/memory/object_encoding.h"
#include "client/put/put_sequencer.h"
#include "protocol/codec.h"

namespace rostrum {
namespace {

constexpr std::array<char, 4> kMagic = {'R', 'S', 'T', 'X'};
constexpr uint32_t kFormatVersion = 2;
constexpr uint64_t kWriteBytes = 4 * kMiB;

struct Header {
  std::array<char, 4> magic;
  uint32_t format_version;
  uint64_t manifest_offset;
  uint64_t manifest_size;
  uint64_t manifest_checksum;
};

}  // namespace

Result<std::unique_ptr<ArchiveWriter>> ArchiveWriter::Create(const std::filesystem::path& path) {
  std::error_code error;
  if (std::filesystem::exists(path, error) && !std::filesystem::is_regular_file(path, error)) {
    return MakeError(ErrorCode::kInvalidArgument, "{:?} is not a regular file", path.string());
  }
  // A path such as /dev/stdout can stand for a log, which the rename would replace.
  const auto descriptor_link = FollowSymbolicLinks(path, /*stops_at_descriptor=*/true);
  ROSTRUM_RETURN_IF_ERROR(descriptor_link);
  if (std::filesystem::is_symlink(*descriptor_link, error) &&
      !std::filesystem::is_empty(path, error)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{:?} is the descriptor of a file that is not empty; pass the archive's path",
                     path.string());
  }
  const Result<std::filesystem::path> target = FollowSymbolicLinks(path);
  ROSTRUM_RETURN_IF_ERROR(target);
  const std::filesystem::path parent = target->has_parent_path() ? target->parent_path() : ".";
  const FileDescriptor directory(open(parent.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.IsOpen()) return MakeSystemError("create " + path.string());
  return CreateAt(directory, *target);
}

Result<std::unique_ptr<ArchiveWriter>> ArchiveWriter::CreateAt(const FileDescriptor& directory,
                                                               const std::filesystem::path& path) {
  std::unique_ptr<ArchiveWriter> writer(new ArchiveWriter());
  writer->path_ = path;
  writer->temporary_name_ =
      fmt::format("{}.tmp-{:06x}", path.filename().string(), client::GenerateRandomId() >> 40);
  writer->end_offset_ = sizeof(Header);
  writer->directory_ = FileDescriptor(fcntl(directory.get(), F_DUPFD_CLOEXEC, 0));
  if (!writer->directory_.IsOpen()) return MakeSystemError("create " + path.string());
  writer->file_ = FileDescriptor(openat(directory.get(), writer->temporary_name_.c_str(),
                                        O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!writer->file_.IsOpen()) return MakeSystemError("create " + path.string());
  return writer;
}

ArchiveWriter::~ArchiveWriter() {
  if (file_.IsOpen()) unlinkat(directory_.get(), temporary_name_.c_str(), 0);
}

Result<uint64_t> ArchiveWriter::AppendObject(const Object& object, BackgroundWriter* background) {
  const VersionInfo& info = object.info;
  const Result<client::EncodedPayload> encoded = client::EncodePayload(object.GetPayload());
  ROSTRUM_RETURN_IF_ERROR(encoded);
  const uint64_t start = end_offset_.fetch_add(info.size);
  Bytes block;
  std::vector<uint64_t> checksums;
  for (uint64_t offset = 0; offset < info.size; offset += block.size()) {
    block.resize(std::min(kWriteBytes, info.size - offset));
    checksums.push_back(encoded->memory.ReadWithChecksum(offset, block));
    ROSTRUM_RETURN_IF_ERROR(background != nullptr
                                ? background->WriteData(file_, start + offset, block)
                                : WriteAt(file_, start + offset, block));
  }
  // The import would detect this too, but only after the source has gone.
  if (CombineChecksums(checksums, kWriteBytes, info.size) != info.checksum) {
    return MakeError(ErrorCode::kCorruption, "version {} of {:?} failed its checksum", info.version,
                     info.name);
  }
  return start;
}

Status ArchiveWriter::Finish(const ArchiveManifest& manifest) {
  const Bytes encoded = Encode(manifest);
  const Header header{kMagic, kFormatVersion, end_offset_, encoded.size(),
                      ComputeChecksum(encoded)};
  ROSTRUM_RETURN_IF_ERROR(WriteAt(file_, header.manifest_offset, encoded));
  ROSTRUM_RETURN_IF_ERROR(WriteAt(file_, 0, std::as_bytes(std::span(&header, 1))));
  if (fsync(file_.get()) != 0 || renameat(directory_.get(), temporary_name_.c_str(),
                                          directory_.get(), path_.filename().c_str()) != 0) {
    return MakeSystemError("write " + path_.string());
  }
  file_ = {};
  return fsync(directory_.get()) == 0 ? Status() : MakeSystemError("write " + path_.string());
}

Result<ArchiveReader> ArchiveReader::Open(const std::filesystem::path& path) {
  return Open(OpenFile(path, O_RDONLY), path);
}

Result<ArchiveReader> ArchiveReader::Open(Result<FileDescriptor> file,
                                          const std::filesystem::path& path) {
  if (!file.ok()) return Status(ErrorCode::kIoError, file.status().message());
  ArchiveReader reader;
  reader.file_ = *std::move(file);
  Header header{};
  if (!ReadAt(reader.file_, 0, std::as_writable_bytes(std::span(&header, 1))).ok() ||
      header.magic != kMagic) {
    return MakeError(ErrorCode::kInvalidArgument, "{:?} is not an archive from `rostrum export`",
                     path.string());
  }
  if (header.format_version > kFormatVersion) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{:?} has format version {}; this release reads up to {}", path.string(),
                     header.format_version, kFormatVersion);
  }
  reader.file_size_ = lseek(reader.file_.get(), 0, SEEK_END);
  Bytes encoded;
  ROSTRUM_RETURN_IF_ERROR(reader.ReadVerified(header.manifest_offset, header.manifest_size,
                                              header.manifest_checksum, encoded));
  Result<ArchiveManifest> manifest = Decode<ArchiveManifest>(encoded);
  ROSTRUM_RETURN_IF_ERROR(manifest);
  reader.manifest_ = *std::move(manifest);
  return reader;
}

Result<Payload> ArchiveReader::ReadPayload(const ArchivedVersion& version, Bytes& buffer) const {
  ROSTRUM_RETURN_IF_ERROR(ReadVerified(version.offset, version.size, version.checksum, buffer));
  Object object{.kind = version.metadata.kind};
  ROSTRUM_RETURN_IF_ERROR(client::DecodeStoredBytes(buffer, object));
  return object.GetPayload();
}

Status ArchiveReader::ReadVerified(uint64_t offset, uint64_t size, uint64_t checksum,
                                   Bytes& buffer) const {
  if (offset > file_size_ || size > file_size_ - offset) {
    return MakeError(ErrorCode::kCorruption, "the archive is truncated at {} bytes", file_size_);
  }
  buffer.resize(size);
  ROSTRUM_RETURN_IF_ERROR(ReadAt(file_, offset, buffer));
  if (ComputeChecksum(buffer) == checksum) return {};
  return MakeError(ErrorCode::kCorruption,
                   "the {} bytes at offset {} of the archive fail their checksum", size, offset);
}

}  // namespace rostrum
