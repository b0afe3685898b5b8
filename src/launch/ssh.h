#pragma once

#include <string>
#include <vector>

#include "rostrum/client.h"

namespace rostrum {

// Runs `arguments` on `host`. A remote shell does not interpret them. An error includes the
// command's standard error.
Status RunOverSsh(std::vector<std::string> ssh_command, const std::string& host,
                  const std::vector<std::string>& arguments, const CallOptions& call);

}  // namespace rostrum
