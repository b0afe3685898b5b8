#pragma once

#include "protocol/message.h"

namespace rostrum::session {

// Shows that the client's process runs, also while it does not poll. A client sends it periodically
// once it has joined a group. If the notices stop, the node closes the session's subscriptions.
struct HeartbeatNotice {
  static constexpr MessageType kType{Plane::kSession, "session.Heartbeat"};
};

}  // namespace rostrum::session
