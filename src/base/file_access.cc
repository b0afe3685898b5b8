#include "base/file_access.h"

#include <linux/limits.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cerrno>
#include <tuple>
#include <vector>

#include "base/errors.h"

namespace rostrum {

namespace fs = std::filesystem;

Status CheckIsOwned(const fs::path& path) {
  struct stat attributes {};
  if (lstat(path.c_str(), &attributes) != 0)
    return {ErrorCode::kNotFound, MakeSystemError("lstat " + path.string()).message()};
  if (attributes.st_uid == geteuid() &&
      (stat(path.c_str(), &attributes) != 0 || attributes.st_uid == geteuid())) {
    return {};
  }
  return MakeError(
      ErrorCode::kPermissionDenied,
      "{:?} belongs to uid {}, and this process has uid {}; use a directory of your own",
      path.string(), attributes.st_uid, geteuid());
}

Result<fs::path> FollowSymbolicLinks(fs::path path, bool stops_at_descriptor) {
  constexpr int kMaxLinkCount = 40;  // As in Linux.
  // The kernel can refuse to follow the link of another user (fs.protected_symlinks).
  if (access(path.c_str(), F_OK) != 0 && errno == EACCES)
    return MakeSystemError("open " + path.string());
  for (int link_count = 0; link_count <= kMaxLinkCount; ++link_count) {
    std::error_code error;
    const fs::path target = fs::read_symlink(path, error);
    struct statfs filesystem {};
    if (error || (stops_at_descriptor && statfs(path.parent_path().c_str(), &filesystem) == 0 &&
                  filesystem.f_type == PROC_SUPER_MAGIC)) {
      return path;
    }
    path = path.parent_path() / target;
  }
  return MakeError(ErrorCode::kInvalidArgument, "{:?} is in a loop of symbolic links",
                   path.string());
}

Status CopyPermissions(const fs::path& source, const FileDescriptor& file) {
  constexpr const char* kAccessListName = "system.posix_acl_access";
  struct stat attributes {};
  if (stat(source.c_str(), &attributes) != 0) return MakeSystemError("stat " + source.string());
  bool is_exact = fchown(file.get(), attributes.st_uid, attributes.st_gid) == 0 ||
                  fchown(file.get(), geteuid(), attributes.st_gid) == 0;
  std::vector<char> list(XATTR_SIZE_MAX);
  const ssize_t list_size = getxattr(source.c_str(), kAccessListName, list.data(), list.size());
  if (is_exact && list_size > 0) {
    is_exact = fsetxattr(file.get(), kAccessListName, list.data(), list_size, 0) == 0;
  } else {
    fremovexattr(file.get(), kAccessListName);  // It may be inherited from the directory.
  }
  // A filesystem without modes, such as vfat, refuses this.
  std::ignore = fchmod(file.get(), attributes.st_mode & (is_exact ? ACCESSPERMS : S_IRWXU));
  return {};
}

}  // namespace rostrum
