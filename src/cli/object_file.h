// Moves objects from and to files. The path "-" is standard input or output.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/bytes.h"
#include "rostrum/object.h"
#include "rostrum/status.h"

namespace rostrum {

struct FileContents {
  ByteView bytes;
  std::shared_ptr<const void> owner;
  std::function<Status(uint64_t checksum)> verify;  // For PutOptions::verify_source.
};

// Maps a regular file, or reads a pipe to its end.
Result<FileContents> LoadFile(const std::string& path);

// Writes bytes unchanged, and an array in NumPy's .npy format. A regular file is replaced
// atomically.
Status WriteObjectFile(const Object& object, const std::string& path);

}  // namespace rostrum
