#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "rostrum/status.h"

namespace rostrum {

// Turns a command into one that runs it on another host.
class RemoteLauncher {
 public:
  // `command` takes a host, and then text for a remote shell.
  static RemoteLauncher CreateRemoteShell(std::string_view command);
  // `text` is a command line with {host}, and with {command} as one of its arguments. Quotes and
  // backslashes group its arguments. No shell interprets the result.
  static Result<RemoteLauncher> ParseTemplate(const std::string& text);

  std::vector<std::string> BuildCommand(const std::string& host,
                                        const std::vector<std::string>& command) const;

 private:
  RemoteLauncher(std::vector<std::string> arguments, bool has_remote_shell)
      : arguments_(std::move(arguments)), has_remote_shell_(has_remote_shell) {}

  std::vector<std::string> arguments_;
  bool has_remote_shell_;
};

}  // namespace rostrum
