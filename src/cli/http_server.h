#pragma once

#include <functional>
#include <string>

#include "protocol/contact.h"
#include "rostrum/status.h"

namespace rostrum {

struct HttpResource {
  std::string path;
  std::string content_type;
  std::function<std::string()> get_body;
};

// Prints the URL of `resource` and serves it on the calling thread. Returns only if it cannot
// listen.
Status ServeHttp(const Endpoint& endpoint, const HttpResource& resource);

}  // namespace rostrum
