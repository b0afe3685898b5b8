#include "store/memory_limit.h"

#include <unistd.h>

#include <fstream>
#include <string_view>

namespace rostrum {
namespace {

void ApplyCgroupLimits(std::filesystem::path directory, const std::filesystem::path& cgroup,
                       std::string_view file_name, MemoryLimit& limit) {
  for (const std::filesystem::path& component : cgroup) {
    directory /= component.relative_path();
    uint64_t byte_count = 0;
    // A missing file, and the value "max", fail to parse.
    if (std::ifstream(directory / file_name) >> byte_count && byte_count < limit.byte_count) {
      limit = {byte_count, directory / file_name};
    }
  }
}

}  // namespace

MemoryLimit FindMemoryLimit(const std::filesystem::path& root) {
  MemoryLimit limit{static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE)),
                    "physical memory"};
  const std::filesystem::path mount_point = root / "sys/fs/cgroup";
  std::ifstream memberships(root / "proc/self/cgroup");
  std::string hierarchy;
  std::string controllers;
  std::string cgroup;
  while (std::getline(memberships, hierarchy, ':') && std::getline(memberships, controllers, ':') &&
         std::getline(memberships, cgroup)) {
    if (controllers.empty()) {
      ApplyCgroupLimits(mount_point, cgroup, "memory.max", limit);
    } else if (controllers == "memory") {
      ApplyCgroupLimits(mount_point / "memory", cgroup, "memory.limit_in_bytes", limit);
    }
  }
  return limit;
}

}  // namespace rostrum
