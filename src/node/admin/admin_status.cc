#include "node/admin/admin_status.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "base/units.h"
#include "cluster/broadcaster.h"
#include "cluster/controller_messages.h"
#include "cluster/map_changes.h"
#include "cluster/membership_messages.h"
#include "directory/stream_usage.h"
#include "node/admin/admin_recovery.h"
#include "node/admin/admin_streams.h"
#include "node/admin/fault_tolerance.h"
#include "node/admin/limit_problems.h"
#include "node/admin/path_problems.h"
#include "node/admin/recipe_problems.h"

namespace rostrum {
namespace {

// `Reply` is ControllerStatus or ShardStatus.
template <typename Reply>
RaftGroupSummary SummarizeRaftGroup(const ClusterView& view, RaftGroupId group,
                                    const Result<Reply>& reply,
                                    std::vector<std::string>& problems) {
  RaftGroupSummary summary;
  std::vector<std::string> silent_voters;
  for (const NodeId voter : reply.ok() ? reply->voters : view.map().GetPlacement(group).voters) {
    summary.voters.push_back(view.map().GetNodeName(voter));
    if (!view.IsResponsive(voter)) silent_voters.push_back(summary.voters.back());
  }
  std::ranges::sort(summary.voters);
  if (reply.ok()) {
    summary.leader = view.map().GetNodeName(reply->leader);
    summary.quorum = reply->quorum;
    if constexpr (requires { reply->usage; }) summary.usage = reply->usage;
  } else {
    problems.push_back(
        fmt::format("{}; silent voters: {}; {}", reply.status().message(), silent_voters,
                    group == kControllerGroup ? "joins, repairs and stream changes wait"
                                              : "its names in every stream are affected"));
  }
  return summary;
}

// Returns an empty string for a healthy node.
std::string DescribeNodeFault(const NodeStatus& node, const SpaceSettings& settings) {
  if (node.entry.was_drained) return "";
  if (node.entry.state == NodeState::kDead)
    return "is dead: it sent no heartbeat for " + FormatDuration(settings.failure_timeout);
  if (node.condition.HasSlowLink()) {
    return fmt::format(
        "is {}: its link carried {} per second in a self-test, and that of another node {}; check "
        "its adapter, cable, switch port and MTU",
        node.is_suspect ? "suspect" : "degraded", FormatSize(node.condition.link_bytes_per_second),
        FormatSize(node.condition.peer_link_bytes_per_second));
  }
  if (node.is_suspect)
    return "is suspect: it answered no probe, or sent no heartbeat for " +
           FormatDuration(settings.GetSuspicionTimeout());
  if (!node.usage.disk_error.empty())
    return fmt::format("has a disk error: {:?}", node.usage.disk_error);
  if (node.condition.IsDegraded()) {
    return fmt::format(
        "is degraded: its process was stalled for {}% of the time, and its neighbors' for {}%; "
        "check its CPU limit, swapping and the host's load",
        node.condition.stall_percent, node.condition.neighbor_stall_percent);
  }
  return node.is_ready ? "" : "has not answered as a member: it is starting, exiting or overloaded";
}

// The names of the nodes that have joined more than once, by the age of their incarnation.
using RejoinedNodes = std::multimap<Duration, std::string>;

std::string DescribeRejoins(const RejoinedNodes& nodes) {
  constexpr size_t kMaxNameCount = 4;
  std::vector<std::string> descriptions;
  for (const auto& [age, name] : nodes) {
    descriptions.push_back(fmt::format("node {:?} {} ago", name, FormatDuration(age)));
    if (descriptions.size() == kMaxNameCount) break;
  }
  return fmt::format("latest restarts and rejoins: {}", fmt::join(descriptions, ", "));
}

void AddProblems(SpaceStatus& status, const ClusterView& view,
                 const RejoinedNodes& rejoined_nodes) {
  if (view.snapshot().is_isolated) {
    status.problems.push_back(
        fmt::format("node {:?}, which reports this status, cannot reach most other nodes",
                    view.map().GetNodeName(view.local_node())));
  }
  // Dead nodes accumulate, and must not push the other problems out of a truncated report.
  constexpr size_t kLeadingDeathCount = 4;
  size_t death_count = 0;
  std::vector<std::string> deaths;
  for (const NodeStatus& node : status.nodes) {
    const std::string fault = DescribeNodeFault(node, view.settings());
    if (fault.empty()) continue;
    std::vector<std::string>& problems =
        node.entry.state == NodeState::kDead && ++death_count > kLeadingDeathCount
            ? deaths
            : status.problems;
    problems.push_back(fmt::format("node {:?} on host {:?} {}", node.entry.contact.name,
                                   node.entry.contact.host, fault));
  }
  const size_t node_problem_count = status.problems.size();
  for (const auto& [name, stream] : status.streams) {
    if (stream.under_protected_count + stream.lost_count == 0) continue;
    status.problems.push_back(fmt::format("stream {:?} has {} under-protected and {} lost versions",
                                          name, stream.under_protected_count, stream.lost_count));
  }
  // A node that has restarted looks healthy, although it has lost the replicas in its RAM.
  if (status.problems.size() > node_problem_count && !rejoined_nodes.empty()) {
    status.problems.push_back(DescribeRejoins(rejoined_nodes));
  }
  DescribeStreams(view.map(), status);
  AddRecipeProblems(status, view.settings());
  AssessFaultTolerance(status, view);
  AddRecoveryProblems(status);
  AddLimitProblems(status, view.settings());
  AddPathProblems(status);
  status.problems.insert(status.problems.end(), deaths.begin(), deaths.end());
}

Task<std::vector<NodeStatus>> QueryNodes(AdminContext context, TimePoint deadline,
                                         RejoinedNodes& rejoined_nodes) {
  const std::shared_ptr<const ClusterMap> map = context.view.snapshot().map;
  std::vector<BroadcastTarget> targets;
  for (const auto& [node, entry] : map->nodes)
    targets.push_back({.node = node, .payload = Encode(UsageRequest())});
  const BroadcastOptions options{.timeout = context.loop.GetTimeUntil(deadline),
                                 .skips_suspects = true};
  const auto replies = co_await Broadcast<UsageRequest>(context.rpc, std::move(targets), options);
  std::vector<NodeStatus> nodes;
  for (const auto& [node, entry] : map->nodes) {
    const Result<UsageReply>& reply = replies[nodes.size()];
    const Incarnation first_incarnation =
        std::max(Incarnation{1}, GetFirstIncarnation(GetRecoveryGeneration(entry.join_epoch)));
    if (reply.ok() && reply->is_ready && entry.incarnation > first_incarnation) {
      rejoined_nodes.emplace(reply->incarnation_age, entry.contact.name);
    }
    nodes.push_back({.entry = entry,
                     .is_suspect = context.view.snapshot().suspects.contains(node),
                     .usage = reply.ok() ? reply->usage : NodeUsage(),
                     .is_ready = reply.ok() && reply->is_ready,
                     .condition = context.view.snapshot().GetCondition(node)});
  }
  co_return nodes;
}

// Applies the deaths and rejoins that `map` has, and `nodes` lack. Returns true if there are any.
bool UpdateMembership(std::vector<NodeStatus>& nodes, const ClusterMap& map) {
  bool has_changed = false;
  for (NodeStatus& node : nodes) {
    const NodeEntry* entry = map.FindNode(node.entry.contact.GetId());
    if (entry == nullptr ||
        (entry->incarnation == node.entry.incarnation &&
         (entry->state == NodeState::kDead) == (node.entry.state == NodeState::kDead)))
      continue;
    node = {.entry = *entry};
    has_changed = true;
  }
  return has_changed;
}

bool HasDiskError(const NodeStatus& node) { return !node.usage.disk_error.empty(); }

// Updates the usage of each node with a disk error until it has reported its damaged replicas to
// their shards, or `deadline` passes.
Task<> AwaitDamageReports(AdminContext context, std::vector<NodeStatus>& nodes,
                          TimePoint deadline) {
  const UsageRequest request;
  for (NodeStatus& node : nodes) {
    while (HasUnreportedLoss(node) && !context.loop.HasPassed(deadline)) {
      co_await Sleep(context.loop, context.view.settings().GetSuspicionTimeout() / 16);
      const Result<UsageReply> reply =
          co_await context.rpc.Call(node.entry.contact.GetId(), request, deadline);
      if (reply.ok()) node.usage = reply->usage;
    }
  }
}

// Returns what `rostrum init` still waits for.
Status CheckReadiness(const SpaceStatus& status, const ClusterView& view,
                      uint32_t expected_node_count) {
  const ClusterMap& map = view.map();
  for (const RaftGroupId group : map.ListRaftGroups()) {
    const RaftGroupSummary& summary = GetRaftGroupSummary(status, group);
    if (summary.leader.empty()) {
      return MakeError(ErrorCode::kUnavailable, "{} has no leader among its voters {}{}",
                       DescribeRaftGroup(group), summary.voters,
                       IsRaftGroupLost(view, group) ? fmt::format(". {}", kLostQuorumRemedy) : "");
    }
    ROSTRUM_RETURN_IF_ERROR(CheckVotersPromoted(view, group, summary));
  }
  const size_t ready_count = std::ranges::count_if(
      status.nodes, [](const NodeStatus& node) { return node.is_ready && !node.is_suspect; });
  if (ready_count < expected_node_count || !view.IsReady()) {
    return MakeError(ErrorCode::kUnavailable, "only {} of the {} expected nodes have joined",
                     ready_count, expected_node_count);
  }
  // With absent nodes, the phase lasts for its whole grace period, and the space serves meanwhile.
  if (map.phase == SpacePhase::kStopping ||
      (map.phase == SpacePhase::kRestarting && ready_count >= map.ListLiveNodes().size())) {
    return {ErrorCode::kUnavailable, "the space is stopping or restarting"};
  }
  return {};
}

}  // namespace

Task<SpaceStatus> CollectStatus(AdminContext context, TimePoint call_deadline) {
  const ClusterView& view = context.view;
  // Long enough for an election, so that the version counts rarely lack a shard.
  const auto make_deadline = [&] {
    return std::min(call_deadline, context.loop.MakeDeadline(view.settings().failure_timeout / 2));
  };
  const TimePoint deadline = make_deadline();
  const ControllerStatusRequest controller_request;
  ShardStatusRequest shard_request{.epoch = view.map().epoch};
  const Future<Result<ControllerStatus>> controller(context.loop);
  TaskGroup tasks;
  tasks.Spawn(ResolveFuture(context.leaders.Call(kControllerGroup, controller_request, deadline),
                            controller));
  const Future<std::vector<Result<ShardStatus>>> shards(context.loop);
  tasks.Spawn(ResolveFuture(context.leaders.CallAllShards(shard_request, deadline), shards));
  RejoinedNodes rejoined_nodes;

  SpaceStatus status{.tolerated_failures = view.map().tolerated_failures,
                     .failure_domain = view.map().failure_domain,
                     .phase = view.map().phase};
  status.nodes = co_await QueryNodes(context, deadline, rejoined_nodes);
  // Shorter names first, so that n2 precedes n10.
  std::ranges::sort(status.nodes, {}, [](const NodeStatus& node) {
    return std::pair(node.entry.contact.name.size(), std::string_view(node.entry.contact.name));
  });
  co_await controller.Wait();
  co_await shards.Wait();
  std::vector<Result<ShardStatus>> shard_replies = shards.GetValue();
  // The shards may have answered before a node reported its damaged replicas.
  if (std::ranges::any_of(status.nodes, HasDiskError) && !context.loop.HasPassed(deadline)) {
    const TimePoint report_deadline =
        context.loop.MakeDeadline(context.loop.GetTimeUntil(deadline) / 2);
    co_await AwaitDamageReports(context, status.nodes, report_deadline);
    auto later_replies = co_await context.leaders.CallAllShards(shard_request, deadline);
    for (size_t index = 0; index < later_replies.size(); ++index) {
      if (later_replies[index].ok()) shard_replies[index] = std::move(later_replies[index]);
    }
  }
  // A node that returns from a partition has an older map than the leaders that have answered.
  if (controller.GetValue().ok())
    co_await context.AwaitLocalMap(controller.GetValue()->epoch, deadline);
  // A caller that sees a node dead or restarted must see its versions under-protected.
  if (UpdateMembership(status.nodes, view.map())) {
    shard_request.epoch = view.map().epoch;
    const TimePoint recount_deadline = make_deadline();
    shard_replies = co_await context.leaders.CallAllShards(shard_request, recount_deadline);
  }
  status.controller =
      SummarizeRaftGroup(view, kControllerGroup, controller.GetValue(), status.problems);
  std::set<std::string> shard_problems;
  for (const Result<ShardStatus>& shard : shard_replies) {
    status.shards.push_back(SummarizeRaftGroup(view, static_cast<RaftGroupId>(status.shards.size()),
                                               shard, status.problems));
    if (!shard.ok()) continue;
    for (const NodeId voter : shard->divergent_voters) {
      status.problems.push_back(fmt::format(
          "the state of directory shard {} on node {:?} differs from that on its leader {:?}, by a "
          "bug "
          "or a memory error; drain the node that differs from the other voters",
          status.shards.size() - 1, view.map().GetNodeName(voter), status.shards.back().leader));
    }
    AddStreamStatuses(*shard, status.streams);
    shard_problems.insert(shard->problems.begin(), shard->problems.end());
    for (const auto& [name, recipe] : shard->recipes) status.recipes[name].MergeShard(recipe);
  }
  AddProblems(status, view, rejoined_nodes);
  status.problems.insert(status.problems.end(), shard_problems.begin(), shard_problems.end());
  co_return status;
}

Task<Result<SpaceStatus>> InitializeSpace(AdminContext context, session::InitRequest request) {
  if (request.expected_node_count < 1 || request.expected_node_count > kMaxNodeCount) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "the expected node count is {}; it must be 1 to {}",
                        request.expected_node_count, kMaxNodeCount);
  }
  const TimePoint deadline = context.loop.MakeDeadline(request.timeout);
  const InitializeRequest initialization{request.expected_node_count, request.timeout,
                                         request.planned_node_count};
  const Result<EmptyReply> reply =
      co_await context.rpc.Call(context.rpc.local_node(), initialization, kNoDeadline);
  ROSTRUM_CO_RETURN_IF_ERROR(reply);
  co_await context.AwaitLocalMap(Epoch{1}, kNoDeadline);

  const Duration suspicion_timeout = context.view.settings().GetSuspicionTimeout();
  while (true) {
    const TimePoint start_time = context.loop.GetTime();
    // The last round runs past the deadline, so that the error names the real cause.
    SpaceStatus status = co_await CollectStatus(context, AddTimeout(deadline, suspicion_timeout));
    const Status readiness = CheckReadiness(status, context.view, request.expected_node_count);
    if (readiness.ok()) co_return status;
    if (context.loop.HasPassed(deadline)) co_return readiness;
    const Duration interval =
        std::min(context.loop.GetTime() - start_time + suspicion_timeout / 16, suspicion_timeout);
    co_await Sleep(context.loop, std::min(interval, context.loop.GetTimeUntil(deadline)));
  }
}

}  // namespace rostrum
