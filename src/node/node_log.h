#pragma once

#include <filesystem>
#include <string>

#include "rostrum/status.h"

namespace rostrum {

// Makes `path` a LogFile for standard error and for the NodeLog that is created next.
Status OpenNodeLogFile(const std::filesystem::path& path);

// While it exists, the messages of base/log.h go, with a time and `node_name`, to the log file if
// one is open and otherwise to standard error. A thread writes them, and the oldest are dropped if
// it falls behind, so that no caller waits for a filesystem or a pipe (I13).
class NodeLog {
 public:
  explicit NodeLog(const std::string& node_name);
  NodeLog(const NodeLog&) = delete;
  NodeLog& operator=(const NodeLog&) = delete;
  // Writes the queued messages. No other thread may log meanwhile.
  ~NodeLog();
};

}  // namespace rostrum
