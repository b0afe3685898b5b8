#pragma once

#include <cstdint>
#include <filesystem>

#include "rostrum/status.h"

namespace rostrum {

// Fails with kInvalidArgument if the existing `directory` is in RAM, where spill frees no memory,
// or on a network filesystem, where replicas share a failure domain.
Status CheckIsOnLocalDisk(const std::filesystem::path& directory);

// CheckIsOnLocalDisk for a directory whose statfs has the f_type `type`.
Status CheckFilesystemType(const std::filesystem::path& directory, uint32_t type);

// Returns false on an error.
bool IsOnNetworkFilesystem(const std::filesystem::path& directory);

// Returns whether the existing `directory` is in RAM.
Result<bool> IsInRam(const std::filesystem::path& directory);

}  // namespace rostrum
