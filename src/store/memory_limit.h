#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

namespace rostrum {

struct MemoryLimit {
  uint64_t byte_count = 0;
  std::string source;  // A cgroup's file, or "physical memory".
};

// Returns the lowest of the host's memory and the limits of this process's cgroup and its
// ancestors, in cgroup v1 or v2. `root` contains the proc and sys directories.
MemoryLimit FindMemoryLimit(const std::filesystem::path& root = "/");

}  // namespace rostrum
