#include "archive/checkpoint_directory.h"

#include <fcntl.h>
#include <sys/file.h>

#include <array>
#include <cerrno>
#include <cstring>
#include <limits>
#include <tuple>

#include "base/checksum.h"
#include "base/errors.h"
#include "base/file.h"
#include "client/put/put_sequencer.h"
#include "protocol/codec.h"
#include "protocol/names.h"

namespace rostrum {
namespace {

constexpr const char* kManifestName = "rostrum-manifest";
constexpr const char* kPendingManifestPrefix = "rostrum-manifest.tmp-";
constexpr const char* kPackPrefix = "rostrum-pack-";
constexpr const char* kDamagedPrefix = "rostrum-damaged-";
constexpr const char* kPreviousPrefix = "rostrum-previous-";
constexpr const char* kLockName = "rostrum-lock";
constexpr std::array<char, 4> kCheckpointMagic = {'R', 'S', 'T', 'C'};
constexpr uint32_t kCheckpointFormatVersion = 1;
constexpr uint64_t kPackBytes = 64 * kMiB;
constexpr size_t kMaxWrittenPackCount = 31;
constexpr size_t kMaxReadPackCount = 256;

struct ManifestHeader {
  std::array<char, 4> magic;
  uint32_t format_version;
  uint64_t checksum;
};

Status MakeConcurrentWriterError(const std::filesystem::path& directory) {
  return MakeError(ErrorCode::kUnavailable, "another checkpoint is being written to {:?}",
                   directory.string());
}

}  // namespace

std::filesystem::path CheckpointDirectory::GetPackPath(PackId pack) const {
  return path_ / fmt::format("{}{:016x}", kPackPrefix, ToInteger(pack));
}

Result<uint64_t> CheckpointDirectory::GetPackSize(PackId pack) const {
  std::error_code error;
  const uint64_t size = std::filesystem::file_size(GetPackPath(pack), error);
  if (!error) return size;
  return MakeError(
      error == std::errc::no_such_file_or_directory ? ErrorCode::kCorruption : ErrorCode::kIoError,
      "checkpoint file {:?}: {}", GetPackPath(pack).string(), error.message());
}

Status CheckpointDirectory::CheckPack(PackId pack, uint64_t expected_size) const {
  const Result<uint64_t> size = GetPackSize(pack);
  if (!size.ok() || *size == expected_size) return size.status();
  return MakeError(ErrorCode::kCorruption, "checkpoint file {:?} has {} bytes; expected {}",
                   GetPackPath(pack).string(), *size, expected_size);
}

void CheckpointDirectory::EvictPackFromPageCache(PackId pack) const {
  const Result<FileDescriptor> file = OpenFile(GetPackPath(pack), O_RDONLY);
  if (file.ok()) posix_fadvise(file->get(), 0, 0, POSIX_FADV_DONTNEED);
}

Result<CheckpointManifest> CheckpointDirectory::ReadManifest() const {
  const std::string path = path_ / kManifestName;
  const Result<Bytes> contents = ReadFile(path, std::numeric_limits<uint64_t>::max());
  if (contents.code() == ErrorCode::kNotFound) {
    return MakeError(ErrorCode::kNotFound, "{:?} holds no checkpoint: it has no file {:?}",
                     path_.string(), std::string_view(kManifestName));
  }
  ROSTRUM_RETURN_IF_ERROR(contents);
  ManifestHeader header{};
  if (contents->size() >= sizeof(header)) std::memcpy(&header, contents->data(), sizeof(header));
  const ByteView encoded = ByteView(*contents).subspan(std::min(contents->size(), sizeof(header)));
  if (header.magic == kCheckpointMagic && header.format_version != kCheckpointFormatVersion) {
    return MakeError(ErrorCode::kInvalidArgument, "{:?} has format version {}; this build reads {}",
                     path, header.format_version, kCheckpointFormatVersion);
  }
  if (header.magic != kCheckpointMagic || header.checksum != ComputeChecksum(encoded)) {
    return MakeError(ErrorCode::kCorruption, "checkpoint file {:?} fails its checksum", path);
  }
  Result<CheckpointManifest> manifest = Decode<CheckpointManifest>(encoded);
  if (manifest.ok()) return manifest;
  return MakeError(ErrorCode::kInvalidArgument, "{:?} is intact, but this build cannot read it: {}",
                   path, manifest.status().message());
}

Result<CheckpointManifest> CheckpointDirectory::BeginWrite(const ArchiveOptions& options) {
  ROSTRUM_RETURN_IF_ERROR(CreatePrivateDirectory(path_));
  ROSTRUM_RETURN_IF_ERROR(AcquireLock());
  pending_manifest_path_ =
      path_ / fmt::format("{}{:016x}", kPendingManifestPrefix, client::GenerateRandomId());
  ROSTRUM_RETURN_IF_ERROR(OpenFile(pending_manifest_path_, O_WRONLY | O_CREAT | O_EXCL));
  Result<CheckpointManifest> manifest = RemoveUnusedFiles();
  if (manifest.code() != ErrorCode::kCorruption) return manifest;
  // Nothing shows whose checkpoint it is, so its packs may have the only copies of some versions.
  const std::filesystem::path destination =
      path_ / fmt::format("{}{:016x}", kDamagedPrefix, client::GenerateRandomId());
  ROSTRUM_RETURN_IF_ERROR(MoveCheckpoint(destination));
  if (options.on_warning) {
    options.on_warning(fmt::format("{}; that checkpoint was moved to {:?}",
                                   manifest.status().message(), destination.string()));
  }
  return CheckpointManifest();
}

std::string CheckpointDirectory::GetMarkerName() const {
  return pending_manifest_path_.empty() ? kManifestName
                                        : pending_manifest_path_.filename().string();
}

Status CheckpointDirectory::MoveCheckpoint(const std::filesystem::path& destination) const {
  const auto move_file = [&](const std::filesystem::path& path) {
    const bool is_moved = rename(path.c_str(), (destination / path.filename()).c_str()) == 0;
    return is_moved ? Status() : MakeSystemError("move " + path.string());
  };
  const auto pack_paths = ListFiles(kPackPrefix);
  ROSTRUM_RETURN_IF_ERROR(pack_paths);
  ROSTRUM_RETURN_IF_ERROR(CreatePrivateDirectory(destination));
  for (const std::filesystem::path& path : *pack_paths) ROSTRUM_RETURN_IF_ERROR(move_file(path));
  // Without a manifest, the next writer would delete the packs.
  ROSTRUM_RETURN_IF_ERROR(SyncDirectory(destination));
  ROSTRUM_RETURN_IF_ERROR(SyncDirectory(path_));
  return move_file(path_ / kManifestName);
}

Status CheckpointDirectory::KeepCheckpoint(const CheckpointManifest& previous,
                                           const ArchiveOptions& options) const {
  const std::filesystem::path destination =
      path_ / fmt::format("{}{:016x}", kPreviousPrefix, client::GenerateRandomId());
  const auto link_file = [&](const std::filesystem::path& path) {
    const bool is_linked = link(path.c_str(), (destination / path.filename()).c_str()) == 0;
    return is_linked ? Status()
                     : MakeSystemError("keep another space's checkpoint file " + path.string());
  };
  ROSTRUM_RETURN_IF_ERROR(CreatePrivateDirectory(destination));
  for (const auto& [pack, size] : previous.pack_sizes)
    ROSTRUM_RETURN_IF_ERROR(link_file(GetPackPath(pack)));
  ROSTRUM_RETURN_IF_ERROR(link_file(path_ / kManifestName));
  ROSTRUM_RETURN_IF_ERROR(SyncDirectory(destination));
  if (options.on_warning) {
    options.on_warning(
        fmt::format("this space may not have been restored from the previous checkpoint, so that "
                    "one is kept in {:?}",
                    destination.string()));
  }
  return SyncDirectory(path_);
}

Status CheckpointDirectory::CommitWrite(const CheckpointManifest& manifest) const {
  Bytes contents = Encode(manifest);
  const ManifestHeader header{kCheckpointMagic, kCheckpointFormatVersion,
                              ComputeChecksum(contents)};
  const ByteView header_bytes = std::as_bytes(std::span(&header, 1));
  contents.insert(contents.begin(), header_bytes.begin(), header_bytes.end());
  const Result<FileDescriptor> file = OpenFile(pending_manifest_path_, O_WRONLY);
  if (file.code() == ErrorCode::kNotFound) return MakeConcurrentWriterError(path_);
  ROSTRUM_RETURN_IF_ERROR(file);
  ROSTRUM_RETURN_IF_ERROR(WriteAt(*file, 0, contents));
  const std::string path = path_ / kManifestName;
  if (fsync(file->get()) != 0 || rename(pending_manifest_path_.c_str(), path.c_str()) != 0) {
    return MakeSystemError("replace " + path);
  }
  // After a failure, either manifest may be in effect, so the packs of both stay.
  ROSTRUM_RETURN_IF_ERROR(SyncDirectory(path_));
  std::ignore = RemoveUnusedFiles();  // A file that stays only takes space, until the next write.
  return {};
}

void CheckpointDirectory::AbortWrite() const {
  // A fenced writer leaves the cleanup to its successor, which it would otherwise fence in turn.
  if (unlink(pending_manifest_path_.c_str()) == 0) std::ignore = RemoveUnusedFiles();
}

Status CheckpointDirectory::AcquireLock() {
  Result<FileDescriptor> file = OpenFile(path_ / kLockName, O_RDWR | O_CREAT);
  ROSTRUM_RETURN_IF_ERROR(file);
  lock_ = *std::move(file);
  // Lustre returns ENOSYS if it is mounted without locks, and NFS ENOLCK without its lock daemon.
  if (flock(lock_.get(), LOCK_EX | LOCK_NB) == 0 || errno == ENOSYS || errno == ENOLCK) return {};
  if (errno != EWOULDBLOCK) return MakeSystemError("lock " + (path_ / kLockName).string());
  return MakeConcurrentWriterError(path_);
}

Result<std::set<std::filesystem::path>> CheckpointDirectory::ListFiles(
    std::string_view prefix) const {
  std::set<std::filesystem::path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path_, error), end; !error && entry != end;
       entry.increment(error)) {
    if (entry->path().filename().native().starts_with(prefix)) paths.insert(entry->path());
  }
  if (!error) return paths;
  return MakeError(ErrorCode::kIoError, "list {:?}: {}", path_.string(), error.message());
}

