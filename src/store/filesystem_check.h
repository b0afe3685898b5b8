#pragma once

#include <filesystem>

#include "rostrum/status.h"

namespace rostrum {

// Fails with kInvalidArgument if the existing `directory` is in RAM, where spill frees no memory,
// or on a network filesystem, where replicas share a failure domain.
Status CheckIsOnLocalDisk(const std::filesystem::path& directory);

}  // namespace rostrum
