// What the operations of AdminService share, and the requests that they send to other nodes.
#pragma once

#include <functional>
#include <optional>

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

struct FlushRequest {
  static constexpr MessageType kType{Plane::kData, "admin.Flush"};
  using Reply = EmptyReply;
};

struct StopProcessRequest {
  static constexpr MessageType kType{Plane::kData, "admin.StopProcess"};
  using Reply = EmptyReply;

  bool discard = false;
  std::optional<Incarnation> incarnation;  // If set, a restarted node ignores the request.
};

struct AdminContext {
  EventLoop& loop;
  Rpc& rpc;
  ClusterView& view;
  LeaderClient& leaders;

  // Returns once every shard has applied a map with at least `epoch`.
  Task<Status> AwaitShards(Epoch epoch, TimePoint deadline) const {
    AwaitEpochRequest request{.epoch = epoch};
    const auto replies = co_await leaders.CallAllShards(request, deadline);
    for (const Result<EmptyReply>& reply : replies) ROSTRUM_CO_RETURN_IF_ERROR(reply);
    co_return Status();
  }

  // Returns whether this node has a map with at least `epoch` by `deadline`.
  Task<bool> AwaitLocalMap(Epoch epoch, TimePoint deadline) const {
    while (view.map().epoch < epoch && !loop.HasPassed(deadline))
      co_await view.WaitForChange(deadline);
    co_return view.map().epoch >= epoch;
  }

  // Returns the result of `call`, or kUnavailable once a change of the view falsifies `condition`.
  template <typename Reply>
  Task<Result<Reply>> RunWhile(std::function<bool()> condition, Task<Result<Reply>> call) const {
    const Future<Result<Reply>> result(loop);
    TaskGroup tasks;
    tasks.Spawn(FailUnless(std::move(condition), result));
    if (!result.IsReady()) tasks.Spawn(ResolveFuture(std::move(call), result));
    co_await result.Wait();
    co_return std::move(result.GetValue());
  }

 private:
  template <typename Reply>
  Task<> FailUnless(std::function<bool()> condition, Future<Result<Reply>> result) const {
    while (condition()) co_await view.WaitForChange();
    result.SetValue(Status(ErrorCode::kUnavailable, "the node does not answer"));
  }
};

}  // namespace rostrum
