// The checksummed records and the file operations that log segments and snapshot files share.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/file_descriptor.h"
#include "rostrum/status.h"

namespace rostrum::raft {

inline constexpr uint32_t kFileFormatVersion = 2;

void AppendRecord(ByteView payload, Bytes& output);

// Removes the first record from `input` and returns its payload. Returns no value, and leaves
// `input` unchanged, if that record is incomplete or fails its checksum.
std::optional<ByteView> ConsumeRecord(ByteView& input);

// The first record of a file names its format and version.
void AppendFileHeader(std::string_view format, Bytes& output);
// Returns the version. Fails with kCorruption for a damaged header, and with kInvalidArgument for
// another format or a later version.
Result<uint32_t> ConsumeFileHeader(std::string_view format, ByteView& input);

// Returns kBackpressure if the system call that produced the error `status` found the disk full,
// and `status` otherwise.
Status ClassifyWriteError(Status status);

Status SyncData(const FileDescriptor& file);

// Makes the next read of the first `size` bytes, or of the whole file if it is 0, reach the disk.
void EvictCachedPages(const FileDescriptor& file, uint64_t size);

// Creates `directory` and syncs its parent.
Status CreateDurableDirectory(const std::filesystem::path& directory);

// Returns, in increasing order, each N for which `directory` has an entry named `prefix` and N.
Result<std::vector<uint64_t>> ListNumberedFiles(const std::filesystem::path& directory,
                                                std::string_view prefix);

}  // namespace rostrum::raft
