#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "rostrum/status.h"

namespace rostrum {

// Limits that the kernel enforces on a child process, through children of this process's cgroups.
// It needs write access to cgroup v1. Destroy it after the process has been reaped.
class LimitedCgroup {
 public:
  explicit LimitedCgroup(const std::string& name);
  LimitedCgroup(const LimitedCgroup&) = delete;
  LimitedCgroup& operator=(const LimitedCgroup&) = delete;
  ~LimitedCgroup();

  // Limits reads and writes, separately, on the disk that holds `directory`.
  Status LimitDiskRate(const std::filesystem::path& directory, uint64_t bytes_per_second);
  // The limit includes the page cache.
  Status LimitMemory(uint64_t byte_count);

  // Changes a command line so that its process runs under the limits.
  void WrapCommand(std::vector<std::string>& arguments) const;

 private:
  Result<std::filesystem::path> CreateChild(const std::string& controller);

  std::string name_;
  std::vector<std::filesystem::path> directories_;
};

}  // namespace rostrum
