#include "store/log_reserve.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>

#include "base/errors.h"
#include "base/file_descriptor.h"

namespace rostrum {
namespace {

constexpr uint64_t kPreallocatedFileCount = 16;
constexpr uint64_t kMinPreallocatedFileCount = kPreallocatedFileCount / 4;
constexpr Duration kRefillDelay = std::chrono::minutes(1);
constexpr uint64_t kReservedFileCount = 2 * kPreallocatedFileCount;

uint64_t GetReservedBytes(const FilesystemSpace& space) {
  return std::min(kGiB, space.capacity_bytes / 8);
}

uint64_t ChoosePreallocatedBytes(const FileDescriptor& directory, uint64_t disk_bytes) {
  const Result<FilesystemSpace> space = ReadFilesystemSpace(directory);
  const uint64_t max_bytes = space.ok() ? GetReservedBytes(*space) / 4 : 0;
  return std::max(std::min(disk_bytes / 16, max_bytes), kMiB);
}

std::string FormatReserveFileName(uint64_t index) { return fmt::format("ballast-{}", index); }

}  // namespace

LogReserve::LogReserve(std::filesystem::path directory, uint64_t disk_bytes)
    : directory_(std::move(directory)),
      descriptor_(open(directory_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)),
      file_size_(ChoosePreallocatedBytes(descriptor_, disk_bytes) / kPreallocatedFileCount) {
  while (file_count_ < kPreallocatedFileCount &&
         faccessat(descriptor_.get(), FormatReserveFileName(file_count_).c_str(), F_OK, 0) == 0)
    ++file_count_;
}

Result<FreeSpace> LogReserve::ReadFreeSpace() const {
  const Result<FilesystemSpace> result = ReadFilesystemSpace(descriptor_);
  ROSTRUM_RETURN_IF_ERROR(result);
  const FilesystemSpace& space = *result;
  const uint64_t free_bytes = space.free_bytes + file_count_ * file_size_;
  const uint64_t spill_bytes = SubtractSaturating(free_bytes, GetReservedBytes(space));
  return FreeSpace{
      .byte_count = spill_bytes,
      .flush_only_bytes = SubtractSaturating(free_bytes, GetReservedBytes(space) / 2) - spill_bytes,
      .file_count = SubtractSaturating(space.free_file_count + file_count_, kReservedFileCount)};
}

Status LogReserve::AllocateReserveFiles() {
  const std::scoped_lock lock(mutex_);
  // Right after a release, the space that the node frees is needed for the next stage's output.
  const uint64_t target_count =
      Clock::now() < refill_time_ ? kMinPreallocatedFileCount : kPreallocatedFileCount;
  for (; file_count_ < target_count; ++file_count_) {
    const std::string name = FormatReserveFileName(file_count_);
    const Status status = AllocateFile(name);
    if (status.ok()) continue;
    unlinkat(descriptor_.get(), name.c_str(), 0);
    refill_time_ = Clock::now() + kRefillDelay;
    return file_count_ < kMinPreallocatedFileCount ? status : Status();
  }
  return {};
}

bool LogReserve::ReleaseReserveFile() {
  const std::scoped_lock lock(mutex_);
  if (file_count_ == 0) return false;
  unlinkat(descriptor_.get(), FormatReserveFileName(--file_count_).c_str(), 0);
  refill_time_ = Clock::now() + kRefillDelay;
  return true;
}

Status LogReserve::AllocateFile(const std::string& name) const {
  const FileDescriptor file(
      openat(descriptor_.get(), name.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (file.IsOpen() &&
      (TEMP_FAILURE_RETRY(fallocate(file.get(), 0, 0, static_cast<off_t>(file_size_))) == 0 ||
       errno == EOPNOTSUPP)) {
    return {};
  }
  const ErrorCode code = IsSpaceShortage(errno) ? ErrorCode::kBackpressure : ErrorCode::kIoError;
  return {code, MakeSystemError("allocate " + (directory_ / name).string()).message()};
}

}  // namespace rostrum
