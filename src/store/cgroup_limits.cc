#include "store/cgroup_limits.h"

#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <sstream>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/errors.h"

namespace rostrum {
namespace {

namespace fs = std::filesystem;

struct Cgroup {
  fs::path directory;
  bool is_ancestor = true;
};

// Lists this process's cgroups and their ancestors, in v2 and in the v1 hierarchy of `controller`.
std::vector<Cgroup> ListCgroups(const fs::path& root, std::string_view controller) {
  std::vector<Cgroup> cgroups;
  std::ifstream memberships(root / "proc/self/cgroup");
  std::string hierarchy;
  std::string controllers;
  std::string path;
  while (std::getline(memberships, hierarchy, ':') && std::getline(memberships, controllers, ':') &&
         std::getline(memberships, path)) {
    if (path.empty() || (!controllers.empty() && controllers != controller)) continue;
    fs::path directory = root / "sys/fs/cgroup" / controllers;
    for (const fs::path& component : fs::path(path)) {
      directory /= component.relative_path();
      cgroups.push_back({directory});
    }
    cgroups.back().is_ancestor = false;
  }
  return cgroups;
}

// Returns the number after `key` in a line that starts with `line_prefix`. There is none in a
// missing file, or if the value is "max".
std::optional<uint64_t> ReadNumber(const fs::path& path, const std::string& line_prefix = "",
                                   std::string_view key = "") {
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    const size_t position = line.find(key, line_prefix.size());
    if (!line.starts_with(line_prefix) || position == std::string::npos) continue;
    if (uint64_t value = 0; std::istringstream(line.substr(position + key.size())) >> value) {
      return value;
    }
  }
  return std::nullopt;
}

}  // namespace

MemoryLimit FindMemoryLimit(const fs::path& root) {
  MemoryLimit limit{static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE)),
                    "physical memory"};
  for (const Cgroup& cgroup : ListCgroups(root, "memory")) {
    for (const char* file_name : {"memory.max", "memory.limit_in_bytes"}) {
      const fs::path path = cgroup.directory / file_name;
      const uint64_t byte_count = ReadNumber(path).value_or(UINT64_MAX);
      if (byte_count < limit.byte_count) limit = {byte_count, path};
    }
  }
  if (rlimit address_space{}; getrlimit(RLIMIT_AS, &address_space) == 0) {
    // The minimum also covers the libraries and the staging buffers.
    const uint64_t stack_bytes = std::clamp<uint64_t>(address_space.rlim_cur / 2, 160 * kMiB, kGiB);
    const uint64_t byte_count = SubtractSaturating(address_space.rlim_cur, stack_bytes);
    if (byte_count < limit.byte_count)
      limit = {byte_count, "`ulimit -v`, less the threads' stacks"};
  }
  return limit;
}

uint64_t ReadMemoryHeadroom(const fs::path& root) {
  struct FileNames {
    const char* limit;
    const char* usage;
    std::string statistic_prefix;
  };
  const auto read_host_bytes = [&](const char* key) {
    return ReadNumber(root / "proc/meminfo", key).value_or(UINT64_MAX / kKiB) * kKiB;
  };
  const uint64_t host_bytes = read_host_bytes("MemTotal:");
  uint64_t headroom = read_host_bytes("MemAvailable:");
  for (const Cgroup& cgroup : ListCgroups(root, "memory")) {
    for (const FileNames& names :
         {FileNames{"memory.max", "memory.current", ""},
          FileNames{"memory.limit_in_bytes", "memory.usage_in_bytes", "total_"}}) {
      const uint64_t limit = ReadNumber(cgroup.directory / names.limit).value_or(UINT64_MAX);
      if (limit >= host_bytes) continue;
      uint64_t used_bytes = ReadNumber(cgroup.directory / names.usage).value_or(0);
      for (const char* key : {"active_file ", "inactive_file "}) {
        used_bytes = SubtractSaturating(
            used_bytes,
            ReadNumber(cgroup.directory / "memory.stat", names.statistic_prefix + key).value_or(0));
      }
      headroom = std::min(headroom, SubtractSaturating(limit, used_bytes));
    }
  }
  return headroom;
}

uint64_t ReadMappedSharedBytes() {
  return ReadNumber("/proc/self/status", "RssShmem:").value_or(0) * kKiB;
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
    limit = {*rate, ReadNumber(counters, prefix, key).value_or(0)};
  };
  for (const auto& [directory, is_ancestor] : ListCgroups(root, "blkio")) {
    apply_limit(ReadNumber(directory / "io.max", prefix, "wbps="), directory / "io.stat",
                "wbytes=");
    if (is_ancestor) continue;  // In v1, a limit does not cover the child cgroups.
    apply_limit(ReadNumber(directory / "blkio.throttle.write_bps_device", prefix),
                directory / "blkio.throttle.io_service_bytes", "Write ");
  }
  return limit;
}

}  // namespace rostrum
