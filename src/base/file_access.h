// Ownership and permissions of paths that other users can influence.
#pragma once

#include <filesystem>

#include "base/file_descriptor.h"
#include "rostrum/status.h"

namespace rostrum {

// Returns kPermissionDenied if another user owns `path`, or its target if it is a symbolic link.
// Returns kNotFound if `path` cannot be examined.
Status CheckIsOwned(const std::filesystem::path& path);

// Unlike std::filesystem::canonical, it accepts a target that does not exist yet. With
// `stops_at_descriptor`, it does not follow a link in /proc, which stands for an open file.
Result<std::filesystem::path> FollowSymbolicLinks(std::filesystem::path path,
                                                  bool stops_at_descriptor = false);

// Gives `file` the owner, group, mode and access control list of `source`. If the group cannot be
// set, only the owner gets access.
Status CopyPermissions(const std::filesystem::path& source, const FileDescriptor& file);

}  // namespace rostrum
