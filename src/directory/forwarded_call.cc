#include "directory/forwarded_call.h"

#include "base/future.h"
#include "cluster/request_forwarder.h"

namespace rostrum {
namespace {

std::optional<NodeId> SampleFollower(const LeaderContext& context, NodeId destination) {
  const ClusterView& view = context.view();
  if (!view.map().HasGroup(context.shard()) || !view.IsResponsive(destination)) return std::nullopt;
  std::vector<NodeId> voters = view.map().GetPlacement(context.shard()).voters;
  std::erase_if(voters, [&](NodeId voter) {
    return voter == view.local_node() || voter == destination || !view.IsResponsive(voter);
  });
  if (voters.empty()) return std::nullopt;
  return voters[context.loop().GenerateRandom() % voters.size()];
}

}  // namespace

Task<Result<Bytes>> CallOrForwardEncoded(const LeaderContext& context, NodeId node,
                                         MessageType type, Bytes payload, TimePoint deadline) {
  Rpc& rpc = context.rpc();
  EventLoop& loop = context.loop();
  const Duration probe_timeout = context.GetFailureTimeout() / 4;
  const Future<Result<Bytes>> reply(loop);
  TaskGroup direct_call;
  direct_call.Spawn(ResolveFuture(rpc.CallEncoded(node, type, payload, deadline), reply));
  co_await reply.Wait(loop.MakeDeadline(probe_timeout));
  if (!reply.IsReady()) {
    // Every plane answers a request that has no handler.
    const MessageType probe_type(type.plane, "LinkProbe");
    auto probe = rpc.CallEncoded(node, probe_type, {}, loop.MakeDeadline(probe_timeout));
    const Result<Bytes> probe_reply = co_await probe;
    if (probe_reply.ok()) co_await reply.Wait();
  }
  if (reply.IsReady() && reply.GetValue().ok()) co_return std::move(reply.GetValue());

  const std::optional<NodeId> follower = SampleFollower(context, node);
  if (follower && !loop.HasPassed(deadline)) {
    const ForwardRequest request{node, std::string(type.name), std::move(payload),
                                 loop.GetTimeUntil(deadline), type.plane};
    const Future<Result<Bytes>> forwarded_reply(loop);
    TaskGroup forwarded_call;
    forwarded_call.Spawn(ResolveFuture(rpc.Call(*follower, request, deadline), forwarded_reply));
    while (!forwarded_reply.IsReady() && !(reply.IsReady() && reply.GetValue().ok()))
      co_await forwarded_reply.Wait(loop.MakeDeadline(context.GetRetryDelay()));
    if (forwarded_reply.IsReady() && forwarded_reply.GetValue().ok())
      co_return std::move(forwarded_reply.GetValue());
  }
  co_await reply.Wait();
  co_return std::move(reply.GetValue());
}

}  // namespace rostrum
