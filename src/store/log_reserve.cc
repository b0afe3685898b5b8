#include "store/log_reserve.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <functional>
#include <optional>
#include <random>
#include <system_error>
#include <utility>

#include "base/errors.h"
#include "base/file.h"
#include "store/filesystem_space.h"

namespace rostrum {
namespace {

constexpr uint64_t kPreallocatedFileCount = 16;
constexpr uint64_t kMinPreallocatedBytes = kMiB;
constexpr Duration kRefillDelay = std::chrono::minutes(1);
constexpr uint64_t kReservedFileCount = 2 * kPreallocatedFileCount;

uint64_t GetReservedBytes(const FilesystemSpace& space) {
  return std::min(kGiB, space.capacity_bytes / 8);
}

uint64_t ChoosePreallocatedBytes(const FileDescriptor& directory, uint64_t disk_bytes) {
  const Result<FilesystemSpace> space = ReadFilesystemSpace(directory);
  const uint64_t max_bytes = space.ok() ? GetReservedBytes(*space) / 4 : 0;
  return std::max(std::min(disk_bytes / 16, max_bytes), kMinPreallocatedBytes);
}

std::string FormatReserveFileName(uint64_t index) { return fmt::format("ballast-{}", index); }

// The logs change meanwhile, so a file that has vanished counts as empty.
uint64_t MeasureDirectoryBytes(const std::filesystem::path& directory) {
  uint64_t byte_count = 0;
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(directory, error), end;
       !error && entry != end; entry.increment(error)) {
    std::error_code size_error;
    const uint64_t size = entry->file_size(size_error);
    if (!size_error) byte_count += size;
  }
  return byte_count;
}

// The bytes are random, because a compressing filesystem would allocate nothing for zeros. Returns
// their count, or sets errno.
std::optional<uint64_t> FillFile(const FileDescriptor& file, uint64_t size, TimePoint deadline) {
  std::mt19937_64 random(std::random_device{}());
  std::vector<uint64_t> words(kMinPreallocatedBytes / sizeof(uint64_t));
  uint64_t offset = 0;
  do {
    const ByteView all_bytes = std::as_bytes(std::span(words));
    const ByteView piece = all_bytes.first(std::min<uint64_t>(all_bytes.size(), size - offset));
    std::ranges::generate(words, std::ref(random));
    if (!WriteAt(file, offset, piece).ok() || fdatasync(file.get()) != 0) return std::nullopt;
    offset += piece.size();
  } while (offset < size && Clock::now() < deadline);
  return offset;
}

}  // namespace

LogReserve::LogReserve(std::shared_ptr<SpillParent> parent, uint64_t disk_bytes,
                       std::filesystem::path saved_log_directory)
    : parent_(std::move(parent)),
      saved_log_directory_(std::move(saved_log_directory)),
      max_bytes_(ChoosePreallocatedBytes(*parent_->GetDescriptor(), disk_bytes)),
      filesystem_share_(saved_log_directory_.empty() ? 1 : 0) {
  for (struct stat attributes{};
       fstatat(parent_->GetDescriptor()->get(), FormatReserveFileName(file_count_).c_str(),
               &attributes, 0) == 0;
       ++file_count_) {
    allocated_bytes_ += file_sizes_.emplace_back(attributes.st_size);
  }
}

Result<FreeSpace> LogReserve::ReadFreeSpace() const {
  const Result<FilesystemSpace> result = ReadFilesystemSpace(*parent_->GetDescriptor());
  ROSTRUM_RETURN_IF_ERROR(result);
  const FilesystemSpace& space = *result;
  const uint64_t free_bytes = space.free_bytes + allocated_bytes_;
  const uint64_t spill_bytes = SubtractSaturating(free_bytes, GetReservedBytes(space));
  return FreeSpace{
      .byte_count = spill_bytes,
      .flush_only_bytes = SubtractSaturating(free_bytes, GetReservedBytes(space) / 2) - spill_bytes,
      .file_count = SubtractSaturating(space.free_file_count + file_count_, kReservedFileCount)};
}