// The writer of a listed pack either commits before the manifest is read, or is fenced.
Result<CheckpointManifest> CheckpointDirectory::RemoveUnusedFiles() const {
  auto pack_paths = ListFiles(kPackPrefix);
  ROSTRUM_RETURN_IF_ERROR(pack_paths);
  const auto pending_paths = ListFiles(kPendingManifestPrefix);
  ROSTRUM_RETURN_IF_ERROR(pending_paths);
  for (const std::filesystem::path& path : *pending_paths) {
    if (path != pending_manifest_path_) ROSTRUM_RETURN_IF_ERROR(RemoveRecursively(path));
  }
  Result<CheckpointManifest> manifest = ReadManifest();
  if (manifest.code() == ErrorCode::kNotFound) manifest = CheckpointManifest();
  ROSTRUM_RETURN_IF_ERROR(manifest);
  for (const auto& [pack, size] : manifest->pack_sizes) pack_paths->erase(GetPackPath(pack));
  for (const std::filesystem::path& path : *pack_paths) unlink(path.c_str());
  return manifest;
}

Status PackWriter::AppendObject(const Object& object, ArchivedVersion& version) {
  const size_t slot =
      std::hash<std::string_view>()(GetStreamName(object.info.name)) % kMaxWrittenPackCount;
  std::unique_lock lock(mutex_);
  if (!open_packs_.contains(slot)) {
    const PackId id{client::GenerateRandomId()};
    auto writer = ArchiveWriter::Create(directory_.GetPackPath(id));
    ROSTRUM_RETURN_IF_ERROR(writer);
    open_packs_[slot] = std::make_shared<Pack>(Pack{id, std::move(*writer)});
  }
  const std::shared_ptr<Pack> pack = open_packs_.at(slot);
  ++pack->running_append_count;
  pack->byte_count += object.info.size;
  if (pack->byte_count >= kPackBytes) open_packs_.erase(slot);
  lock.unlock();

  const Result<uint64_t> offset = pack->writer->AppendObject(object, background_);
  ROSTRUM_RETURN_IF_ERROR(offset);
  version.pack = pack->id;
  version.offset = *offset;

  lock.lock();
  const bool is_last = --pack->running_append_count == 0 && pack->byte_count >= kPackBytes;
  lock.unlock();
  return is_last ? pack->writer->Finish({}) : Status();
}

