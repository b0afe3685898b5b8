#include "node/admin/admin_shutdown.h"

#include <algorithm>

#include "cluster/controller_messages.h"
#include "cluster/membership_messages.h"

namespace rostrum {
namespace {

TimePoint MakeStepDeadline(const AdminContext& context) {
  return context.loop.MakeDeadline(context.view.settings().failure_timeout / 2);
}

Task<Result<MapChangeReply>> SetStopping(AdminContext context, bool is_stopping) {
  if (context.view.map().epoch == Epoch{})
    co_return Status(ErrorCode::kUnavailable, "the space has no controller");
  const SetStoppingRequest request{is_stopping};
  co_return co_await context.leaders.Call(kControllerGroup, request, MakeStepDeadline(context));
}

Task<> RenewStoppingLease(AdminContext context) {
  while (true) {
    co_await Sleep(context.loop, context.view.settings().failure_timeout / 4);
    std::ignore = co_await SetStopping(context, true);
  }
}

// Without a controller, the map may be missing or may list earlier processes.
Task<std::vector<NodeId>> ListRunningNodes(AdminContext context, bool has_controller) {
  if (has_controller) co_return context.view.map().ListLiveNodes();
  const DiscoverNodesRequest request;
  const auto descriptions =
      co_await context.rpc.Call(context.rpc.local_node(), request, kNoDeadline);
  std::vector<NodeId> nodes;
  if (!descriptions.ok()) co_return nodes;
  for (const NodeDescription& description : *descriptions)
    nodes.push_back(description.contact.GetId());
  co_return nodes;
}

// A node that has failed is skipped: the other replicas of its versions are flushed.
Task<Status> FlushNode(AdminContext context, NodeId node, TimePoint deadline) {
  const FlushRequest request;
  const std::function<bool()> may_answer = [&] {
    return !context.view.snapshot().expired_suspects.contains(node);
  };
  while (true) {
    auto call = context.RunWhile(may_answer, context.rpc.Call(node, request, deadline));
    const Result<EmptyReply> reply = co_await call;
    const bool is_unreachable =
        reply.code() == ErrorCode::kUnavailable || reply.code() == ErrorCode::kOutcomeUnknown;
    if (reply.ok() || (is_unreachable && (!may_answer() || context.view.map().IsDead(node))))
      co_return Status();
    if (!is_unreachable || context.loop.HasPassed(deadline)) {
      co_return MakeError(ErrorCode::kIoError,
                          "node {:?} has not flushed its replicas ({}); the space keeps running",
                          context.view.map().GetNodeName(node), reply.status().message());
    }
    co_await Sleep(context.loop, context.view.settings().GetSuspicionTimeout());
  }
}

Task<Status> FlushNodes(AdminContext context, const std::vector<NodeId>& nodes,
                        TimePoint deadline) {
  std::vector<Task<Status>> flushes;
  flushes.reserve(nodes.size());
  for (const NodeId node : nodes) flushes.push_back(FlushNode(context, node, deadline));
  const std::vector<Status> results = co_await RunAll(context.loop, std::move(flushes));
  for (const Status& status : results) ROSTRUM_CO_RETURN_IF_ERROR(status);
  co_return Status();
}

// This node stops last. A node may exit before its reply is sent, so errors mean nothing.
Task<> StopNodes(AdminContext context, const std::vector<NodeId>& nodes,
                 const StopProcessRequest& request) {
  const NodeId local_node = context.rpc.local_node();
  std::vector<Task<Result<EmptyReply>>> calls;
  for (const NodeId node : nodes) {
    if (node != local_node)
      calls.push_back(context.rpc.Call(node, request, MakeStepDeadline(context)));
  }
  co_await RunAll(context.loop, std::move(calls));
  if (std::ranges::count(nodes, local_node) > 0)
    std::ignore = co_await context.rpc.Call(local_node, request, kNoDeadline);
}

// Returns what still depends on the draining `node`.
Task<Status> CheckDrained(AdminContext context, NodeId node) {
  ShardStatusRequest request{.epoch = context.view.map().epoch};
  const auto shards = co_await context.leaders.CallAllShards(request, MakeStepDeadline(context));
  uint64_t replica_count = 0;
  for (const Result<ShardStatus>& shard : shards) {
    ROSTRUM_CO_RETURN_IF_ERROR(shard);
    const auto count = shard->draining_replica_counts.find(node);
    if (count != shard->draining_replica_counts.end()) replica_count += count->second;
  }
  if (replica_count > 0)
    co_return MakeError(ErrorCode::kUnavailable, "it holds {} replicas", replica_count);
  for (const GroupId group : context.view.map().ListGroups()) {
    if (context.view.map().GetPlacement(group).active_voters.contains(node)) {
      co_return MakeError(ErrorCode::kUnavailable, "it is a voter of {}", DescribeGroup(group));
    }
  }
  co_return Status();
}

Task<Status> ChangeNodeState(AdminContext context, const SetNodeStateRequest& request,
                             TimePoint deadline) {
  const Result<MapChangeReply> reply =
      co_await context.leaders.Call(kControllerGroup, request, deadline);
  if (reply.ok()) co_await context.AwaitLocalMap(reply->epoch, deadline);
  co_return reply.status();
}

}  // namespace

// The shards refuse commits before the flush starts. A group without a majority cannot be told, but
// it commits nothing either, and each node flushes again after it has stopped serving.
Task<Result<EmptyReply>> ShutDownSpace(AdminContext context, session::ShutdownRequest request) {
  const TimePoint deadline = context.loop.MakeDeadline(request.timeout);
  const Result<MapChangeReply> stopping = co_await SetStopping(context, true);
  TaskGroup lease_task;
  lease_task.Spawn(RenewStoppingLease(context));
  if (stopping.ok()) {
    co_await context.AwaitLocalMap(stopping->epoch, MakeStepDeadline(context));
    if (!request.discard)
      std::ignore = co_await context.AwaitShards(stopping->epoch, MakeStepDeadline(context));
  }
  const std::vector<NodeId> nodes = co_await ListRunningNodes(context, stopping.ok());
  Status status;
  if (!request.discard) status = co_await FlushNodes(context, nodes, deadline);
  lease_task.CancelAll();
  if (!status.ok()) {
    std::ignore = co_await SetStopping(context, false);
    co_return status;
  }
  const StopProcessRequest stop{request.discard};
  co_await StopNodes(context, nodes, stop);
  co_return EmptyReply{};
}

Task<Result<EmptyReply>> DrainNode(AdminContext context, session::DrainRequest request) {
  const TimePoint deadline = context.loop.MakeDeadline(request.timeout);
  const NodeId node = MakeNodeId(request.node_name);
  const NodeEntry* entry = context.view.map().FindNode(node);
  if (entry == nullptr)
    co_return MakeError(ErrorCode::kNotFound, "the space has no node {:?}", request.node_name);
  SetNodeStateRequest change{node, entry->incarnation, NodeState::kDraining};
  Status status = co_await ChangeNodeState(context, change, deadline);
  while (status.ok() && context.view.map().IsLive(node, change.incarnation)) {
    const Status progress = co_await CheckDrained(context, node);
    if (context.loop.HasPassed(deadline)) {
      co_return MakeError(ErrorCode::kUnavailable, "node {:?} is still draining: {}",
                          request.node_name, progress.message());
    }
    if (progress.ok()) {
      change.state = NodeState::kDead;
      status = co_await ChangeNodeState(context, change, deadline);
    } else {
      co_await Sleep(context.loop, context.view.settings().GetSuspicionTimeout() / 4);
    }
  }
  ROSTRUM_CO_RETURN_IF_ERROR(status);
  if (!context.view.map().nodes.at(node).was_drained) {
    co_return MakeError(
        ErrorCode::kUnavailable,
        "node {:?} died or restarted before it was drained; repair replaces its replicas",
        request.node_name);
  }
  const std::vector<NodeId> nodes = {node};
  const StopProcessRequest stop{.incarnation = change.incarnation};
  co_await StopNodes(context, nodes, stop);
  co_return EmptyReply{};
}

}  // namespace rostrum
