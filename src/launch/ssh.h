#pragma once

#include <string>
#include <vector>

#include "rostrum/client.h"

namespace rostrum {

struct RemoteCommand {
  std::string host;
  std::vector<std::string> arguments;  // The remote shell does not interpret them.
};

// Runs the commands, a bounded number at a time. The result has one status per command; an error
// includes the host and the command's standard error. Commands that did not start are kCancelled.
std::vector<Status> RunRemoteCommands(const std::vector<std::string>& ssh_command,
                                      const std::vector<RemoteCommand>& commands,
                                      const CallOptions& call);

}  // namespace rostrum
