#include "store/cgroup_limits.h"

#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <string_view>

#include "base/bytes.h"
#include "base/cgroup.h"
#include "base/errors.h"

namespace rostrum {

namespace fs = std::filesystem;

MemoryLimit FindMemoryLimit(const fs::path& root) {
  MemoryLimit limit{static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE)),
                    "physical memory"};
  uint64_t throttled_bytes = UINT64_MAX;
  for (const CgroupDirectory& cgroup : ListCgroups(root, "memory")) {
    for (const char* file_name : {"memory.max", "memory.limit_in_bytes"}) {
      const fs::path path = cgroup.directory / file_name;
      const uint64_t byte_count = ReadKernelNumber(path).value_or(UINT64_MAX);
      if (byte_count < limit.byte_count) limit = {byte_count, path};
    }
    throttled_bytes = std::min(
        throttled_bytes, ReadKernelNumber(cgroup.directory / "memory.high").value_or(UINT64_MAX));
  }
  if (rlimit address_space{}; getrlimit(RLIMIT_AS, &address_space) == 0) {
    // The minimum also covers the libraries and the staging buffers.
    const uint64_t stack_bytes = std::clamp<uint64_t>(address_space.rlim_cur / 2, 160 * kMiB, kGiB);
    const uint64_t byte_count = SubtractSaturating(address_space.rlim_cur, stack_bytes);
    if (byte_count < limit.byte_count)
      limit = {byte_count, "`ulimit -v`, less the threads' stacks"};
  }
  limit.throttled_bytes = throttled_bytes;
  return limit;
}

uint64_t ReadMemoryHeadroom(const fs::path& root) {
  struct FileNames {
    const char* limit;
    const char* usage;
    std::string statistic_prefix;
  };
  const auto read_host_bytes = [&](const char* key) {
    return ReadKernelNumber(root / "proc/meminfo", key).value_or(UINT64_MAX / kKiB) * kKiB;
  };
  const uint64_t host_bytes = read_host_bytes("MemTotal:");
  uint64_t headroom = read_host_bytes("MemAvailable:");
  for (const CgroupDirectory& cgroup : ListCgroups(root, "memory")) {
    for (const FileNames& names :
         {FileNames{"memory.max", "memory.current", ""},
          FileNames{"memory.limit_in_bytes", "memory.usage_in_bytes", "total_"}}) {
      const uint64_t limit = ReadKernelNumber(cgroup.directory / names.limit).value_or(UINT64_MAX);
      if (limit >= host_bytes) continue;
      uint64_t used_bytes = ReadKernelNumber(cgroup.directory / names.usage).value_or(0);
      for (const char* key : {"active_file ", "inactive_file "}) {
        used_bytes = SubtractSaturating(
            used_bytes,
            ReadKernelNumber(cgroup.directory / "memory.stat", names.statistic_prefix + key)
                .value_or(0));
      }
      headroom = std::min(headroom, SubtractSaturating(limit, used_bytes));
    }
  }
  return headroom;
}

uint64_t ReadMappedSharedBytes() {
  return ReadKernelNumber("/proc/self/status", "RssShmem:").value_or(0) * kKiB;
}

Result<std::string> FindDiskNumber(const fs::path& directory) {
  struct stat attributes {};
  if (stat(directory.c_str(), &attributes) != 0) {
    return MakeSystemError("stat " + directory.string());
  }
  fs::path device =
      fmt::format("/sys/dev/block/{}:{}", major(attributes.st_dev), minor(attributes.st_dev));
  std::error_code error;
  if (fs::exists(device / "partition", error)) device /= "..";
  std::string number;
  if (std::ifstream(device / "dev") >> number) return number;
  return MakeError(ErrorCode::kInvalidArgument, "{} is not on a block device", directory.string());
}

std::optional<WriteLimit> FindWriteLimit(const std::string& disk_number, const fs::path& root) {
  const std::string prefix = disk_number + ' ';
  std::optional<WriteLimit> limit;
  const auto apply_limit = [&](std::optional<uint64_t> rate, const fs::path& counters,
                               std::string_view key) {
    if (!rate || (limit && limit->bytes_per_second < *rate)) return;
    limit = {*rate, ReadKernelNumber(counters, prefix, key).value_or(0)};
  };
  for (const auto& [directory, is_ancestor] : ListCgroups(root, "blkio")) {
    apply_limit(ReadKernelNumber(directory / "io.max", prefix, "wbps="), directory / "io.stat",
                "wbytes=");
    if (is_ancestor) continue;  // In v1, a limit does not cover the child cgroups.
    apply_limit(ReadKernelNumber(directory / "blkio.throttle.write_bps_device", prefix),
                directory / "blkio.throttle.io_service_bytes", "Write ");
  }
  return limit;
}

}  // namespace rostrum
