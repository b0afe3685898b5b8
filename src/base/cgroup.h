// Reads this process's cgroups, in v1 or v2. `root` contains the proc and sys directories.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace rostrum {

struct CgroupDirectory {
  std::filesystem::path directory;
  bool is_ancestor = true;
};

// Lists this process's cgroups and their ancestors, in v2 and in the v1 hierarchy of `controller`.
std::vector<CgroupDirectory> ListCgroups(const std::filesystem::path& root,
                                         std::string_view controller);

// Returns the number after `key` in a line that starts with `line_prefix`. There is none in a
// missing file, or if the value is "max".
std::optional<uint64_t> ReadKernelNumber(const std::filesystem::path& path,
                                         const std::string& line_prefix = "",
                                         std::string_view key = "");

// Returns the lowest CPU quota of those cgroups, in cores and rounded up.
std::optional<uint32_t> FindCpuQuota(const std::filesystem::path& root = "/");

}  // namespace rostrum
