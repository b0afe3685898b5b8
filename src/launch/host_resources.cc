#include "launch/host_resources.h"

#include <sys/stat.h>
#include <unistd.h>

#include "base/errors.h"
#include "base/file.h"
#include "base/trusted_files.h"
#include "store/cgroup_limits.h"

namespace rostrum {

namespace fs = std::filesystem;

Result<fs::path> PrepareDataDirectory(const fs::path& path) {
  const fs::path directory =
      path.empty() ? fs::path(fmt::format("/var/tmp/rostrum-{}", geteuid())) : fs::absolute(path);
  ROSTRUM_RETURN_IF_ERROR(CreatePrivateDirectory(directory));
  if (const Status status = CheckHasTrustedOwner(directory); !status.ok())
    return Status(status.code(), "--data-dir: " + status.message());
  return directory;
}

Result<fs::path> PrepareSpillDirectory(const fs::path& spill_directory,
                                       const fs::path& data_directory) {
  if (spill_directory.empty()) return data_directory;
  if (const Status status = CreatePrivateDirectory(spill_directory); !status.ok())
    return Status(status.code(), "cannot write to --spill-dir: " + status.message());
  if (const Status status = CheckHasTrustedOwner(spill_directory); !status.ok())
    return Status(status.code(), "--spill-dir: " + status.message());
  if (std::error_code error; fs::equivalent(spill_directory, data_directory, error)) {
    return MakeError(ErrorCode::kInvalidArgument, "--spill-dir and --data-dir are both {:?}",
                     data_directory.string());
  }
  return spill_directory;
}

uint64_t GetDefaultRamBytes() { return FindMemoryLimit().GetUnthrottledBytes() / 4; }

uint64_t GetDefaultDiskBytes(const fs::path& directory) {
  std::error_code error;
  uint64_t byte_count =
      fs::space(fs::exists(directory, error) ? directory : directory.parent_path(), error)
          .available;
  for (fs::recursive_directory_iterator entry(directory, error);
       entry != fs::recursive_directory_iterator(); entry.increment(error)) {
    struct stat attributes {};
    if (lstat(entry->path().c_str(), &attributes) == 0)
      byte_count += attributes.st_blocks * S_BLKSIZE;
  }
  return byte_count / 2;
}

}  // namespace rostrum
