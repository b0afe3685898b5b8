#pragma once

#include <vector>

#include "cli/options.h"
#include "launch/admin_session.h"
#include "protocol/admin_messages.h"

namespace rostrum {

// A status describes whatever has not answered by then.
inline constexpr Duration kStatusTimeout = std::chrono::seconds(10);

// Fetches the status of a space repeatedly, and reconnects if its node fails. Not thread-safe.
class StatusSource {
 public:
  explicit StatusSource(const ConnectionArguments& connection)
      : request_{connection.call.timeout}, admin_(connection.connect, connection.call) {}

  // Omits the nodes that were drained or removed.
  Result<SpaceStatus> FetchStatus() {
    Result<SpaceStatus> status = admin_.Call(request_);
    if (status.ok())
      std::erase_if(status->nodes, [](const NodeStatus& node) { return node.entry.was_drained; });
    return status;
  }

 private:
  session::StatusRequest request_;
  AdminSession admin_;
};

}  // namespace rostrum
