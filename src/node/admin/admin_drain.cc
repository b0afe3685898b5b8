#include "node/admin/admin_drain.h"

#include <algorithm>

#include "cluster/controller_messages.h"
#include "node/admin/shutdown_participant.h"

namespace rostrum {
namespace {

// Returns what still depends on the draining `node`.
Task<Status> CheckDrained(AdminContext context, NodeId node) {
  const TimePoint deadline = context.loop.MakeDeadline(context.view.settings().failure_timeout / 2);
  // The node answers first, so that the shards' counts include every copy that it has offered.
  const UsageRequest usage_request;
  const Result<UsageReply> usage = co_await context.rpc.Call(node, usage_request, deadline);
  ROSTRUM_CO_RETURN_IF_ERROR(usage);
  if (usage->usage.has_unreported_copies)
    co_return Status(ErrorCode::kUnavailable, "it has not verified and offered all its copies");
  ShardStatusRequest request{.epoch = context.view.map().epoch};
  const auto shards = co_await context.leaders.CallAllShards(request, deadline);
  uint64_t replica_count = 0;
  uint64_t missing_version_count = 0;
  for (const Result<ShardStatus>& shard : shards) {
    ROSTRUM_CO_RETURN_IF_ERROR(shard);
    const auto count = shard->draining_replica_counts.find(node);
    if (count != shard->draining_replica_counts.end()) replica_count += count->second;
    for (const auto& [name, stream] : shard->streams)
      missing_version_count += stream.lost_count + stream.unavailable_count;
  }
  // The node's removal would make their loss final.
  if (usage->usage.has_unscanned_files && missing_version_count > 0) {
    co_return MakeError(ErrorCode::kUnavailable,
                        "{} versions have no readable replica, and may be in spill files that it "
                        "cannot read; repair its disk, or retire those versions",
                        missing_version_count);
  }
  if (replica_count > 0)
    co_return MakeError(ErrorCode::kUnavailable, "it holds {} replicas", replica_count);
  for (const RaftGroupId group : context.view.map().ListRaftGroups()) {
    const RaftGroupPlacement& placement = context.view.map().GetPlacement(group);
    if (placement.active_voters.contains(node) || std::ranges::count(placement.voters, node) > 0) {
      co_return MakeError(ErrorCode::kUnavailable, "it is a voter of {}", DescribeRaftGroup(group));
    }
  }
  co_return Status();
}

template <RequestMessage Request>
Task<Status> ChangeNodeState(AdminContext context, const Request& request, TimePoint deadline) {
  const Result<MapChangeReply> reply =
      co_await context.leaders.Call(kControllerGroup, request, deadline);
  if (reply.ok()) co_await context.AwaitLocalMap(reply->epoch, deadline);
  // The requests can be repeated, and only a put has an unknown outcome.
  if (reply.code() == ErrorCode::kOutcomeUnknown)
    co_return Status(ErrorCode::kUnavailable, reply.status().message());
  co_return reply.status();
}

}  // namespace

Task<Result<EmptyReply>> DrainNode(AdminContext context, session::DrainRequest request) {
  const TimePoint deadline = context.loop.MakeDeadline(request.timeout);
  const NodeId node = MakeNodeId(request.node_name);
  if (context.view.map().FindNode(node) == nullptr) {
    // The local map can be absent or outdated. No node has incarnation 0, so nothing changes.
    const SetNodeStateRequest barrier{node, Incarnation{}};
    ROSTRUM_CO_RETURN_IF_ERROR(co_await ChangeNodeState(context, barrier, deadline));
    if (context.loop.HasPassed(deadline))
      co_return Status(ErrorCode::kUnavailable, "the current cluster map did not arrive in time");
  }
  const NodeEntry* entry = context.view.map().FindNode(node);
  if (entry == nullptr)
    co_return MakeError(ErrorCode::kNotFound, "the space has no node {:?}", request.node_name);
  const SetNodeStateRequest change{node, entry->incarnation, NodeState::kDraining,
                                   request.allows_capacity_loss};
  const StopProcessRequest stop{entry->process};
  ROSTRUM_CO_RETURN_IF_ERROR(co_await ChangeNodeState(context, change, deadline));
  while (context.view.map().IsLive(node, change.incarnation)) {
    if (context.loop.HasPassed(deadline)) {
      const Status progress = co_await CheckDrained(context, node);
      co_return MakeError(ErrorCode::kUnavailable, "node {:?} is still draining: {}",
                          request.node_name,
                          progress.ok() ? "it has not left the space yet" : progress.message());
    }
    co_await context.view.WaitForChange(deadline);
  }
  entry = context.view.map().FindNode(node);
  if (entry == nullptr || !entry->was_drained) {
    co_return MakeError(
        ErrorCode::kUnavailable,
        "node {:?} died or restarted before it was drained; repair replaces its replicas",
        request.node_name);
  }
  // The node may exit before it replies, and exits by itself if it misses the request.
  const TimePoint stop_deadline =
      context.loop.MakeDeadline(context.view.settings().failure_timeout / 2);
  std::ignore = co_await context.rpc.Call(node, stop, stop_deadline);
  co_return EmptyReply{};
}

Task<Result<EmptyReply>> RemoveNode(AdminContext context, session::RemoveNodeRequest request) {
  const RemoveDeadNodeRequest removal{request.node_name};
  const TimePoint deadline = context.loop.MakeDeadline(request.timeout);
  ROSTRUM_CO_RETURN_IF_ERROR(co_await ChangeNodeState(context, removal, deadline));
  co_return EmptyReply{};
}

Task<> CompleteLocalDrain(AdminContext context) {
  const NodeId node = context.view.local_node();
  while (true) {
    const NodeEntry* entry = context.view.map().FindNode(node);
    if (entry == nullptr || entry->state != NodeState::kDraining ||
        entry->incarnation != context.view.local_incarnation()) {
      co_await context.view.WaitForChange();
      continue;
    }
    const SetNodeStateRequest change{node, entry->incarnation, NodeState::kDead};
    const SpaceSettings& settings = context.view.settings();
    Status progress = co_await CheckDrained(context, node);
    // Between its own answer and a shard's, the node may have confirmed a drop and kept the copy.
    if (progress.ok()) progress = co_await CheckDrained(context, node);
    if (progress.ok()) {
      std::ignore = co_await ChangeNodeState(context, change,
                                             context.loop.MakeDeadline(settings.failure_timeout));
    }
    co_await Sleep(context.loop, settings.GetSuspicionTimeout() / 4);
  }
}

}  // namespace rostrum
