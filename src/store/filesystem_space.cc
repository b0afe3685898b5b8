#include "store/filesystem_space.h"

#include <fcntl.h>
#include <sys/quota.h>
#include <sys/statvfs.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/errors.h"

namespace rostrum {
namespace {

constexpr int kQuotactlFdCall = 443;  // On every architecture. Older headers lack it.

// A soft limit becomes a hard one after its grace period. 0 is no limit.
uint64_t ChooseLimit(uint64_t soft_limit, uint64_t hard_limit) {
  return soft_limit > 0 ? soft_limit : hard_limit;
}

void ApplyQuota(const FileDescriptor& directory, int type, id_t id, FilesystemSpace& space) {
  dqblk quota{};
  if (syscall(kQuotactlFdCall, directory.get(), QCMD(uint32_t{Q_GETQUOTA}, type), id, &quota) != 0)
    return;
  if (const uint64_t max_bytes =
          ChooseLimit(quota.dqb_bsoftlimit, quota.dqb_bhardlimit) * QIF_DQBLKSIZE) {
    space.capacity_bytes = std::min(space.capacity_bytes, max_bytes);
    space.free_bytes =
        std::min(space.free_bytes, SubtractSaturating(max_bytes, quota.dqb_curspace));
  }
  if (const uint64_t max_count = ChooseLimit(quota.dqb_isoftlimit, quota.dqb_ihardlimit)) {
    space.free_file_count =
        std::min(space.free_file_count, SubtractSaturating(max_count, quota.dqb_curinodes));
  }
}

}  // namespace

Result<FilesystemSpace> ReadFilesystemSpace(const FileDescriptor& directory) {
  struct statvfs counters {};  // They include a project quota.
  if (fstatvfs(directory.get(), &counters) != 0)
    return MakeSystemError("fstatvfs of the data directory");
  FilesystemSpace space{.capacity_bytes = counters.f_blocks * counters.f_frsize,
                        .free_bytes = counters.f_bavail * counters.f_frsize,
                        .free_file_count = UINT32_MAX};
  // Btrfs reports no inodes, because it has no limit on them.
  if (counters.f_files > 0)
    space.free_file_count = std::min<uint64_t>(counters.f_favail, UINT32_MAX);
  ApplyQuota(directory, USRQUOTA, geteuid(), space);
  ApplyQuota(directory, GRPQUOTA, getegid(), space);
  return space;
}

}  // namespace rostrum
