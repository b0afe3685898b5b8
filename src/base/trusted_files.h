// Opens files and directories at paths that other users can influence. A file or symbolic link is
// trusted if this user or root owns it, and nobody else can write it. The functions block, and
// return kPermissionDenied for what they refuse.
#pragma once

#include <cstdint>
#include <filesystem>

#include "base/bytes.h"
#include "base/file_descriptor.h"
#include "rostrum/status.h"

namespace rostrum {

// Opens the existing directory `path`, and removes all access of the group and of others. Refuses
// a directory or link of another user, and a shared directory such as /tmp. Its parents may be
// anyone's, so another user can rename it later: pass the result to OpenTrustedFileAt.
Result<FileDescriptor> OpenPrivateDirectory(const std::filesystem::path& path);
// The same, after creating `path` and its missing parents.
Result<FileDescriptor> PreparePrivateDirectory(const std::filesystem::path& path);

// Refuses the directory `path` unless this user or root owns it, and a link to it. Changes nothing.
Status CheckHasTrustedOwner(const std::filesystem::path& path);

// As OpenFile, but refuses an untrusted file or link before it truncates anything, and a file in a
// directory that CheckHasTrustedOwner refuses.
Result<FileDescriptor> OpenTrustedFile(const std::filesystem::path& path, int flags);
// Opens `path.filename()` in `directory`. The rest of `path` only appears in errors.
Result<FileDescriptor> OpenTrustedFileAt(const FileDescriptor& directory,
                                         const std::filesystem::path& path, int flags);
Result<Bytes> ReadTrustedFile(const std::filesystem::path& path, uint64_t max_size);

}  // namespace rostrum
