// The session message that concerns a put whose request is already running.
#pragma once

#include "protocol/session_messages.h"

namespace rostrum::session {

// Makes the put's running request fail with kBackpressure instead of waiting for capacity or quota.
// It has no effect on a request that needs no such wait.
struct CancelCapacityWaitNotice {
  static constexpr MessageType kType{Plane::kSession, "session.CancelCapacityWait"};

  PutId put;
};

}  // namespace rostrum::session