Status PackWriter::FinishPacks() {
  for (const auto& [slot, pack] : std::exchange(open_packs_, {})) {
    ROSTRUM_RETURN_IF_ERROR(pack->writer->Finish({}));
  }
  return {};
}

Result<Payload> PackReader::ReadPayload(const ArchivedVersion& version, Bytes& buffer) {
  const Result<std::shared_ptr<ArchiveReader>> pack = OpenPack(version.pack);
  Result<Payload> payload = pack.ok() ? (*pack)->ReadPayload(version, buffer) : pack.status();
  if (payload.ok()) return payload;
  return MakeError(payload.code(), "checkpoint file {:?}: {}",
                   directory_.GetPackPath(version.pack).string(), payload.status().message());
}

Result<std::shared_ptr<ArchiveReader>> PackReader::OpenPack(PackId pack) {
  const std::lock_guard lock(mutex_);
  if (const auto entry = open_packs_.find(pack); entry != open_packs_.end()) return entry->second;
  if (open_packs_.size() == kMaxReadPackCount) open_packs_.erase(open_packs_.begin());
  Result<ArchiveReader> reader = ArchiveReader::Open(directory_.GetPackPath(pack));
  ROSTRUM_RETURN_IF_ERROR(reader);
  return open_packs_[pack] = std::make_shared<ArchiveReader>(*std::move(reader));
}

}  // namespace rostrum
