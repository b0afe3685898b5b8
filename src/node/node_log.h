#pragma once

#include <string>

namespace rostrum {

// Sends the messages of base/log.h to standard error, with a time and `node_name`.
void InstallNodeLog(const std::string& node_name);

}  // namespace rostrum
