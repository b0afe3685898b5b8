#pragma once

#include <cstdint>
#include <string>

#include "net/rpc.h"

namespace rostrum {

// Has the receiver pass an encoded request to `destination`.
struct ForwardRequest {
  static constexpr MessageType kType{Plane::kConsensus, "Forward"};
  using Reply = Bytes;  // The encoded reply of `destination`.

  NodeId destination{};
  std::string type_name;
  Bytes payload;
  Duration timeout{};
  Plane plane = Plane::kConsensus;
};

// ForwardRequest for a notification to the consensus plane.
struct ForwardNotice {
  static constexpr MessageType kType{Plane::kConsensus, "ForwardNotice"};

  NodeId destination{};
  std::string type_name;
  Bytes payload;
};

struct PingLeaderRequest {
  static constexpr MessageType kType{Plane::kConsensus, "PingLeader"};
  using Reply = EmptyReply;
};

// Keeps a group usable from a node that cannot reach its leader. The failure detector does not
// notice such a fault, because the leader still reaches its observers and its followers.
class RequestForwarder {
 public:
  explicit RequestForwarder(Rpc& rpc) : rpc_(rpc), handlers_(rpc.dispatcher()) {
    handlers_.Register(this, &RequestForwarder::ForwardCall);
    handlers_.Register<PingLeaderRequest>(
        [](PingLeaderRequest /*request*/) { return EmptyReply{}; });
    handlers_.Register<ForwardNotice>([this](ForwardNotice notice) {
      rpc_.SendEncoded(notice.destination, MessageType(Plane::kConsensus, notice.type_name),
                       std::move(notice.payload));
    });
  }

 private:
  Task<Result<Bytes>> ForwardCall(ForwardRequest request) {
    if (request.plane > Plane::kData) {
      co_return Status(ErrorCode::kInvalidArgument, "the plane does not serve requests of nodes");
    }
    const MessageType type(request.plane, request.type_name);
    co_return co_await rpc_.CallEncoded(request.destination, type, std::move(request.payload),
                                        rpc_.loop().MakeDeadline(request.timeout));
  }

  Rpc& rpc_;
  RpcHandlers handlers_;
};

}  // namespace rostrum
