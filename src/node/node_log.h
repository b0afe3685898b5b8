#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "base/bytes.h"
#include "rostrum/status.h"

namespace rostrum {

inline constexpr uint64_t kMaxLogFileBytes = 2 * kMiB;

// Makes `path` the destination of the node's log and of standard error. At kMaxLogFileBytes, the
// file NAME.log replaces NAME.1.log. Call it before InstallNodeLog.
Status OpenNodeLogFile(const std::string& node_name, const std::filesystem::path& path);

// Sends the messages of base/log.h, with a time and `node_name`, to the log file if one is open and
// otherwise to standard error.
void InstallNodeLog(const std::string& node_name);

}  // namespace rostrum
