// Blocking file operations. Files and directories are created private to the user.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "base/bytes.h"
#include "base/file_descriptor.h"
#include "rostrum/status.h"

namespace rostrum {

// Opens `path` with `flags` and O_CLOEXEC. Returns kNotFound if it does not exist.
Result<FileDescriptor> OpenFile(const std::filesystem::path& path, int flags);
// Describes errno after a failed open(2) of `path`, as OpenFile does.
Status MakeOpenError(const std::filesystem::path& path);

// Fills `buffer` from `offset`. Returns kCorruption if the file ends first.
Status ReadAt(const FileDescriptor& file, uint64_t offset, MutableByteView buffer);
Status WriteAt(const FileDescriptor& file, uint64_t offset, ByteView data);

// These return kCorruption beyond `max_size` bytes. The file can be a pipe.
Result<Bytes> ReadToEnd(const FileDescriptor& file, const std::string& path, uint64_t max_size);
Result<Bytes> ReadWholeFile(const FileDescriptor& file, const std::filesystem::path& path,
                            uint64_t max_size);
Result<Bytes> ReadFile(const std::filesystem::path& path, uint64_t max_size);

// After a crash, `path` has either its previous contents or all of `data`.
Status WriteFileAtomically(const std::filesystem::path& path, ByteView data);

// Creates `path` and its missing parents.
Status CreatePrivateDirectory(const std::filesystem::path& path);
// Removes a file or a directory tree. Succeeds if `path` does not exist.
Status RemoveRecursively(const std::filesystem::path& path);
Status SyncDirectory(const std::filesystem::path& path);

}  // namespace rostrum
