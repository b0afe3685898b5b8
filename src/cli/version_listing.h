// `rostrum ls --versions` and `rostrum retire --lost`.
#pragma once

#include <string>

#include "rostrum/client.h"

namespace rostrum {

// `state` is "live", "lost", or empty for both.
Status PrintVersions(Client& client, const std::string& pattern, const std::string& state,
                     bool json, const CallOptions& call);

Status RetireLostVersions(Client& client, const std::string& pattern, const CallOptions& call);

}  // namespace rostrum
