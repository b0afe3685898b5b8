// The resources that a node takes when its options do not specify them.
#pragma once

#include <cstdint>
#include <filesystem>

#include "rostrum/status.h"

namespace rostrum {

// Creates `path` and returns it as an absolute path. An empty `path` selects /var/tmp/rostrum-UID,
// because /tmp is often in RAM and does not survive a reboot. Both functions refuse a directory of
// another user than root, and never change the mode of an existing one.
Result<std::filesystem::path> PrepareDataDirectory(const std::filesystem::path& path);

// Creates `spill_directory`, which is absolute. Returns it, or `data_directory` if it is empty.
Result<std::filesystem::path> PrepareSpillDirectory(const std::filesystem::path& spill_directory,
                                                    const std::filesystem::path& data_directory);

// Returns a quarter of the memory that the host and this process's cgroup allow.
uint64_t GetDefaultRamBytes();

// Returns half of the space in `directory` that is free or used by its own files, so that a node
// gets about the same limit after a restart.
uint64_t GetDefaultDiskBytes(const std::filesystem::path& directory);

}  // namespace rostrum
