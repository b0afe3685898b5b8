#include "node/admin/admin_recovery.h"

#include <functional>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "cluster/membership_messages.h"
#include "cluster/stream_changes.h"
#include "node/admin/space_inspection.h"

namespace rostrum {
namespace {

std::vector<LostRaftGroup> FindLostRaftGroups(const SpaceInspection& inspection,
                                              const ClusterView& view) {
  std::vector<LostRaftGroup> lost_groups;
  for (const RaftGroupId group : inspection.ListRaftGroups(view.map())) {
    if (auto lost = inspection.AssessRaftGroup(group, view))
      lost_groups.push_back(std::move(*lost));
  }
  return lost_groups;
}

bool IsEveryRaftGroupLost(const SpaceInspection& inspection, const ClusterView& view) {
  return FindLostRaftGroups(inspection, view).size() ==
         inspection.ListRaftGroups(view.map()).size();
}

// One run of `rostrum recover --accept-loss`. If it fails, another one with a new generation
// continues from any of its steps.
class Recovery {
 public:
  Recovery(const AdminContext& context, const session::RecoverRequest& request)
      : context_(context),
        generation_(request.generation),
        accepted_groups_(request.accepted_groups),
        deadline_(context.loop.MakeDeadline(request.timeout)) {}

  Task<Result<std::vector<LostRaftGroup>>> Run() {
    const Result<SpaceInspection> inspection = co_await SpaceInspection::Collect(context_);
    ROSTRUM_CO_RETURN_IF_ERROR(inspection);
    if (generation_ <= inspection->GetLastGeneration() || generation_ > kMaxRecoveryGeneration) {
      co_return MakeError(ErrorCode::kInvalidArgument,
                          "the recovery's generation is {}; it must be above {} and at most {}",
                          ToInteger(generation_), ToInteger(inspection->GetLastGeneration()),
                          ToInteger(kMaxRecoveryGeneration));
    }
    if (const auto controller = inspection->AssessRaftGroup(kControllerGroup, context_.view)) {
      ROSTRUM_CO_RETURN_IF_ERROR(CheckLossAccepted(kControllerGroup));
      ROSTRUM_CO_RETURN_IF_ERROR(co_await RebootstrapController(*inspection, *controller));
    }
    // Only the map tells of a shard that has no member left.
    ROSTRUM_CO_RETURN_IF_ERROR(co_await AwaitEpoch(Epoch{1}));
    const std::vector<LostRaftGroup> lost_groups = FindLostRaftGroups(*inspection, context_.view);
    if (lost_groups.empty()) co_return lost_groups;

    FenceShardsRequest fence{generation_, inspection->ListNodes()};
    for (const LostRaftGroup& lost : lost_groups) {
      ROSTRUM_CO_RETURN_IF_ERROR(CheckLossAccepted(lost.group));
      if (lost.group != kControllerGroup) fence.shards.push_back(lost.group);
    }
    const auto reply = co_await context_.leaders.Call(kControllerGroup, fence, deadline_);
    ROSTRUM_CO_RETURN_IF_ERROR(reply);
    ROSTRUM_CO_RETURN_IF_ERROR(co_await AssignBootstrapVoters(fence.shards, reply->epoch));
    for (const LostRaftGroup& lost : lost_groups) {
      ROSTRUM_CO_RETURN_IF_ERROR(co_await AwaitVoters(lost.group));
    }
    co_return lost_groups;
  }

 private:
  Status CheckLossAccepted(RaftGroupId group) const {
    if (!accepted_groups_ || accepted_groups_->contains(group)) return {};
    return MakeError(ErrorCode::kLost,
                     "{} is lost too, which the plan did not show, so no shard was changed. Run "
                     "`rostrum recover` again to see its missing voters",
                     DescribeRaftGroup(group));
  }

