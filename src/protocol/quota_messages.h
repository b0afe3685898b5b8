// What a put's coordinator sends to the leader of the shard to which the stream's name hashes, if
// the stream has `max_bytes`.
#pragma once

#include <string>

#include "base/ids.h"
#include "protocol/message.h"

namespace rostrum {

// Counts `size` against the stream's quota until the charge is released or expires. Repeating the
// request renews the charge. Fails with kBackpressure if `size` does not fit now, with
// kInvalidArgument if it never can, and with kUnavailable if the stream's usage is unknown.
struct ChargeQuotaRequest {
  static constexpr MessageType kType{Plane::kConsensus, "ChargeQuota"};
  using Reply = EmptyReply;

  GroupId shard{};
  Epoch epoch{};
  ObjectId charge_id;
  std::string name;
  uint64_t size = 0;
};

// The put has committed, or never will.
struct ReleaseQuotaNotice {
  static constexpr MessageType kType{Plane::kConsensus, "ReleaseQuota"};

  GroupId shard{};
  ObjectId charge_id;
};

}  // namespace rostrum
