#include "archive/checkpoint_directory.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <limits>
#include <system_error>
#include <tuple>

#include "base/checksum.h"
#include "base/errors.h"
#include "base/file.h"
#include "base/trusted_files.h"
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
constexpr const char* kRestoreLockName = "rostrum-restore-lock";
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

Status MakeNoCheckpointError(const std::filesystem::path& directory) {
  return MakeError(ErrorCode::kNotFound, "{:?} holds no checkpoint: it has no file {:?}",
                   directory.string(), std::string_view(kManifestName));
}

std::string GetPackName(PackId pack) {
  return fmt::format("{}{:016x}", kPackPrefix, ToInteger(pack));
}

}  // namespace

Result<CheckpointDirectory> CheckpointDirectory::Open(const std::filesystem::path& path) {
  Result<FileDescriptor> directory = OpenFile(path, O_RDONLY | O_DIRECTORY);
  if (directory.code() == ErrorCode::kNotFound) return MakeNoCheckpointError(path);
  ROSTRUM_RETURN_IF_ERROR(directory);
  ROSTRUM_RETURN_IF_ERROR(CheckHasTrustedOwner(path));
  return CheckpointDirectory(path, *std::move(directory));
}

Result<CheckpointDirectory> CheckpointDirectory::Prepare(const std::filesystem::path& path) {
  Result<FileDescriptor> directory = PreparePrivateDirectory(path);
  ROSTRUM_RETURN_IF_ERROR(directory);
  return CheckpointDirectory(path, *std::move(directory));
}

Result<FileDescriptor> CheckpointDirectory::OpenEntry(const std::string& name, int flags) const {
  return OpenTrustedFileAt(directory_, path_ / name, flags);
}

Result<FileDescriptor> CheckpointDirectory::OpenPack(PackId pack) const {
  return OpenEntry(GetPackName(pack), O_RDONLY);
}

std::filesystem::path CheckpointDirectory::GetPackPath(PackId pack) const {
  return path_ / GetPackName(pack);
}

Result<uint64_t> CheckpointDirectory::GetPackSize(PackId pack) const {
  struct stat attributes {};
  if (fstatat(directory_.get(), GetPackName(pack).c_str(), &attributes, 0) == 0)
    return static_cast<uint64_t>(attributes.st_size);
  const int error = errno;
  return MakeError(error == ENOENT ? ErrorCode::kCorruption : ErrorCode::kIoError,
                   "checkpoint file {:?}: {}", GetPackPath(pack).string(),
                   std::generic_category().message(error));
}

Status CheckpointDirectory::CheckPack(PackId pack, uint64_t expected_size) const {
  const Result<uint64_t> size = GetPackSize(pack);
  if (!size.ok() || *size == expected_size) return size.status();
  return MakeError(ErrorCode::kCorruption, "checkpoint file {:?} has {} bytes; expected {}",
                   GetPackPath(pack).string(), *size, expected_size);
}

void CheckpointDirectory::EvictPackFromPageCache(PackId pack) const {
  const Result<FileDescriptor> file = OpenPack(pack);
  if (file.ok()) posix_fadvise(file->get(), 0, 0, POSIX_FADV_DONTNEED);
}

Result<CheckpointManifest> CheckpointDirectory::ReadManifest() const {
  const std::string path = path_ / kManifestName;
  const Result<FileDescriptor> file = OpenEntry(kManifestName, O_RDONLY);
  if (file.code() == ErrorCode::kNotFound) return MakeNoCheckpointError(path_);
  ROSTRUM_RETURN_IF_ERROR(file);
  const Result<Bytes> contents = ReadWholeFile(*file, path, std::numeric_limits<uint64_t>::max());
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
  if (manifest.ok()) {
    manifest->file_checksum = header.checksum;
    return manifest;
  }
  return MakeError(ErrorCode::kInvalidArgument, "{:?} is intact, but this build cannot read it: {}",
                   path, manifest.status().message());
}

FileDescriptor CheckpointDirectory::LockForRestore() const {
  // A directory that cannot be written has no writer either.
  Result<FileDescriptor> file = OpenEntry(kRestoreLockName, O_RDONLY | O_CREAT);
  if (!file.ok()) return {};
  std::ignore = TEMP_FAILURE_RETRY(flock(file->get(), LOCK_SH));
  return *std::move(file);
}

