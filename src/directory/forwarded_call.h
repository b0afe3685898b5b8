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

Task<Result<Bytes>> ProbeNodeEncoded(const LeaderContext& context, NodeId node, MessageType type,
                                     Bytes payload, TimePoint deadline);

// CallOrForward for a read-only `request` that `node` answers at once. It forwards after the retry
// delay, through every follower and a few other nodes. Returns the first successful reply of
// `node`, or else the result of the direct call. The error of a relay is never returned.
template <RequestMessage Request>
Task<Result<typename Request::Reply>> ProbeNode(const LeaderContext& context, NodeId node,
                                                const Request& request, TimePoint deadline) {
  return DecodeReply<typename Request::Reply>(
      ProbeNodeEncoded(context, node, Request::kType, Encode(request), deadline));
}

}  // namespace rostrum
