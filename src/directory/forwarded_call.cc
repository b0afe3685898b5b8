#include "directory/forwarded_call.h"

#include "base/future.h"
#include "cluster/relay_sample.h"
#include "cluster/request_forwarder.h"

namespace rostrum {
namespace {

std::vector<NodeId> ListFollowers(const LeaderContext& context, NodeId destination) {
  const ClusterView& view = context.view();
  if (!view.map().HasRaftGroup(context.shard()) || !view.IsResponsive(destination)) return {};
  std::vector<NodeId> voters = view.map().GetPlacement(context.shard()).voters;
  std::erase_if(voters, [&](NodeId voter) {
    return voter == view.local_node() || voter == destination || !view.IsResponsive(voter);
  });
  return voters;
}

std::optional<NodeId> SampleFollower(const LeaderContext& context, NodeId destination) {
  const std::vector<NodeId> voters = ListFollowers(context, destination);
  if (voters.empty()) return std::nullopt;
  return voters[context.loop().GenerateRandom() % voters.size()];
}

// Sets `reply` if `call` returns an encoded Result that is not an error.
Task<> ResolveOnSuccess(Task<Result<Bytes>> call, Future<Result<Bytes>> reply) {
  Result<Bytes> result = co_await call;
  if (result.ok() && Decoder(*result).ReadValue<Status>().ok()) reply.SetValue(std::move(result));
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

Task<Result<Bytes>> ProbeNodeEncoded(const LeaderContext& context, NodeId node, MessageType type,
                                     Bytes payload, TimePoint deadline) {
  Rpc& rpc = context.rpc();
  EventLoop& loop = context.loop();
  const ClusterView& view = context.view();
  const Future<Result<Bytes>> direct_reply(loop);
  TaskGroup calls;
  calls.Spawn(ResolveFuture(rpc.CallEncoded(node, type, payload, deadline), direct_reply));
  co_await direct_reply.Wait(loop.MakeDeadline(context.GetRetryDelay()));
  const bool has_answered = direct_reply.IsReady() && direct_reply.GetValue().ok();
  if (!has_answered && view.IsResponsive(node)) {
    std::vector<NodeId> relays = SampleRelays(view, context.shard(), loop.GenerateRandom());
    std::erase(relays, node);
    std::ranges::copy(ListFollowers(context, node), std::back_inserter(relays));
    const ForwardRequest request{node, std::string(type.name), std::move(payload),
                                 loop.GetTimeUntil(deadline), type.plane};
    const Future<Result<Bytes>> reply(loop);
    calls.Spawn(ResolveOnSuccess(AwaitValue(direct_reply), reply));
    for (const NodeId relay : relays)
      calls.Spawn(ResolveOnSuccess(rpc.Call(relay, request, deadline), reply));
    while (!reply.IsReady() && calls.GetTaskCount() > 0 && !loop.HasPassed(deadline))
      co_await reply.Wait(std::min(deadline, loop.MakeDeadline(context.GetRetryDelay())));
    if (reply.IsReady()) co_return std::move(reply.GetValue());
  }
  co_return co_await AwaitValue(direct_reply);
}

}  // namespace rostrum