Result<CheckpointManifest> CheckpointDirectory::BeginWrite(const ArchiveOptions& options) {
  ROSTRUM_RETURN_IF_ERROR(AcquireLock());
  pending_manifest_name_ =
      fmt::format("{}{:016x}", kPendingManifestPrefix, client::GenerateRandomId());
  ROSTRUM_RETURN_IF_ERROR(OpenEntry(pending_manifest_name_, O_WRONLY | O_CREAT | O_EXCL));
  Result<CheckpointManifest> manifest = RemoveUnusedFiles();
  if (manifest.code() != ErrorCode::kCorruption) return manifest;
  // Nothing shows whose checkpoint it is, so its packs may have the only copies of some versions.
  const Result<CheckpointDirectory> destination = CreateSubdirectory(kDamagedPrefix);
  ROSTRUM_RETURN_IF_ERROR(destination);
  ROSTRUM_RETURN_IF_ERROR(MoveCheckpoint(*destination));
  if (options.on_warning) {
    options.on_warning(fmt::format("{}; that checkpoint was moved to {:?}",
                                   manifest.status().message(), destination->path_.string()));
  }
  return CheckpointManifest();
}

std::string CheckpointDirectory::GetMarkerName() const {
  return pending_manifest_name_.empty() ? kManifestName : pending_manifest_name_;
}

Result<CheckpointDirectory> CheckpointDirectory::CreateSubdirectory(std::string_view prefix) const {
  const std::string name = fmt::format("{}{:016x}", prefix, client::GenerateRandomId());
  if (mkdirat(directory_.get(), name.c_str(), S_IRWXU) != 0)
    return MakeSystemError("create " + (path_ / name).string());
  Result<FileDescriptor> subdirectory = OpenEntry(name, O_RDONLY | O_DIRECTORY);
  ROSTRUM_RETURN_IF_ERROR(subdirectory);
  return CheckpointDirectory(path_ / name, *std::move(subdirectory));
}

Status CheckpointDirectory::Sync() const {
  return fsync(directory_.get()) == 0 ? Status() : MakeSystemError("fsync " + path_.string());
}

Status CheckpointDirectory::MoveCheckpoint(const CheckpointDirectory& destination) const {
  const auto move_file = [&](const std::string& name) {
    const bool is_moved =
        renameat(directory_.get(), name.c_str(), destination.directory_.get(), name.c_str()) == 0;
    return is_moved ? Status() : MakeSystemError("move " + (path_ / name).string());
  };
  const auto pack_names = ListFiles(kPackPrefix);
  ROSTRUM_RETURN_IF_ERROR(pack_names);
  for (const std::string& name : *pack_names) ROSTRUM_RETURN_IF_ERROR(move_file(name));
  // Without a manifest, the next writer would delete the packs.
  ROSTRUM_RETURN_IF_ERROR(destination.Sync());
  ROSTRUM_RETURN_IF_ERROR(Sync());
  return move_file(kManifestName);
}

Status CheckpointDirectory::KeepCheckpoint(const CheckpointManifest& previous,
                                           const ArchiveOptions& options) const {
  const Result<CheckpointDirectory> destination = CreateSubdirectory(kPreviousPrefix);
  ROSTRUM_RETURN_IF_ERROR(destination);
  const auto link_file = [&](const std::string& name) {
    if (linkat(directory_.get(), name.c_str(), destination->directory_.get(), name.c_str(), 0) == 0)
      return Status();
    return MakeSystemError("keep another space's checkpoint file " + (path_ / name).string());
  };
  for (const auto& [pack, size] : previous.pack_sizes)
    ROSTRUM_RETURN_IF_ERROR(link_file(GetPackName(pack)));
  ROSTRUM_RETURN_IF_ERROR(link_file(kManifestName));
  ROSTRUM_RETURN_IF_ERROR(destination->Sync());
  if (options.on_warning) {
    options.on_warning(
        fmt::format("this space may not have been restored from the previous checkpoint, so that "
                    "one is kept in {:?}",
                    destination->path_.string()));
  }
  return Sync();
}