  Task<Status> RebootstrapController(const SpaceInspection& inspection,
                                     const LostRaftGroup& controller) {
    const FetchMapRequest fetch;
    auto newest = co_await context_.rpc.Call(inspection.FindNodeWithNewestMap(), fetch, deadline_);
    ROSTRUM_CO_RETURN_IF_ERROR(newest);
    if (!newest->map && controller.entry_count == 0) {
      co_return Status(ErrorCode::kLost,
                       "no running node has a log of the controller or a cluster map; start one of "
                       "the controller's voters with its data directory");
    }
    const LoadStreamTableRequest load;
    const auto saved = co_await context_.rpc.Call(context_.rpc.local_node(), load, deadline_);
    auto table_fetch =
        FetchNewestStreamTable(inspection, saved.ok() ? saved->table : StreamTable());
    const Result<StreamTable> stream_table = co_await table_fetch;
    ROSTRUM_CO_RETURN_IF_ERROR(stream_table);
    StreamEvidence evidence{!IsEveryRaftGroupLost(inspection, context_.view)};
    if (saved.ok() && !saved->table.is_outdated && saved->table.streams == stream_table->streams)
      evidence.space_directory_id = saved->space_directory_id;
    const RebootstrapControllerRequest request{generation_, newest->map.value_or(ClusterMap()),
                                               *stream_table, evidence};
    const NodeId bootstrap_voter = MakeNodeId(controller.bootstrap_voter);
    const ProbeRequest probe;
    const Result<ProcessId> process = co_await context_.rpc.Call(bootstrap_voter, probe, deadline_);
    ROSTRUM_CO_RETURN_IF_ERROR(process);
    ROSTRUM_CO_RETURN_IF_ERROR(co_await context_.rpc.Call(bootstrap_voter, request, deadline_));
    co_return co_await AwaitBootstrap(controller.bootstrap_voter, *process);
  }

  // A bootstrap voter that restarts before its election has forgotten the request.
  Task<Status> AwaitBootstrap(const std::string& bootstrap_voter, ProcessId process) {
    const Duration failure_timeout = context_.view.settings().failure_timeout;
    const auto epoch = GetGenerationStart<Epoch>(generation_);
    const ProbeRequest probe;
    for (int failure_count = 0; !context_.loop.HasPassed(deadline_);) {
      const bool has_map = co_await context_.AwaitLocalMap(
          epoch, std::min(deadline_, context_.loop.MakeDeadline(failure_timeout)));
      if (has_map) break;
      const Result<ProcessId> reply = co_await context_.rpc.Call(
          MakeNodeId(bootstrap_voter), probe,
          std::min(deadline_, context_.loop.MakeDeadline(failure_timeout)));
      failure_count = reply.ok() && *reply == process ? 0 : failure_count + 1;
      if (failure_count == 2) {
        co_return MakeError(
            ErrorCode::kUnavailable,
            "node {:?} failed while it bootstrapped the controller; run `rostrum recover` again",
            bootstrap_voter);
      }
    }
    co_return co_await AwaitEpoch(epoch);
  }

  // The shards may have applied stream changes that the controller's log lacks. Reverting one that
  // extended retention would retire retained versions (P4).
  Task<Result<StreamTable>> FetchNewestStreamTable(const SpaceInspection& inspection,
                                                   StreamTable newest) {
    const std::set<NodeId> nodes = inspection.ListNodes();
    for (const NodeId node : nodes) {
      const FetchStreamTableRequest request{newest.epoch};
      auto reply = co_await context_.rpc.Call(node, request, deadline_);
      while (reply.code() == ErrorCode::kUnavailable && !context_.loop.HasPassed(deadline_)) {
        co_await Sleep(context_.loop, context_.view.settings().GetSuspicionTimeout());
        reply = co_await context_.rpc.Call(node, request, deadline_);
      }
      ROSTRUM_CO_RETURN_IF_ERROR(reply);
      if (const std::optional<StreamTable>& table = *reply) newest = *table;
    }
    co_return newest;
  }

  Task<Status> AwaitEpoch(Epoch epoch) {
    const bool has_map = co_await context_.AwaitLocalMap(epoch, deadline_);
    if (has_map) co_return Status();
    co_return Status(ErrorCode::kUnavailable, "the controller did not start before the timeout");
  }

