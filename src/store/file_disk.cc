#include "store/file_disk.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <charconv>

#include "base/errors.h"
#include "base/file.h"
#include "base/loop_step.h"
#include "base/thread_pool.h"
#include "store/aligned_memory.h"
#include "store/filesystem_space.h"

namespace rostrum {
namespace {

std::string FormatFileName(SpillFileId file) {
  return fmt::format("{:016x}.{}", file.number, file.is_pack ? "pack" : "object");
}

std::optional<SpillFileId> ParseFileName(const std::string& name) {
  SpillFileId file{.is_pack = name.ends_with(".pack")};
  std::from_chars(name.data(), name.data() + name.size(), file.number, 16);
  return FormatFileName(file) == name ? std::optional(file) : std::nullopt;
}

bool SupportsDirectIo(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / "direct-io-probe";
  const FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_DIRECT | O_CLOEXEC, S_IRWXU));
  const bool is_supported = file.IsOpen() || errno != EINVAL;
  unlink(path.c_str());
  return is_supported;
}

// Each operation opens its file, which costs microseconds and keeps the descriptor count bounded.
// It does so relative to the parent directory, whose path the user may rename.
class FileDisk final : public Disk {
 public:
  FileDisk(const std::filesystem::path& directory, std::shared_ptr<LogReserve> log_reserve)
      : directory_(directory),
        parent_(log_reserve->parent()),
        log_reserve_(std::move(log_reserve)),
        open_flags_(SupportsDirectIo(directory) ? O_DIRECT : 0) {}
  ~FileDisk() override { thread_pool_.DiscardQueuedJobs(); }

  void RunInBackground(std::function<void()> job) override { thread_pool_.Post(std::move(job)); }