Status CheckpointDirectory::CommitWrite(const CheckpointManifest& manifest) const {
  Bytes contents = Encode(manifest);
  const ManifestHeader header{kCheckpointMagic, kCheckpointFormatVersion,
                              ComputeChecksum(contents)};
  const ByteView header_bytes = std::as_bytes(std::span(&header, 1));
  contents.insert(contents.begin(), header_bytes.begin(), header_bytes.end());
  const Result<FileDescriptor> file = OpenEntry(pending_manifest_name_, O_WRONLY);
  if (file.code() == ErrorCode::kNotFound) return MakeConcurrentWriterError(path_);
  ROSTRUM_RETURN_IF_ERROR(file);
  ROSTRUM_RETURN_IF_ERROR(WriteAt(*file, 0, contents));
  if (fsync(file->get()) != 0 || renameat(directory_.get(), pending_manifest_name_.c_str(),
                                          directory_.get(), kManifestName) != 0) {
    return MakeSystemError("replace " + (path_ / kManifestName).string());
  }
  // After a failure, either manifest may be in effect, so the packs of both stay.
  ROSTRUM_RETURN_IF_ERROR(Sync());
  std::ignore = RemoveUnusedFiles();  // A file that stays only takes space, until the next write.
  return {};
}

void CheckpointDirectory::AbortWrite() const {
  // A fenced writer leaves the cleanup to its successor, which it would otherwise fence in turn.
  if (unlinkat(directory_.get(), pending_manifest_name_.c_str(), 0) == 0)
    std::ignore = RemoveUnusedFiles();
}

Status CheckpointDirectory::AcquireLock() {
  Result<FileDescriptor> file = OpenEntry(kLockName, O_RDWR | O_CREAT);
  ROSTRUM_RETURN_IF_ERROR(file);
  lock_ = *std::move(file);
  // Lustre returns ENOSYS if it is mounted without locks, and NFS ENOLCK without its lock daemon.
  if (flock(lock_.get(), LOCK_EX | LOCK_NB) == 0 || errno == ENOSYS || errno == ENOLCK) return {};
  if (errno != EWOULDBLOCK) return MakeSystemError("lock " + (path_ / kLockName).string());
  return MakeConcurrentWriterError(path_);
}

Result<std::set<std::string>> CheckpointDirectory::ListFiles(std::string_view prefix) const {
  dirent** entries = nullptr;
  const int entry_count = scandirat(directory_.get(), ".", &entries, nullptr, nullptr);
  if (entry_count < 0) return MakeSystemError("list " + path_.string());
  std::set<std::string> names;
  for (dirent* entry : std::span(entries, entry_count)) {
    if (std::string_view(entry->d_name).starts_with(prefix)) names.insert(entry->d_name);
    std::free(entry);
  }
  std::free(static_cast<void*>(entries));
  return names;
}

// The writer of a listed pack either commits before the manifest is read, or is fenced.
Result<CheckpointManifest> CheckpointDirectory::RemoveUnusedFiles() const {
  auto pack_names = ListFiles(kPackPrefix);
  ROSTRUM_RETURN_IF_ERROR(pack_names);
  const auto pending_names = ListFiles(kPendingManifestPrefix);
  ROSTRUM_RETURN_IF_ERROR(pending_names);
  for (const std::string& name : *pending_names) {
    if (name != pending_manifest_name_ && unlinkat(directory_.get(), name.c_str(), 0) != 0 &&
        errno != ENOENT) {
      return MakeSystemError("remove " + (path_ / name).string());
    }
  }
  Result<CheckpointManifest> manifest = ReadManifest();
  if (manifest.code() == ErrorCode::kNotFound) manifest = CheckpointManifest();
  ROSTRUM_RETURN_IF_ERROR(manifest);
  // A restore that locks the file after this test reads that manifest, or a later one.
  if (const Result<FileDescriptor> lock = OpenEntry(kRestoreLockName, O_RDWR);
      lock.ok() && flock(lock->get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    return manifest;
  }
  for (const auto& [pack, size] : manifest->pack_sizes) pack_names->erase(GetPackName(pack));
  for (const std::string& name : *pack_names) unlinkat(directory_.get(), name.c_str(), 0);
  return manifest;
}

Status PackWriter::AppendObject(const Object& object, ArchivedVersion& version) {
  const size_t slot =
      std::hash<std::string_view>()(GetStreamName(object.info.name)) % kMaxWrittenPackCount;
  std::unique_lock lock(mutex_);
  if (!open_packs_.contains(slot)) {
    const PackId id{client::GenerateRandomId()};
    auto writer = ArchiveWriter::CreateAt(directory_.descriptor(), directory_.GetPackPath(id));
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
  Result<ArchiveReader> reader =
      ArchiveReader::Open(directory_.OpenPack(pack), directory_.GetPackPath(pack));
  ROSTRUM_RETURN_IF_ERROR(reader);
  return open_packs_[pack] = std::make_shared<ArchiveReader>(*std::move(reader));
}

}  // namespace rostrum
