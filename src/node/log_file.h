#pragma once

#include <cstdint>
#include <filesystem>
#include <string_view>

#include "base/bytes.h"
#include "base/file_descriptor.h"
#include "rostrum/status.h"

namespace rostrum {

inline constexpr uint64_t kMaxLogFileBytes = 2 * kMiB;

// A log of bounded size, which also receives standard error. At kMaxLogFileBytes, NAME.log replaces
// NAME.1.log. If no new file can be created then, NAME.log is emptied instead. Methods block.
class LogFile {
 public:
  static Result<LogFile> Open(std::filesystem::path path);

  // Drops `text` if it cannot be written.
  void AppendText(std::string_view text);

 private:
  explicit LogFile(std::filesystem::path path) : path_(std::move(path)) {}

  Status Reopen();
  void Rotate();

  std::filesystem::path path_;
  FileDescriptor file_;
};

}  // namespace rostrum
