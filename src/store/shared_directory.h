// A node's subdirectory of --spill-dir, which every host can reach.
#pragma once

#include <filesystem>

#include "base/file_descriptor.h"
#include "rostrum/status.h"
#include "rostrum/types.h"

namespace rostrum {

// Creates `directory` durably, and locks it against the processes of all hosts. Fails with
// kAlreadyExists if another one holds the lock for `timeout`.
Result<FileDescriptor> LockSharedDirectory(const std::filesystem::path& directory,
                                           Duration timeout);

// Removes `directory` and its lock file.
Status RemoveSharedDirectory(const std::filesystem::path& directory);

}  // namespace rostrum
