#include "store/spill_parent.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <cerrno>
#include <cstdlib>
#include <string_view>
#include <utility>

#include "base/errors.h"
#include "base/file.h"
#include "base/trusted_files.h"
#include "store/filesystem_space.h"
#include "store/shared_directory.h"

namespace rostrum {
namespace {

// Unlike a stat, an open makes an NFS client ask its server.
bool CanOpenFile(const FileDescriptor& directory, const std::string& name) {
  return FileDescriptor(openat(directory.get(), name.c_str(), O_RDONLY | O_CLOEXEC)).IsOpen();
}

Result<bool> HasEntryWithPrefix(const FileDescriptor& directory, std::string_view prefix) {
  dirent** entries = nullptr;
  const int count = scandirat(directory.get(), ".", &entries, nullptr, nullptr);
  if (count < 0) return MakeSystemError("list the node's directory in --spill-dir");
  bool is_found = false;
  for (int index = 0; index < count; ++index) {
    is_found |= std::string_view(entries[index]->d_name).starts_with(prefix);
    free(entries[index]);
  }
  free(entries);
  return is_found;
}

}  // namespace

Result<std::shared_ptr<SpillParent>> SpillParent::Open(const std::filesystem::path& path) {
  Result<FileDescriptor> descriptor = OpenFile(path, O_RDONLY | O_DIRECTORY);
  ROSTRUM_RETURN_IF_ERROR(descriptor);
  return std::make_shared<SpillParent>(path, std::move(*descriptor));
}

SpillParent::SpillParent(std::filesystem::path path, FileDescriptor descriptor)
    : path_(std::move(path)),
      descriptor_(std::make_shared<FileDescriptor>(std::move(descriptor))) {}

std::shared_ptr<const FileDescriptor> SpillParent::GetDescriptor() const {
  const std::scoped_lock lock(mutex_);
  return descriptor_;
}

void SpillParent::SetStartMarker(std::string prefix, std::string name) {
  const std::scoped_lock lock(mutex_);
  marker_prefix_ = std::move(prefix);
  marker_name_ = std::move(name);
}

Status SpillParent::CheckOwnership() {
  // Far less than a process needs to start, and it spares the metadata server an open per write.
  constexpr Duration kCheckInterval = std::chrono::milliseconds(20);
  const TimePoint start_time = Clock::now();
  std::unique_lock lock(mutex_);
  if (marker_name_.empty() || start_time < next_check_time_) return {};
  const std::string prefix = marker_prefix_;
  const std::string name = marker_name_;
  const std::shared_ptr<const FileDescriptor> directory = descriptor_;
  // A cleaner that has deleted the marker must not keep the flush from saving the replicas.
  Result<bool> has_successor = is_superseded_;
  lock.unlock();
  if (!*has_successor && !CanOpenFile(*directory, name)) {
    const int error = errno;
    if (error != ENOENT) {
      const ErrorCode code =
          IsResourceShortage(error) ? ErrorCode::kUnavailable : ErrorCode::kIoError;
      return {code, MakeSystemError("open " + (path_ / name).string()).message()};
    }
    has_successor = HasEntryWithPrefix(*directory, prefix);
    ROSTRUM_RETURN_IF_ERROR(has_successor);
  }
  lock.lock();
  is_superseded_ |= *has_successor;
  next_check_time_ = is_superseded_ ? TimePoint() : start_time + kCheckInterval;
  if (!is_superseded_) return {};
  return MakeError(ErrorCode::kIoError, "a later process of this node has started in {:?}",
                   path_.string());
}

bool SpillParent::IsAbandoned() {
  struct stat attributes {};
  if (fstat(GetDescriptor()->get(), &attributes) == 0 && attributes.st_nlink == 0) return true;
  std::ignore = CheckOwnership();
  const std::scoped_lock lock(mutex_);
  return is_superseded_;
}

void SpillParent::Reopen() {
  std::unique_lock lock(mutex_);
  if (marker_name_.empty() || is_superseded_) return;
  const std::string name = marker_name_;
  lock.unlock();
  Result<FileDescriptor> directory = OpenPrivateDirectory(path_);
  if (!directory.ok() || !CanOpenFile(*directory, name)) return;
  // This fails while the process's earlier lock is still valid.
  Result<FileDescriptor> file_lock = LockSharedDirectory(path_, Duration::zero());
  std::shared_ptr<const FileDescriptor> descriptor =
      std::make_shared<FileDescriptor>(std::move(*directory));
  const std::scoped_lock swap_lock(mutex_);
  descriptor_.swap(descriptor);
  if (file_lock.ok()) std::swap(lock_, *file_lock);
}

}  // namespace rostrum
