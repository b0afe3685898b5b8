// Messages with which a client keeps an object readable on its holders for a whole download, which
// consists of many requests. They carry only soft state.
#pragma once

#include <cstdint>
#include <vector>

#include "base/ids.h"
#include "protocol/message.h"

namespace rostrum {

// Creates, renews or ends a lease on the receiver's copy of `object`. While the lease lasts, the
// receiver serves the copy also after its version has retired.
struct ReadLeaseNotice {
  static constexpr MessageType kType{Plane::kData, "ReadLease"};

  ObjectId object;
  uint64_t lease_id = 0;
  bool is_ended = false;
};

namespace session {

// The client's node sends `notice` to each of `holders`.
struct ForwardReadLeaseNotice {
  static constexpr MessageType kType{Plane::kSession, "session.ForwardReadLease"};

  ReadLeaseNotice notice;
  std::vector<NodeId> holders;
};

}  // namespace session
}  // namespace rostrum
