// Reads and writes the small JSON files of a space directory.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <string_view>

#include "base/errors.h"
#include "base/file.h"
#include "base/trusted_files.h"

namespace rostrum {

// Returns kCorruption if the file does not convert to T.
template <typename T>
Result<T> ReadJsonFile(const std::filesystem::path& path, uint64_t max_size = 64 * kKiB) {
  const Result<Bytes> text = ReadTrustedFile(path, max_size);
  ROSTRUM_RETURN_IF_ERROR(text);
  try {
    return nlohmann::json::parse(AsText(*text)).get<T>();
  } catch (const nlohmann::json::exception& error) {
    return MakeError(ErrorCode::kCorruption, "{:?}: {:?}", path.string(),
                     std::string_view(error.what()));
  }
}

// Replaces the file atomically if possible. Without a free inode, overwrites an existing file.
Status WriteJsonFile(const std::filesystem::path& path, const nlohmann::json& value);

}  // namespace rostrum
