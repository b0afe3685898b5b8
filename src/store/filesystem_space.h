#pragma once

#include <cerrno>
#include <cstdint>

#include "base/file_descriptor.h"
#include "rostrum/status.h"

namespace rostrum {

struct FilesystemSpace {
  uint64_t capacity_bytes = 0;
  uint64_t free_bytes = 0;
  uint64_t free_file_count = 0;
};

inline bool IsSpaceShortage(int error) { return error == ENOSPC || error == EDQUOT; }
inline bool IsResourceShortage(int error) {
  return error == EMFILE || error == ENFILE || error == ENOMEM;
}

// Returns what this process may use of the filesystem of `directory`. From Linux 5.14, that
// includes the quotas of its user and group. It blocks.
Result<FilesystemSpace> ReadFilesystemSpace(const FileDescriptor& directory);

}  // namespace rostrum
