#pragma once

#include "directory/leader_context.h"

namespace rostrum {

Task<Result<Bytes>> CallOrForwardEncoded(const LeaderContext& context, NodeId node,
                                         MessageType type, Bytes payload, TimePoint deadline);

// Calls `node`, and also through a random follower if it is responsive but does not answer the
// leader. `request` must be idempotent.
template <RequestMessage Request>
Task<Result<typename Request::Reply>> CallOrForward(const LeaderContext& context, NodeId node,
                                                    const Request& request, TimePoint deadline) {
  return DecodeReply<typename Request::Reply>(
      CallOrForwardEncoded(context, node, Request::kType, Encode(request), deadline));
}

}  // namespace rostrum
