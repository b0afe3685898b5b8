// The session messages that concern a put whose request has already been sent.
#pragma once

#include "base/errors.h"
#include "protocol/session_messages.h"

namespace rostrum::session {

// Makes the put's running request fail with kBackpressure instead of waiting for capacity or quota.
// It has no effect on a request that needs no such wait.
struct CancelCapacityWaitNotice {
  static constexpr MessageType kType{Plane::kSession, "session.CancelCapacityWait"};

  PutId put;
};

// Keeps every attempt of a put from committing, while the client's earlier puts to the name remain
// undecided. The reply has a refusal. Fails with kUnavailable if the put may have committed.
struct CancelPutRequest {
  static constexpr MessageType kType{Plane::kSession, "session.CancelPut"};
  using Reply = PutReply;

  PutId put;
  std::string name;
};

// The outcome of a put that a removal has ended, because the earlier put may need the capacity that
// the removal frees.
inline Status MakeEndedWaitError(const std::string& name) {
  return MakeError(ErrorCode::kBackpressure,
                   "the put of {:?} waited for an earlier one, and its client ended the wait",
                   name);
}

}  // namespace rostrum::session