  Result<std::vector<SpillFileInfo>> ListFiles() override {
    std::vector<SpillFileInfo> files;
    try {
      for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
        const std::optional<SpillFileId> file = ParseFileName(entry.path().filename());
        if (!file) continue;
        const Result<SpillFileInfo> info = ReadFileInfo(*file);
        files.push_back(info.ok() ? *info : SpillFileInfo{.id = *file, .is_size_known = false});
      }
    } catch (const std::filesystem::filesystem_error& error) {
      return Status(ErrorCode::kIoError, error.what());
    }
    return files;
  }

  Result<uint64_t> ReadFileSize(SpillFileId file) override {
    const Result<SpillFileInfo> info = ReadFileInfo(file);
    ROSTRUM_RETURN_IF_ERROR(info);
    return info->size;
  }

  Result<FreeSpace> GetFreeSpace() override { return log_reserve_->ReadFreeSpace(); }

  uint64_t ReadFilesystemId() override {
    struct stat attributes {};
    return fstat(parent_->GetDescriptor()->get(), &attributes) == 0 ? attributes.st_dev : 0;
  }

  std::optional<WriteLimit> ReadWriteLimit() override {
    return disk_number_.ok() ? FindWriteLimit(*disk_number_) : std::nullopt;
  }

  Status Probe() override {
    Status status = ProbeFile();
    if (status.code() == ErrorCode::kIoError) {
      parent_->Reopen();
    } else if (status.ok()) {
      log_reserve_->AdjustReserveFiles();
    }
    return status;
  }

  Status CheckFileExists(SpillFileId file) override { return Open(file, O_RDONLY).status(); }

  Status CreateFile(SpillFileId file, uint64_t size) override {
    ROSTRUM_RETURN_IF_ERROR(parent_->CheckOwnership());
    ROSTRUM_RETURN_IF_ERROR(log_reserve_->AllocateReserveFiles());
    return CallOnFile("allocate", file, O_WRONLY | O_CREAT | O_EXCL, [&](int descriptor) {
      const int result = fallocate(descriptor, 0, 0, static_cast<off_t>(size));
      if (result == 0 || errno != EOPNOTSUPP) return result;
      return ftruncate(descriptor, static_cast<off_t>(size));
    });
  }

  Status RemoveFile(SpillFileId file) override {
    ROSTRUM_RETURN_IF_ERROR(parent_->CheckOwnership());
    const std::string path = GetPath(file);
    if (unlinkat(parent_->GetDescriptor()->get(), GetRelativePath(file).c_str(), 0) == 0 ||
        errno == ENOENT)
      return {};
    return MakeSystemError("unlink " + path);
  }

  Status Read(SpillFileId file, uint64_t offset, MutableByteView buffer) override {
    const Result<FileDescriptor> descriptor = Open(file, O_RDONLY);
    ROSTRUM_RETURN_IF_ERROR(descriptor);
    return RunTransfer(*descriptor, [&] { return ReadAt(*descriptor, offset, buffer); });
  }

  Status Write(SpillFileId file, uint64_t offset, ByteView data) override {
    const Result<FileDescriptor> descriptor = Open(file, O_WRONLY);
    ROSTRUM_RETURN_IF_ERROR(descriptor);
    Status status = RunTransfer(*descriptor, [&] { return WriteAt(*descriptor, offset, data); });
    // A copy-on-write filesystem or a thin volume can refuse a range that it has allocated.
    if (!status.ok() && IsSpaceShortage(errno)) return {ErrorCode::kBackpressure, status.message()};
    return status;
  }

  Status PunchHole(SpillFileId file, Extent range) override {
    return CallOnFile("punch a hole in", file, O_WRONLY, [&](int descriptor) {
      return fallocate(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                       static_cast<off_t>(range.offset), static_cast<off_t>(range.length));
    });
  }

  Result<Bytes> ReadReserveUsage() override {
    const FileDescriptor file(
        openat(parent_->GetDescriptor()->get(), reserve_name_.c_str(), O_RDONLY | O_CLOEXEC));
    if (file.IsOpen()) return ReadToEnd(file, reserve_name_, kSectorBytes);
    const ErrorCode code = errno == ENOENT ? ErrorCode::kNotFound : ErrorCode::kIoError;
    return Status(code, MakeSystemError("open " + reserve_name_).message());
  }

  // Overwrites the file, which needs no space on a filesystem that has filled since the first call.
  Status WriteReserveUsage(ByteView contents) override {
    ROSTRUM_RETURN_IF_ERROR(parent_->CheckOwnership());
    const FileDescriptor file(openat(parent_->GetDescriptor()->get(), reserve_name_.c_str(),
                                     O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
    if (!file.IsOpen()) return MakeSystemError("open " + reserve_name_);
    ROSTRUM_RETURN_IF_ERROR(WriteAt(file, 0, contents));
    if (ftruncate(file.get(), std::ssize(contents)) == 0) return {};
    return MakeSystemError("truncate " + reserve_name_);
  }

  Status SyncFile(SpillFileId file) override {
    return CallOnFile("fdatasync", file, O_WRONLY, fdatasync);
  }

  Status SyncDirectory() override {
    const FileDescriptor directory(
        openat(parent_->GetDescriptor()->get(), name_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (directory.IsOpen() && fsync(directory.get()) == 0) return {};
    const ErrorCode code =
        IsResourceShortage(errno) ? ErrorCode::kUnavailable : ErrorCode::kIoError;
    return {code, MakeSystemError("fsync " + directory_.string()).message()};
  }

 private:
  Result<SpillFileInfo> ReadFileInfo(SpillFileId file) const {
    struct stat attributes {};
    const std::string operation = "stat " + GetPath(file);
    if (fstatat(parent_->GetDescriptor()->get(), GetRelativePath(file).c_str(), &attributes, 0) !=
        0) {
      const ErrorCode code = errno == ENOENT ? ErrorCode::kNotFound : ErrorCode::kIoError;
      return Status(code, MakeSystemError(operation).message());
    }
    const auto size = static_cast<uint64_t>(attributes.st_size);
    const auto allocated_bytes = static_cast<uint64_t>(attributes.st_blocks) * S_BLKSIZE;
    return SpillFileInfo{
        .id = file,
        .size = size,
        .hole_bytes = file.is_pack ? SubtractSaturating(size, allocated_bytes) : 0};
  }

  Status ProbeFile() {
    if (Status status = parent_->CheckOwnership(); !status.ok()) {
      const bool is_shortage = status.code() == ErrorCode::kUnavailable;
      return is_shortage ? Status(ErrorCode::kCancelled, status.message()) : status;
    }
    const std::string path = directory_ / "probe";
    const auto make_error = [&](std::string_view operation) {
      ErrorCode code = IsResourceShortage(errno) ? ErrorCode::kCancelled : ErrorCode::kIoError;
      if (IsSpaceShortage(errno)) code = ErrorCode::kBackpressure;
      return Status(code, MakeSystemError(fmt::format("{} {}", operation, path)).message());
    };
    const std::string relative_path = name_ + "/probe";
    const FileDescriptor file(openat(parent_->GetDescriptor()->get(), relative_path.c_str(),
                                     O_RDWR | O_CREAT | open_flags_ | O_CLOEXEC,
                                     S_IRUSR | S_IWUSR));
    if (!file.IsOpen()) return make_error("create");
    if (unlinkat(parent_->GetDescriptor()->get(), relative_path.c_str(), 0) != 0 && errno != ENOENT)
      return make_error("unlink");
    const AlignedMemory written(kSectorBytes);
    const AlignedMemory read_back(kSectorBytes);
    // The pattern changes, because the filesystem may reuse the block of the previous probe.
    std::ranges::fill(written.bytes(), static_cast<std::byte>(1 + probe_count_++ % 255));
    if (!RunTransfer(file, [&] { return WriteAt(file, 0, written.bytes()); }).ok())
      return make_error("write");
    if (fdatasync(file.get()) != 0) return make_error("fdatasync");
    const Status read_status = ReadAt(file, 0, read_back.bytes());
    if (!read_status.ok() && read_status.code() != ErrorCode::kCorruption)
      return make_error("read");
    if (read_status.ok() && std::ranges::equal(written.bytes(), read_back.bytes())) return {};
    return MakeError(ErrorCode::kCorruption, "{} does not return the bytes written to it", path);
  }

  std::string GetPath(SpillFileId file) const { return directory_ / FormatFileName(file); }
  std::string GetRelativePath(SpillFileId file) const { return name_ + "/" + FormatFileName(file); }

  Result<FileDescriptor> Open(SpillFileId file, int flags) const {
    LoopStep::CheckMayBlock("FileDisk::Open");
    if (flags != O_RDONLY) ROSTRUM_RETURN_IF_ERROR(parent_->CheckOwnership());
    const std::string path = GetPath(file);
    FileDescriptor descriptor(openat(parent_->GetDescriptor()->get(), GetRelativePath(file).c_str(),
                                     flags | open_flags_ | O_CLOEXEC, S_IRUSR | S_IWUSR));
    if (descriptor.IsOpen()) return descriptor;
    ErrorCode code = IsResourceShortage(errno) ? ErrorCode::kUnavailable : ErrorCode::kIoError;
    if (IsSpaceShortage(errno)) code = ErrorCode::kBackpressure;
    if (errno == EEXIST) code = ErrorCode::kAlreadyExists;
    if (errno == ENOENT && flags == O_RDONLY) code = ErrorCode::kCorruption;
    return Status(code, MakeSystemError("open " + path).message());
  }

  // A device with sectors above kSectorBytes opens a file for direct I/O, but refuses the transfer.
  Status RunTransfer(const FileDescriptor& descriptor, const std::function<Status()>& transfer) {
    Status status = transfer();
    if (status.code() != ErrorCode::kIoError || errno != EINVAL) return status;
    open_flags_ = 0;
    fcntl(descriptor.get(), F_SETFL, 0);
    return transfer();
  }

  Status CallOnFile(std::string_view operation, SpillFileId file, int flags,
                    const std::function<int(int descriptor)>& system_call) const {
    const Result<FileDescriptor> descriptor = Open(file, flags);
    ROSTRUM_RETURN_IF_ERROR(descriptor);
    if (TEMP_FAILURE_RETRY(system_call(descriptor->get())) == 0) return {};
    const ErrorCode code = IsSpaceShortage(errno) && (flags & O_CREAT) != 0
                               ? ErrorCode::kBackpressure
                               : ErrorCode::kIoError;
    return {code, MakeSystemError(fmt::format("{} {}", operation, GetPath(file))).message()};
  }

  const std::filesystem::path directory_;
  const std::shared_ptr<SpillParent> parent_;
  const std::string name_ = directory_.filename();
  const std::string reserve_name_ = name_ + ".reserve";
  const std::shared_ptr<LogReserve> log_reserve_;
  std::atomic<int> open_flags_;
  const Result<std::string> disk_number_ = FindDiskNumber(directory_);
  std::atomic<uint64_t> probe_count_ = 0;
  ThreadPool thread_pool_{"disk", /*max_thread_count=*/24};
};

}  // namespace

Result<std::unique_ptr<Disk>> OpenFileDisk(const std::filesystem::path& directory,
                                           std::shared_ptr<LogReserve> log_reserve) {
  ROSTRUM_RETURN_IF_ERROR(CreatePrivateDirectory(directory));
  ROSTRUM_RETURN_IF_ERROR(SyncDirectory(directory / ".."));
  return std::unique_ptr<Disk>(std::make_unique<FileDisk>(directory, std::move(log_reserve)));
}

}  // namespace rostrum
