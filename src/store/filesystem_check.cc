#include "store/filesystem_check.h"

#include <fcntl.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/vfs.h>

#include <array>
#include <string_view>
#include <utility>

#include "base/errors.h"
#include "base/file.h"

namespace rostrum {
namespace {

Status MakeFilesystemError(const std::filesystem::path& directory, std::string_view filesystem) {
  return MakeError(
      ErrorCode::kInvalidArgument,
      "--data-dir {:?} is on {}, not on a local disk; pass --allow-any-filesystem to "
      "use it anyway, or on a host without a disk pass --spill-dir and a --data-dir in RAM",
      directory.string(), filesystem);
}

// An overlay hides the type of its upper layer. Only files on a disk have an extent map.
Result<bool> IsOverlayInRam(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / "overlay-probe";
  const Result<FileDescriptor> file = OpenFile(path, O_RDWR | O_CREAT);
  ROSTRUM_RETURN_IF_ERROR(file);
  unlink(path.c_str());
  fiemap extents{};
  extents.fm_length = FIEMAP_MAX_OFFSET;
  return ioctl(file->get(), FS_IOC_FIEMAP, &extents) != 0;
}

Result<uint32_t> ReadFilesystemType(const std::filesystem::path& directory) {
  struct statfs filesystem {};
  if (statfs(directory.c_str(), &filesystem) != 0) {
    return MakeSystemError("statfs " + directory.string());
  }
  return static_cast<uint32_t>(filesystem.f_type);
}

}  // namespace

Result<bool> IsInRam(const std::filesystem::path& directory) {
  const Result<uint32_t> type = ReadFilesystemType(directory);
  ROSTRUM_RETURN_IF_ERROR(type);
  if (*type == OVERLAYFS_SUPER_MAGIC) return IsOverlayInRam(directory);
  return *type == TMPFS_MAGIC || *type == RAMFS_MAGIC;
}

bool IsOnNetworkFilesystem(const std::filesystem::path& directory) {
  const Result<uint32_t> type = ReadFilesystemType(directory);
  return type.ok() && *type != TMPFS_MAGIC && *type != RAMFS_MAGIC &&
         !CheckFilesystemType(directory, *type).ok();
}

Status CheckIsOnLocalDisk(const std::filesystem::path& directory) {
  const Result<uint32_t> type = ReadFilesystemType(directory);
  ROSTRUM_RETURN_IF_ERROR(type);
  if (*type != OVERLAYFS_SUPER_MAGIC) return CheckFilesystemType(directory, *type);
  const Result<bool> is_in_ram = IsOverlayInRam(directory);
  if (!is_in_ram.ok() || !*is_in_ram) return is_in_ram.status();
  return MakeFilesystemError(directory, "an overlay whose upper layer appears to be in RAM");
}

Status CheckFilesystemType(const std::filesystem::path& directory, uint32_t type) {
  // The literal numbers are those that the headers of Linux 4.18 lack.
  static constexpr auto kRefusedTypes = std::to_array<std::pair<uint32_t, std::string_view>>({
      {TMPFS_MAGIC, "tmpfs"},
      {RAMFS_MAGIC, "ramfs"},
      {NFS_SUPER_MAGIC, "NFS"},
      {0xff534d42, "CIFS"},
      {0xfe534d42, "SMB"},
      {0x00c36400, "CephFS"},
      {AFS_SUPER_MAGIC, "AFS"},
      {AFS_FS_MAGIC, "AFS"},
      {V9FS_MAGIC, "9P"},
      {0xaad7aaea, "PanFS"},
      {0x0bd00bd0, "Lustre"},
      {0x47504653, "GPFS"},
      {0x19830326, "BeeGFS"},
  });
  for (const auto& [refused_type, name] : kRefusedTypes) {
    if (type == refused_type) return MakeFilesystemError(directory, name);
  }
  return {};
}

}  // namespace rostrum
