#pragma once

#include <filesystem>
#include <string>

#include "base/file_descriptor.h"
#include "protocol/space_directory.h"

namespace rostrum {

// Creates and locks the node's subdirectory of `data_directory`. It fails if another process has
// the node's name, so call it before writing any of the node's files in the space directory.
Result<FileDescriptor> LockNodeDirectory(const SpaceDirectory& space,
                                         const std::filesystem::path& data_directory,
                                         const std::string& node_name);

}  // namespace rostrum
