#include "node/admin/admin_shutdown.h"

#include <algorithm>
#include <memory>
#include <optional>
#include <set>

#include "cluster/broadcaster.h"
#include "cluster/controller_messages.h"
#include "cluster/membership_messages.h"
#include "directory/stream_usage.h"
#include "node/admin/shutdown_participant.h"

namespace rostrum {
namespace {

struct Participant {
  NodeContact contact;
  bool is_mapped = true;             // The cluster map has the endpoint of `contact`.
  std::optional<ProcessId> process;  // Set once that process has flushed.
  std::optional<NodeId> relay;

  template <typename Request>
  BroadcastTarget MakeTarget(const Request& request) const {
    return {contact.GetId(), is_mapped ? std::nullopt : std::optional(contact.endpoint),
            Encode(request), relay};
  }
};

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

// The shutdown has the only other reference to `is_cancellable`, until it ends or is cancelled.
Task<> ResumeAfterCancellation(AdminContext context, std::shared_ptr<const bool> is_cancellable) {
  while (is_cancellable.use_count() > 1)
    co_await Sleep(context.loop, context.view.settings().GetSuspicionTimeout() / 4);
  if (*is_cancellable) std::ignore = co_await SetStopping(context, false);
}

// Without a controller, the map may be missing or may list earlier processes.
Task<std::vector<Participant>> ListParticipants(AdminContext context, bool has_controller) {
  std::vector<Participant> participants;
  if (has_controller) {
    for (const NodeId node : context.view.map().ListLiveNodes())
      participants.push_back({context.view.map().nodes.at(node).contact});
    co_return participants;
  }
  const DiscoverNodesRequest request;
  const auto descriptions =
      co_await context.rpc.Call(context.rpc.local_node(), request, kNoDeadline);
  if (!descriptions.ok()) co_return participants;
  for (const NodeDescription& description : *descriptions)
    participants.push_back({.contact = description.contact, .is_mapped = false});
  co_return participants;
}

std::optional<NodeId> ChooseRelay(const AdminContext& context, const std::set<NodeId>& relays) {
  if (relays.empty()) return std::nullopt;
  const auto offset = static_cast<ptrdiff_t>(context.loop.GenerateRandom() % relays.size());
  return *std::next(relays.begin(), offset);
}

// Returns the participants that have flushed. It omits those that have failed.
Task<Result<std::vector<Participant>>> FlushNodes(AdminContext context,
                                                  std::vector<Participant> pending, bool discard,
                                                  TimePoint deadline) {
  const ClusterView& view = context.view;
  const FlushRequest request{context.loop.GenerateRandom(), discard};
  const BroadcastOptions options{view.settings().failure_timeout / 2};
  // The failure detector does not cover the processes that the map lacks.
  const TimePoint unmapped_deadline = context.loop.MakeDeadline(view.settings().failure_timeout);
  const auto has_failed = [&](const Participant& participant) {
    const NodeId node = participant.contact.GetId();
    return participant.is_mapped
               ? view.snapshot().expired_suspects.contains(node) || view.map().IsDead(node)
               : context.loop.HasPassed(unmapped_deadline);
  };
  // A discard waits for no node, but tries one relay if only the link to this node may have failed.
  bool is_first_round = true;
  const auto can_try_relay = [&](const Participant& participant) {
    return is_first_round && participant.is_mapped &&
           view.IsResponsive(participant.contact.GetId()) &&
           context.loop.GetTimeUntil(deadline) > 2 * options.timeout;
  };
  std::vector<Participant> flushed;
  std::set<NodeId> relays;  // The other nodes that have answered directly.
  for (;; is_first_round = false) {
    std::vector<BroadcastTarget> targets;
    for (const Participant& node : pending) targets.push_back(node.MakeTarget(request));
    const auto replies = co_await Broadcast<FlushRequest>(context.rpc, std::move(targets), options);
    for (size_t index = 0; const Participant& node : pending) {
      if (replies[index++].ok() && !node.relay && node.contact.GetId() != view.local_node())
        relays.insert(node.contact.GetId());
    }
    size_t index = 0;
    for (Participant& node : std::exchange(pending, {})) {
      const Result<FlushReply>& reply = replies[index++];
      if (reply.ok() && reply->is_complete) {
        node.process = reply->process;
        flushed.push_back(std::move(node));
        continue;
      }
      const bool has_io_error = reply.code() == ErrorCode::kIoError;
      if (!reply.ok() && !has_io_error && (discard ? !can_try_relay(node) : has_failed(node)))
        continue;
      if (has_io_error || context.loop.HasPassed(deadline)) {
        co_return MakeError(ErrorCode::kIoError,
                            "node {:?} has not flushed its replicas ({}); the space keeps running",
                            node.contact.name,
                            reply.ok() ? "still writing at the timeout" : reply.status().message());
      }
      // Nobody suspects a node that only this one cannot reach.
      if (!reply.ok() && node.contact.GetId() != view.local_node())
        node.relay = node.relay ? std::nullopt : ChooseRelay(context, relays);
      pending.push_back(std::move(node));
    }
    if (pending.empty()) co_return flushed;
    co_await Sleep(context.loop, view.settings().GetSuspicionTimeout() / 8);
  }
}

// Returns the names of the participants that confirmed. This node stops last.
Task<std::vector<std::string>> StopNodes(AdminContext context,
                                         std::vector<Participant> participants, bool discard) {
  std::vector<BroadcastTarget> targets;
  for (const Participant& participant : participants)
    targets.push_back(participant.MakeTarget(StopProcessRequest{*participant.process, discard}));
  const BroadcastOptions options{2 * context.view.settings().failure_timeout};
  const auto replies =
      co_await Broadcast<StopProcessRequest>(context.rpc, std::move(targets), options);
  std::vector<std::string> names;
  for (size_t index = 0; index < replies.size(); ++index) {
    if (replies[index].ok()) names.push_back(participants[index].contact.name);
  }
  co_return names;
}

// What the versions need from the nodes that do not confirm. The defaults assume the worst.
struct Redundancy {
  uint32_t tolerated_domain_count = 0;
  bool needs_dead_nodes = true;  // One that is only cut off may have the last replica of a version.
  std::optional<std::set<NodeId>>
      holders;  // The nodes with a replica, if every shard has listed its own.
};

// Requires that the shards have refused commits since `stopping_epoch`.
Task<Redundancy> QueryRedundancy(AdminContext context, Epoch stopping_epoch,
                                 std::vector<Participant> flushed) {
  ShardStatusRequest request{.epoch = std::max(stopping_epoch, context.view.map().epoch)};
  std::set<NodeId> flushed_nodes;
  for (const Participant& participant : flushed) flushed_nodes.insert(participant.contact.GetId());
  request.silent_nodes = context.view.map().ListLiveNodes();
  std::erase_if(request.silent_nodes, [&](NodeId node) { return flushed_nodes.contains(node); });
  const auto shards = co_await context.leaders.CallAllShards(request, MakeStepDeadline(context));
  const ClusterMap& map = context.view.map();
  if (map.phase_epoch != stopping_epoch) co_return Redundancy();
  std::map<std::string, StreamStatus> streams;
  // A version with lineage has one replica, whatever its stream tolerates.
  bool needs_silent_nodes = false;
  std::optional<std::set<NodeId>> holders(std::in_place);
  for (const Result<ShardStatus>& shard : shards) {
    if (!shard.ok()) co_return Redundancy();
    if (!shard->holders) holders.reset();
    if (holders) holders->insert(shard->holders->begin(), shard->holders->end());
    AddStreamStatuses(*shard, streams);
    needs_silent_nodes |= shard->needs_silent_nodes;
  }
  Redundancy redundancy{.tolerated_domain_count = needs_silent_nodes ? 0 : map.tolerated_failures,
                        .needs_dead_nodes = false,
                        .holders = std::move(holders)};
  for (const auto& [name, stream] : streams) {
    if (stream.live.version_count == 0) continue;
    const uint32_t tolerated_count = stream.under_protected_count + stream.lost_count > 0
                                         ? 0
                                         : map.GetProtection(name).replica_count - 1;
    redundancy.tolerated_domain_count =
        std::min(redundancy.tolerated_domain_count, tolerated_count);
    redundancy.needs_dead_nodes |= stream.unavailable_count + stream.lost_count > 0;
  }
  co_return redundancy;
}

ShutdownReport MakeReport(const ClusterMap& map, const Redundancy& redundancy,
                          const std::vector<std::string>& stopped_names) {
  ShutdownReport report{.stopped_names = stopped_names,
                        .epoch = map.epoch,
                        .tolerated_domain_count = redundancy.tolerated_domain_count};
  const std::set<std::string_view> stopped(stopped_names.begin(), stopped_names.end());
  for (const auto& [node, entry] : map.nodes) {
    const bool may_hold_replica = !redundancy.holders || redundancy.holders->contains(node);
    const bool is_needed = (entry.state != NodeState::kDead && may_hold_replica) ||
                           (redundancy.needs_dead_nodes && !entry.was_drained);
    const UnconfirmedNode member{entry.contact.name, entry.domain, entry.incarnation};
    if (stopped.contains(member.name)) {
      report.stopped_nodes.push_back(member);
    } else if (is_needed) {
      report.unconfirmed_nodes.push_back(member);
    }
  }
  return report;
}

}  // namespace

// The shards refuse commits before the flush starts. A group without a majority cannot be told, but
// it commits nothing either, and each node flushes again before it confirms its stop.
Task<Result<ShutdownReport>> ShutDownSpace(AdminContext context, TaskGroup* service_tasks,
                                           session::ShutdownRequest request) {
  const TimePoint deadline = context.loop.MakeDeadline(request.timeout);
  const auto is_cancellable = std::make_shared<bool>(true);
  service_tasks->Spawn(ResumeAfterCancellation(context, is_cancellable));
  const Result<MapChangeReply> stopping = co_await SetStopping(context, true);
  TaskGroup lease_task;
  lease_task.Spawn(RenewStoppingLease(context));
  if (stopping.ok()) {
    co_await context.AwaitLocalMap(stopping->epoch, MakeStepDeadline(context));
    if (!request.discard)
      std::ignore = co_await context.AwaitShards(stopping->epoch, MakeStepDeadline(context));
  }
  std::vector<Participant> participants = co_await ListParticipants(context, stopping.ok());
  const auto flushed =
      co_await FlushNodes(context, std::move(participants), request.discard, deadline);
  if (!flushed.ok()) {
    lease_task.CancelAll();
    std::ignore = co_await SetStopping(context, false);
    *is_cancellable = false;
    co_return flushed.status();
  }
  Redundancy redundancy;
  if (stopping.ok() && !request.discard)
    redundancy = co_await QueryRedundancy(context, stopping->phase_epoch, *flushed);
  lease_task.CancelAll();
  *is_cancellable = false;
  // A relay must outlast the nodes that it calls.
  std::vector<std::string> stopped_names;
  for (int round = 0; round < 2; ++round) {
    std::vector<Participant> nodes = *flushed;
    std::erase_if(
        nodes, [round](const Participant& node) { return node.relay.has_value() != (round == 0); });
    const auto names = co_await StopNodes(context, std::move(nodes), request.discard);
    stopped_names.insert(stopped_names.end(), names.begin(), names.end());
  }
  co_return MakeReport(context.view.map(), redundancy, stopped_names);
}

}  // namespace rostrum
