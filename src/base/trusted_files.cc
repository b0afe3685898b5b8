#include "base/trusted_files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>

#include "base/errors.h"
#include "base/file.h"
#include "base/loop_step.h"

namespace rostrum {
namespace {

namespace fs = std::filesystem;

constexpr mode_t kSharedWriteBits = S_IWGRP | S_IWOTH;

Status MakeForeignOwnerError(const struct stat& attributes, const fs::path& path) {
  return MakeError(
      ErrorCode::kPermissionDenied,
      "{:?} belongs to uid {}, and this process has uid {}; use a directory of your own",
      path.string(), attributes.st_uid, geteuid());
}

Status CheckOwnerIsTrusted(const struct stat& attributes, const fs::path& path) {
  if (attributes.st_uid == geteuid() || attributes.st_uid == 0) return {};
  return MakeForeignOwnerError(attributes, path);
}

// In a user namespace that does not map root, its directories have the overflow uid, as /proc has.
// So do the files of all other users, which therefore stay untrusted.
Status CheckDirectoryOwnerIsTrusted(const struct stat& attributes, const fs::path& path) {
  Status status = CheckOwnerIsTrusted(attributes, path);
  struct stat root_file {};
  if (!status.ok() && stat("/proc/version", &root_file) == 0 &&
      attributes.st_uid == root_file.st_uid)
    return {};
  return status;
}

Status CheckIsTrusted(const struct stat& attributes, const fs::path& path) {
  ROSTRUM_RETURN_IF_ERROR(CheckOwnerIsTrusted(attributes, path));
  // Links have no mode, and the mode of a device such as /dev/null protects no contents.
  if ((attributes.st_mode & kSharedWriteBits) == 0 || S_ISLNK(attributes.st_mode) ||
      S_ISCHR(attributes.st_mode)) {
    return {};
  }
  return MakeError(ErrorCode::kPermissionDenied,
                   "{:?} has mode {:04o}, so other users may have changed it; check its contents, "
                   "and run `chmod go-w` on it",
                   path.string(), attributes.st_mode & ALLPERMS);
}

Result<struct stat> ReadAttributes(const FileDescriptor& file, const fs::path& path) {
  struct stat attributes {};
  if (fstat(file.get(), &attributes) != 0) return MakeSystemError("fstat " + path.string());
  return attributes;
}

// The kernel follows a link before a final "/" or "/." in spite of O_NOFOLLOW.
fs::path RemoveTrailingSeparators(fs::path path) {
  while (path.has_relative_path() && path.has_parent_path() &&
         (!path.has_filename() || path.filename() == ".")) {
    path = path.parent_path();
  }
  return path.empty() ? "." : path;
}

// Returns an O_PATH descriptor, which needs no read permission and no request to an NFS server.
Result<FileDescriptor> OpenWithTrustedOwner(const fs::path& directory_path) {
  const fs::path path = RemoveTrailingSeparators(directory_path);
  Result<FileDescriptor> directory = OpenFile(path, O_PATH | O_DIRECTORY | O_NOFOLLOW);
  if (struct stat link{}; !directory.ok() && lstat(path.c_str(), &link) == 0) {
    ROSTRUM_RETURN_IF_ERROR(CheckDirectoryOwnerIsTrusted(link, path));
    directory = OpenFile(path, O_PATH | O_DIRECTORY);
  }
  ROSTRUM_RETURN_IF_ERROR(directory);
  const Result<struct stat> attributes = ReadAttributes(*directory, path);
  ROSTRUM_RETURN_IF_ERROR(attributes);
  ROSTRUM_RETURN_IF_ERROR(CheckDirectoryOwnerIsTrusted(*attributes, path));
  return directory;
}

}  // namespace

Result<FileDescriptor> OpenPrivateDirectory(const fs::path& path) {
  const Result<FileDescriptor> location = OpenWithTrustedOwner(path);
  ROSTRUM_RETURN_IF_ERROR(location);
  FileDescriptor directory(openat(location->get(), ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.IsOpen()) return MakeSystemError("open " + path.string());
  const Result<struct stat> attributes = ReadAttributes(directory, path);
  ROSTRUM_RETURN_IF_ERROR(attributes);
  if (attributes->st_uid != geteuid()) return MakeForeignOwnerError(*attributes, path);
  const mode_t mode = attributes->st_mode & ALLPERMS;
  // Root owns directories such as /tmp, whose mode must not change.
  if (geteuid() == 0 && (mode & S_ISVTX) != 0 && (mode & kSharedWriteBits) != 0) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "{:?} has mode {:04o}, so several users share it; use a subdirectory",
                     path.string(), mode);
  }
  // A read-only mount, or a filesystem without modes, refuses the change.
  const mode_t private_mode = mode & ~(S_IRWXG | S_IRWXO);
  if (mode != private_mode && fchmod(directory.get(), private_mode) != 0)
    ROSTRUM_RETURN_IF_ERROR(CheckIsTrusted(*attributes, path));
  return directory;
}

Result<FileDescriptor> PreparePrivateDirectory(const fs::path& path) {
  ROSTRUM_RETURN_IF_ERROR(CreatePrivateDirectory(path));
  return OpenPrivateDirectory(path);
}

Status CheckHasTrustedOwner(const fs::path& path) { return OpenWithTrustedOwner(path).status(); }

Result<FileDescriptor> OpenTrustedFile(const fs::path& path, int flags) {
  const Result<FileDescriptor> directory = OpenWithTrustedOwner(path.parent_path());
  ROSTRUM_RETURN_IF_ERROR(directory);
  return OpenTrustedFileAt(*directory, path, flags);
}

Result<FileDescriptor> OpenTrustedFileAt(const FileDescriptor& directory, const fs::path& path,
                                         int flags) {
  LoopStep::CheckMayBlock("OpenTrustedFileAt");
  const fs::path name = path.filename();
  // This check precedes the open, which would follow a link or wait for a pipe.
  struct stat entry {};
  if (fstatat(directory.get(), name.c_str(), &entry, AT_SYMLINK_NOFOLLOW) == 0)
    ROSTRUM_RETURN_IF_ERROR(CheckIsTrusted(entry, path));
  const int link_flag = S_ISLNK(entry.st_mode) ? 0 : O_NOFOLLOW;
  FileDescriptor file(openat(directory.get(), name.c_str(),
                             (flags & ~O_TRUNC) | link_flag | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file.IsOpen()) return MakeOpenError(path);
  const Result<struct stat> attributes = ReadAttributes(file, path);
  ROSTRUM_RETURN_IF_ERROR(attributes);
  ROSTRUM_RETURN_IF_ERROR(CheckIsTrusted(*attributes, path));
  if ((flags & O_TRUNC) != 0 && attributes->st_size > 0 && ftruncate(file.get(), 0) != 0)
    return MakeSystemError("ftruncate " + path.string());
  return file;
}

Result<Bytes> ReadTrustedFile(const fs::path& path, uint64_t max_size) {
  const Result<FileDescriptor> file = OpenTrustedFile(path, O_RDONLY);
  ROSTRUM_RETURN_IF_ERROR(file);
  return ReadWholeFile(*file, path, max_size);
}

}  // namespace rostrum
