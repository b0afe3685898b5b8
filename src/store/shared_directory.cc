#include "store/shared_directory.h"

#include <fcntl.h>

#include <cerrno>
#include <thread>

#include "base/clock.h"
#include "base/errors.h"
#include "base/file.h"
#include "base/trusted_files.h"

namespace rostrum {
namespace {

// It is beside the directory, because NFS cannot remove one that has an open file.
std::string GetLockPath(const std::filesystem::path& directory) {
  return directory.string() + ".lock";
}

Result<FileDescriptor> OpenLockFile(const std::filesystem::path& directory) {
  ROSTRUM_RETURN_IF_ERROR(PreparePrivateDirectory(directory));
  ROSTRUM_RETURN_IF_ERROR(SyncDirectory(directory.parent_path()));
  return OpenTrustedFile(GetLockPath(directory), O_RDWR | O_CREAT | O_NOFOLLOW);
}

}  // namespace

Result<FileDescriptor> LockSharedDirectory(const std::filesystem::path& directory,
                                           Duration timeout) {
  Result<FileDescriptor> file = OpenLockFile(directory);
  if (!file.ok())
    return Status(file.code(), "cannot write to --spill-dir: " + file.status().message());
  const TimePoint deadline = Clock::now() + timeout;
  struct flock lock {};
  lock.l_type = F_WRLCK;
  // Any other error means that the filesystem has no locks.
  while (fcntl(file->get(), F_OFD_SETLK, &lock) != 0 && (errno == EAGAIN || errno == EACCES)) {
    if (Clock::now() >= deadline) {
      return MakeError(ErrorCode::kAlreadyExists,
                       "another process of this node is using {:?}; stop it, or if its host has "
                       "crashed, delete {:?}",
                       directory.string(), GetLockPath(directory));
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  return file;
}

Status RemoveSharedDirectory(const std::filesystem::path& directory) {
  ROSTRUM_RETURN_IF_ERROR(RemoveRecursively(directory));
  return RemoveRecursively(GetLockPath(directory));
}

}  // namespace rostrum
