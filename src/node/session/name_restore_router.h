#pragma once

#include <vector>

#include "node/session/session_context.h"
#include "protocol/name_restore_messages.h"

namespace rostrum {

// Sends `requests` to their shards, in no particular order, and returns the status of each.
Task<std::vector<Status>> RouteNameRequests(SessionContext& context,
                                            std::vector<session::NameRequest> requests,
                                            TimePoint deadline);

}  // namespace rostrum