Status LogReserve::AllocateReserveFiles() {
  const std::scoped_lock lock(mutex_);
  const uint64_t target_bytes = GetTargetBytes();
  const uint64_t min_bytes = target_bytes / 4;
  // Right after a release, the space that the node frees is needed for the next stage's output.
  const Status status = GrowReserve(Clock::now() < refill_time_ ? min_bytes : target_bytes,
                                    target_bytes / kPreallocatedFileCount);
  return allocated_bytes_ < min_bytes ? status : Status();
}

void LogReserve::AdjustReserveFiles() {
  if (saved_log_directory_.empty()) return;
  const uint64_t log_bytes = MeasureDirectoryBytes(saved_log_directory_);
  const std::scoped_lock lock(mutex_);
  log_bytes_ = log_bytes;
  const uint64_t target_bytes = GetTargetBytes();
  // The share falls while further nodes join.
  while (!file_sizes_.empty() && allocated_bytes_ > 2 * target_bytes) RemoveLastFile();
  if (Clock::now() >= refill_time_)
    std::ignore = GrowReserve(target_bytes, target_bytes / kPreallocatedFileCount);
}

bool LogReserve::ReleaseReserveFile() {
  const std::scoped_lock lock(mutex_);
  if (file_sizes_.empty() || !parent_->CheckOwnership().ok()) return false;
  RemoveLastFile();
  refill_time_ = Clock::now() + kRefillDelay;
  return true;
}

// A stop saves the logs twice. Few nodes have large logs, so the sum stays small in a large space.
uint64_t LogReserve::GetTargetBytes() const {
  const auto share_bytes =
      static_cast<uint64_t>(filesystem_share_ * static_cast<double>(max_bytes_));
  const uint64_t byte_count =
      std::clamp(std::max(share_bytes, 2 * log_bytes_), kMinPreallocatedBytes, max_bytes_);
  return byte_count - byte_count % kPreallocatedFileCount;
}

Status LogReserve::GrowReserve(uint64_t target_bytes, uint64_t file_size) {
  // Without fallocate, the files grow over several calls, so that none seems to be a hung disk.
  const TimePoint deadline = Clock::now() + std::chrono::milliseconds(250);
  while (allocated_bytes_ < target_bytes && Clock::now() < deadline) {
    const std::string name = FormatReserveFileName(file_count_);
    const Result<uint64_t> size = AllocateFile(name, file_size, deadline);
    if (!size.ok()) {
      unlinkat(parent_->GetDescriptor()->get(), name.c_str(), 0);
      refill_time_ = Clock::now() + kRefillDelay;
      return size.status();
    }
    allocated_bytes_ += file_sizes_.emplace_back(*size);
    ++file_count_;
  }
  return {};
}

void LogReserve::RemoveLastFile() {
  unlinkat(parent_->GetDescriptor()->get(), FormatReserveFileName(--file_count_).c_str(), 0);
  allocated_bytes_ -= file_sizes_.back();
  file_sizes_.pop_back();
}

Result<uint64_t> LogReserve::AllocateFile(const std::string& name, uint64_t size,
                                          TimePoint deadline) const {
  const FileDescriptor file(openat(parent_->GetDescriptor()->get(), name.c_str(),
                                   O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (file.IsOpen()) {
    if (TEMP_FAILURE_RETRY(fallocate(file.get(), 0, 0, static_cast<off_t>(size))) == 0) return size;
    if (errno == EOPNOTSUPP) {
      if (const std::optional<uint64_t> written_size = FillFile(file, size, deadline))
        return *written_size;
    }
  }
  const ErrorCode code = IsSpaceShortage(errno) ? ErrorCode::kBackpressure : ErrorCode::kIoError;
  return Status(code, MakeSystemError("allocate " + (parent_->path() / name).string()).message());
}

}  // namespace rostrum
