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
// Returns the CommitRequest::quota_token.
struct ChargeQuotaRequest {
  static constexpr MessageType kType{Plane::kConsensus, "ChargeQuota"};
  using Reply = uint64_t;

  RaftGroupId shard{};
  Epoch epoch{};
  ObjectId charge_id;
  std::string name;
  uint64_t size = 0;
  uint64_t refused_token = 0;  // That of a commit which the name's shard did not accept.
};

// From the leader of `quota_shard` to that of each shard. It invalidates the earlier token of that
// quota table, and returns a new one once every commit that has used an earlier one is applied.
struct RenewQuotaTokenRequest {
  static constexpr MessageType kType{Plane::kConsensus, "RenewQuotaToken"};
  using Reply = uint64_t;

  RaftGroupId shard{};
  RaftGroupId quota_shard{};
  uint64_t renewal_id = 0;  // A repetition of the latest request gets the same token.
};

// The put has committed, or never will.
struct ReleaseQuotaRequest {
  static constexpr MessageType kType{Plane::kConsensus, "ReleaseQuota"};
  using Reply = EmptyReply;

  RaftGroupId shard{};
  ObjectId charge_id;
};

}  // namespace rostrum
