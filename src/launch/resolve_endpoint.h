#pragma once

#include <string>
#include <vector>

#include "protocol/contact.h"
#include "rostrum/status.h"

namespace rostrum {

// Returns the numeric addresses of "HOST:PORT" or "[IPV6]:PORT".
Result<std::vector<Endpoint>> ResolveEndpoints(const std::string& text);

}  // namespace rostrum
