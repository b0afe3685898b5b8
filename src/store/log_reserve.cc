#include "store/log_reserve.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>

#include "base/errors.h"
#include "base/file_descriptor.h"

namespace rostrum {
namespace {

constexpr uint64_t kBallastFileCount = 16;
constexpr uint64_t kMinBallastFileCount = kBallastFileCount / 4;
constexpr Duration kRefillDelay = std::chrono::minutes(1);
constexpr uint64_t kReservedFileCount = 2 * kBallastFileCount;

uint64_t GetReservedBytes(const FilesystemSpace& space) {
  return std::min(kGiB, space.capacity_bytes / 8);
}

uint64_t ChooseBallastBytes(const std::filesystem::path& directory, uint64_t disk_bytes) {
  const Result<FilesystemSpace> space = ReadFilesystemSpace(directory);
  const uint64_t max_bytes = space.ok() ? GetReservedBytes(*space) / 4 : 0;
  return std::max(std::min(disk_bytes / 16, max_bytes), kMiB);
}

Status AllocateFile(const std::filesystem::path& path, uint64_t size) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (file.IsOpen() &&
      (TEMP_FAILURE_RETRY(fallocate(file.get(), 0, 0, static_cast<off_t>(size))) == 0 ||
       errno == EOPNOTSUPP)) {
    return {};
  }
  const ErrorCode code = IsSpaceShortage(errno) ? ErrorCode::kBackpressure : ErrorCode::kIoError;
  return {code, MakeSystemError("allocate " + path.string()).message()};
}

}  // namespace

LogReserve::LogReserve(std::filesystem::path directory, uint64_t disk_bytes)
    : directory_(std::move(directory)),
      file_size_(ChooseBallastBytes(directory_, disk_bytes) / kBallastFileCount) {
  while (file_count_ < kBallastFileCount && access(GetPath(file_count_).c_str(), F_OK) == 0)
    ++file_count_;
}

FreeSpace LogReserve::SubtractFrom(const FilesystemSpace& space) const {
  const uint64_t free_bytes = space.free_bytes + file_count_ * file_size_;
  const uint64_t spill_bytes = SubtractSaturating(free_bytes, GetReservedBytes(space));
  return {
      .byte_count = spill_bytes,
      .flush_only_bytes = SubtractSaturating(free_bytes, GetReservedBytes(space) / 2) - spill_bytes,
      .file_count = SubtractSaturating(space.free_file_count + file_count_, kReservedFileCount)};
}

Status LogReserve::AllocateBallast() {
  const std::scoped_lock lock(mutex_);
  // Right after a release, the space that the node frees is needed for the next stage's output.
  const uint64_t target_count =
      Clock::now() < refill_time_ ? kMinBallastFileCount : kBallastFileCount;
  for (; file_count_ < target_count; ++file_count_) {
    const std::filesystem::path path = GetPath(file_count_);
    const Status status = AllocateFile(path, file_size_);
    if (status.ok()) continue;
    unlink(path.c_str());
    refill_time_ = Clock::now() + kRefillDelay;
    return file_count_ < kMinBallastFileCount ? status : Status();
  }
  return {};
}

bool LogReserve::ReleaseBallast() {
  const std::scoped_lock lock(mutex_);
  if (file_count_ == 0) return false;
  unlink(GetPath(--file_count_).c_str());
  refill_time_ = Clock::now() + kRefillDelay;
  return true;
}

std::filesystem::path LogReserve::GetPath(uint64_t index) const {
  return directory_ / fmt::format("ballast-{}", index);
}

}  // namespace rostrum
