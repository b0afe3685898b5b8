// The limits that this process's cgroups impose, in cgroup v1 or v2. `root` contains the proc and
// sys directories.
#pragma once

#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

#include "rostrum/status.h"

namespace rostrum {

struct MemoryLimit {
  uint64_t byte_count = 0;
  std::string source;                     // A cgroup's file, or "physical memory".
  uint64_t throttled_bytes = UINT64_MAX;  // `memory.high`, above which processes are slowed down.

  // What defaults are derived from.
  uint64_t GetUnthrottledBytes() const { return std::min(byte_count, throttled_bytes); }
};

// Returns the lowest of the host's memory, `ulimit -v` and the limits of the cgroup and its
// ancestors.
MemoryLimit FindMemoryLimit(const std::filesystem::path& root = "/");

// Returns how much more memory processes can take before the kernel kills one, in the cgroup, its
// ancestors and the host. The page cache counts as free.
uint64_t ReadMemoryHeadroom(const std::filesystem::path& root = "/");

// Returns the shared memory that counts towards this process's resident set.
uint64_t ReadMappedSharedBytes();

// Returns "MAJOR:MINOR" of the whole disk, because a partition cannot be limited.
Result<std::string> FindDiskNumber(const std::filesystem::path& directory);

struct WriteLimit {
  uint64_t bytes_per_second = 0;
  uint64_t written_bytes = 0;  // So far, by all the processes that share the limit.
};

// Returns the lowest limit on the rate of writes to the disk, if there is one.
std::optional<WriteLimit> FindWriteLimit(const std::string& disk_number,
                                         const std::filesystem::path& root = "/");

}  // namespace rostrum
