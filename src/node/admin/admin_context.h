// What the operations of AdminService share, and the requests that they send to other nodes.
#pragma once

#include "base/errors.h"
#include "cluster/leader_client.h"
#include "protocol/admin_messages.h"

namespace rostrum {

struct UsageReply {
  NodeUsage usage;
  bool is_ready = false;
  Duration incarnation_age{};
};

struct UsageRequest {
  static constexpr MessageType kType{Plane::kData, "admin.Usage"};
  using Reply = UsageReply;
};

struct AdminContext {
  EventLoop& loop;
  Rpc& rpc;
  ClusterView& view;
  LeaderClient& leaders;

  // Returns once every shard has applied a map with at least `epoch`. It skips a shard that seems
  // lost, which may only be cut off and still serve the nodes on its side.
  Task<Status> AwaitShards(Epoch epoch, TimePoint deadline) const {
    AwaitEpochRequest request{.epoch = epoch};
    const auto replies = co_await leaders.CallAllShards(request, deadline);
    for (const Result<EmptyReply>& reply : replies) {
      if (reply.code() != ErrorCode::kLost) ROSTRUM_CO_RETURN_IF_ERROR(reply);
    }
    co_return Status();
  }

  // Returns whether this node has a map with at least `epoch` by `deadline`.
  Task<bool> AwaitLocalMap(Epoch epoch, TimePoint deadline) const {
    while (view.map().epoch < epoch && !loop.HasPassed(deadline))
      co_await view.WaitForChange(deadline);
    co_return view.map().epoch >= epoch;
  }
};

}  // namespace rostrum