  // Once every node has `fence_epoch` or is dead, the surviving logs are final, and no holder obeys
  // a decision of the earlier generation.
  Task<Status> AssignBootstrapVoters(const std::vector<RaftGroupId>& shards, Epoch fence_epoch) {
    while (true) {
      const Result<SpaceInspection> inspection = co_await SpaceInspection::Collect(context_);
      const Status adoption = inspection.ok()
                                  ? inspection->CheckAdoption(context_.view.map(), fence_epoch)
                                  : inspection.status();
      if (adoption.ok()) {
        AssignBootstrapVotersRequest request{generation_};
        for (const RaftGroupId shard : shards)
          request.bootstrap_voters[shard] = inspection->ChooseBootstrapVoter(shard);
        const auto reply = co_await context_.leaders.Call(kControllerGroup, request, deadline_);
        co_return reply.status();
      }
      if (context_.loop.HasPassed(deadline_)) co_return adoption;
      co_await Sleep(context_.loop, context_.view.settings().GetSuspicionTimeout());
    }
  }

  // Returns once `group` has reported every voter of its placement.
  Task<Status> AwaitVoters(RaftGroupId group) {
    while (true) {
      const ClusterMap& map = context_.view.map();
      const RaftGroupPlacement& placement = map.GetPlacement(group);
      if (map.phase == SpacePhase::kRunning && placement.generation >= generation_ &&
          placement.bootstrap_state == BootstrapState::kBootstrapped &&
          placement.active_voters.size() == placement.voters.size()) {
        co_return Status();
      }
      if (context_.loop.HasPassed(deadline_)) {
        co_return MakeError(ErrorCode::kUnavailable,
                            "{} did not start before the timeout; run `rostrum recover` again",
                            DescribeRaftGroup(group));
      }
      co_await context_.view.WaitForChange(deadline_);
    }
  }

  const AdminContext context_;
  const RecoveryGeneration generation_;
  const std::optional<std::set<RaftGroupId>> accepted_groups_;
  const TimePoint deadline_;
};

Task<Result<RecoveryPlan>> PlanRecovery(AdminContext context,
                                        session::PlanRecoveryRequest /*request*/) {
  const Result<SpaceInspection> inspection = co_await SpaceInspection::Collect(context);
  ROSTRUM_CO_RETURN_IF_ERROR(inspection);
  RecoveryPlan plan{FindLostRaftGroups(*inspection, context.view), inspection->GetLastGeneration(),
                    inspection->ListNodes()};
  plan.may_undo_stream_changes = IsEveryRaftGroupLost(*inspection, context.view);
  co_return plan;
}

Task<Result<std::vector<LostRaftGroup>>> RecoverSpace(AdminContext context,
                                                      session::RecoverRequest request) {
  Recovery recovery(context, request);
  co_return co_await recovery.Run();
}

Task<Result<EmptyReply>> DiscardUnknownCopies(AdminContext context,
                                              session::DiscardUnknownCopiesRequest request) {
  const DiscardUnknownCopiesRequest change{GetRecoveryGeneration(context.view.map().epoch)};
  const TimePoint deadline = context.loop.MakeDeadline(request.timeout);
  ROSTRUM_CO_RETURN_IF_ERROR(co_await context.leaders.Call(kControllerGroup, change, deadline));
  co_return EmptyReply{};
}

}  // namespace

void AddRecoveryProblems(SpaceStatus& status) {
  for (const auto& [name, stream] : status.streams) {
    if (!stream.unacknowledged.contains(std::string(kRecoveryHoldGroup))) continue;
    status.problems.push_back(fmt::format(
        "stream {:?} retires nothing, because a recovery may have undone a change of its settings; "
        "correct them, and then run `rostrum stream update STREAM --remove-group {} --force`",
        name, kRecoveryHoldGroup));
  }
  uint64_t copy_count = 0;
  for (const NodeStatus& node : status.nodes) copy_count += node.usage.unknown_copy_count;
  if (copy_count == 0) return;
  status.problems.push_back(
      fmt::format("the nodes keep {} copies that the recovered logs do not know; `rostrum recover "
                  "--discard-unknown` deletes them",
                  copy_count));
}

void RegisterRecoveryHandlers(const AdminContext& context, RpcHandlers& handlers) {
  handlers.Register<session::PlanRecoveryRequest>(std::bind_front(PlanRecovery, context));
  handlers.Register<session::RecoverRequest>(std::bind_front(RecoverSpace, context));
  handlers.Register<session::DiscardUnknownCopiesRequest>(
      std::bind_front(DiscardUnknownCopies, context));
}

}  // namespace rostrum
