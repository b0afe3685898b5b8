#include "base/cgroup.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <sstream>

namespace rostrum {

namespace fs = std::filesystem;

std::vector<CgroupDirectory> ListCgroups(const fs::path& root, std::string_view controller) {
  std::vector<CgroupDirectory> cgroups;
  std::ifstream memberships(root / "proc/self/cgroup");
  std::string hierarchy;
  std::string controllers;
  std::string path;
  while (std::getline(memberships, hierarchy, ':') && std::getline(memberships, controllers, ':') &&
         std::getline(memberships, path)) {
    // A v1 hierarchy can have several controllers, as in "cpu,cpuacct".
    const bool has_controller =
        ("," + controllers + ",").find(fmt::format(",{},", controller)) != std::string::npos;
    if (path.empty() || (!controllers.empty() && !has_controller)) continue;
    fs::path directory = root / "sys/fs/cgroup" / controllers;
    for (const fs::path& component : fs::path(path)) {
      directory /= component.relative_path();
      cgroups.push_back({directory});
    }
    cgroups.back().is_ancestor = false;
  }
  return cgroups;
}

std::optional<uint64_t> ReadKernelNumber(const fs::path& path, const std::string& line_prefix,
                                         std::string_view key) {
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

std::optional<uint32_t> FindCpuQuota(const fs::path& root) {
  std::optional<uint32_t> core_count;
  for (const auto& [directory, is_ancestor] : ListCgroups(root, "cpu")) {
    // Without a limit, the quota is "max" in v2 and -1 in v1.
    int64_t quota = 0;
    int64_t period = 0;
    if (!(std::ifstream(directory / "cpu.max") >> quota >> period)) {
      std::ifstream(directory / "cpu.cfs_quota_us") >> quota;
      std::ifstream(directory / "cpu.cfs_period_us") >> period;
    }
    if (quota <= 0 || period <= 0) continue;
    core_count = std::min<int64_t>(core_count.value_or(UINT32_MAX), (quota + period - 1) / period);
  }
  return core_count;
}

}  // namespace rostrum
