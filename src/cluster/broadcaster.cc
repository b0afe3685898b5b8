#include "cluster/broadcaster.h"

#include <algorithm>

#include "base/errors.h"
#include "cluster/membership_messages.h"

namespace rostrum {
namespace {

Status MakeNoReplyError() { return {ErrorCode::kUnavailable, "the node does not answer"}; }

}  // namespace

// One node's part of a broadcast. Targets are identified by their index in the request.
class Broadcaster::Operation {
 public:
  Operation(Broadcaster& broadcaster, BroadcastRequest request)
      : broadcaster_(broadcaster),
        rpc_(broadcaster.rpc_),
        request_(std::move(request)),
        deadline_(rpc_.loop().MakeDeadline(request_.options.timeout)),
        replies_(request_.targets.size(), Encode(MakeNoReplyError())) {}

  Task<std::vector<Bytes>> CollectReplies() {
    std::vector<size_t> local_indexes;
    std::vector<size_t> remote_indexes;
    for (size_t index = 0; index < replies_.size(); ++index) {
      const std::optional<NodeId> node = request_.targets[index].node;
      if (node && IsSkipped(*node)) continue;
      (node == rpc_.local_node() ? local_indexes : remote_indexes).push_back(index);
    }
    co_await RunAll(rpc_.loop(), MakeRemoteCalls(remote_indexes));
    // The local call is last, because it may end this process.
    deadline_ = std::max(deadline_, rpc_.loop().MakeDeadline(request_.options.timeout / 8));
    for (const size_t index : local_indexes) co_await CallTarget(index);
    co_return std::move(replies_);
  }

 private:
  using Indexes = std::span<const size_t>;

  bool IsSkipped(NodeId node) const {
    return request_.options.skips_suspects && !broadcaster_.view_.IsResponsive(node);
  }

  std::vector<Task<bool>> MakeRemoteCalls(Indexes indexes) {
    std::vector<Task<bool>> calls;
    if (indexes.size() <= kMaxBroadcastFanOut) {
      for (const size_t index : indexes) calls.push_back(CallTarget(index));
      return calls;
    }
    const size_t subtree_size = std::max<size_t>(
        kMaxBroadcastFanOut, DivideRoundingUp(indexes.size(), kMaxBroadcastFanOut));
    for (size_t offset = 0; offset < indexes.size(); offset += subtree_size) {
      calls.push_back(
          CallSubtree(indexes.subspan(offset, std::min(subtree_size, indexes.size() - offset))));
    }
    return calls;
  }

  // Sets the target's `node`, and returns whether it is known.
  Task<bool> ResolveTarget(size_t index) {
    BroadcastTarget& target = request_.targets[index];
    if (target.endpoint) target.node = co_await broadcaster_.resolve_endpoint_(target, deadline_);
    co_return target.node.has_value();
  }

  // These three return whether the node answered.
  Task<bool> CallTarget(size_t index) {
    if (const std::optional<NodeId> relay = std::exchange(request_.targets[index].relay, {}))
      co_return co_await CallRelay(*relay, Indexes(&index, 1));
    const bool is_resolved = co_await ResolveTarget(index);
    if (!is_resolved) co_return false;
    BroadcastTarget& target = request_.targets[index];
    const MessageType type(request_.plane, request_.type_name);
    Result<Bytes> reply = co_await CallNode(*target.node, type, std::move(target.payload));
    replies_[index] = reply.ok() ? std::move(*reply) : Encode(reply.status());
    co_return reply.ok();
  }

  Task<bool> CallSubtree(Indexes indexes) {
    const std::optional<NodeId> relay = co_await FindRelay(indexes);
    if (!relay) co_return false;
    co_return co_await CallRelay(*relay, indexes);
  }

  Task<bool> CallRelay(NodeId relay, Indexes indexes) {
    BroadcastRequest request{request_.plane, request_.type_name, {}, request_.options};
    request.options.timeout = rpc_.loop().GetTimeUntil(deadline_) / 4 * 3;
    for (const size_t index : indexes) request.targets.push_back(request_.targets[index]);
    auto call = CallNode(relay, BroadcastRequest::kType, Encode(request));
    auto replies = co_await DecodeReply<BroadcastRequest::Reply>(std::move(call));
    if (!replies.ok() || replies->size() != indexes.size()) co_return false;
    for (size_t offset = 0; offset < indexes.size(); ++offset)
      replies_[indexes[offset]] = std::move((*replies)[offset]);
    co_return true;
  }

  // Returns the first target that answers a probe. Most may have failed, so the number of
  // candidates doubles at each interval.
  Task<std::optional<NodeId>> FindRelay(Indexes indexes) {
    const Future<NodeId> relay(rpc_.loop());
    TaskGroup probes;
    size_t probe_count = 0;
    while (!relay.IsReady() && !rpc_.loop().HasPassed(deadline_) &&
           (probe_count < indexes.size() || probes.GetTaskCount() > 0)) {
      const size_t end = std::min(2 * probe_count + 1, indexes.size());
      while (probe_count < end) probes.Spawn(ProbeRelay(indexes[probe_count++], relay));
      co_await relay.Wait(rpc_.loop().MakeDeadline(request_.options.timeout / 32));
    }
    co_return relay.IsReady() ? std::optional(relay.GetValue()) : std::nullopt;
  }

  Task<> ProbeRelay(size_t index, Future<NodeId> relay) {
    const bool is_resolved = co_await ResolveTarget(index);
    if (!is_resolved) co_return;
    const NodeId node = *request_.targets[index].node;
    const ProbeRequest probe;
    const Result<ProcessId> reply = co_await rpc_.Call(node, probe, deadline_);
    if (reply.ok()) relay.SetValue(node);
  }

  Task<Result<Bytes>> CallNode(NodeId node, MessageType type, Bytes payload) {
    const Future<Result<Bytes>> reply(rpc_.loop());
    TaskGroup tasks;
    tasks.Spawn(ResolveFuture(rpc_.CallEncoded(node, type, std::move(payload), deadline_), reply));
    tasks.Spawn(FailOnceSkipped(node, reply));
    co_await reply.Wait();
    co_return std::move(reply.GetValue());
  }

  Task<> FailOnceSkipped(NodeId node, Future<Result<Bytes>> reply) {
    while (!IsSkipped(node)) co_await broadcaster_.view_.WaitForChange();
    reply.SetValue(MakeNoReplyError());
  }

  Broadcaster& broadcaster_;
  Rpc& rpc_;
  BroadcastRequest request_;
  TimePoint deadline_;
  std::vector<Bytes> replies_;
};

Broadcaster::Broadcaster(Rpc& rpc, ClusterView& view, Resolver resolve_endpoint)
    : rpc_(rpc),
      view_(view),
      resolve_endpoint_(std::move(resolve_endpoint)),
      handlers_(rpc.dispatcher()) {
  handlers_.Register(this, &Broadcaster::HandleBroadcast);
}

Task<Result<std::vector<Bytes>>> Broadcaster::HandleBroadcast(BroadcastRequest request) {
  if (request.plane > Plane::kData) {
    co_return MakeError(ErrorCode::kInvalidArgument, "plane {} does not serve requests of nodes",
                        ToInteger(request.plane));
  }
  Operation operation(*this, std::move(request));
  co_return co_await operation.CollectReplies();
}

}  // namespace rostrum
