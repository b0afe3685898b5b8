#include "cluster/supervisor.h"

#include <algorithm>
#include <iterator>
#include <span>

#include "base/errors.h"
#include "base/log.h"
#include "cluster/idle_voter_recruiter.h"
#include "cluster/map_changes.h"
#include "cluster/recovery_messages.h"
#include "protocol/directory_messages.h"
#include "raft/quorum.h"

namespace rostrum {
namespace {

// These are multiples of failure_timeout.
constexpr int kStoppingLeaseTimeouts = 3;
constexpr int kRestartGraceTimeouts = 8;   // Since the latest node came back.
constexpr int kRecoveryGraceTimeouts = 4;  // Restarted voters first replay their logs.
constexpr int kStalledLearnerTimeouts = 15;
constexpr int kExitGraceTimeouts = 30;

// Bounds one step of the loop, and the rate of probes while most nodes are absent.
constexpr size_t kProbeBatchSize = 256;

using ActiveVoters = decltype(RaftGroupPlacement::active_voters);

ActiveVoters GetIncarnations(const ClusterMap& map, const std::vector<NodeId>& nodes) {
  ActiveVoters incarnations;
  for (const NodeId node : nodes) {
    if (const NodeEntry* entry = map.FindNode(node)) incarnations[node] = entry->incarnation;
  }
  return incarnations;
}

bool HasConverged(const ClusterMap& map, RaftGroupId group) {
  const RaftGroupPlacement& placement = map.GetPlacement(group);
  return !placement.has_failed_recovery &&
         placement.active_voters == GetIncarnations(map, placement.voters);
}

// Returns the placement of `group` after it has reported `status`.
RaftGroupPlacement RecordVoters(const ClusterMap& map, RaftGroupId group,
                                const ControllerStatus& status) {
  const std::vector<NodeId>& voters = status.voters;
  RaftGroupPlacement placement = map.GetPlacement(group);
  placement.has_failed_recovery = false;
  placement.bootstrap_state = BootstrapState::kBootstrapped;
  for (const NodeId node : status.quorum.stalled_nodes) {
    if (map.phase == SpacePhase::kRunning && !map.IsDead(node) &&
        std::ranges::count(placement.stalled_learners, node) == 0) {
      placement.stalled_learners.push_back(node);
    }
  }
  for (const NodeId voter : voters) std::erase(placement.stalled_learners, voter);
  const bool is_complete = std::ranges::all_of(placement.voters, [&](NodeId voter) {
    return map.IsDead(voter) || std::ranges::count(voters, voter) > 0;
  });
  // A group that only lacks a restarted voter is not worth an epoch.
  const bool has_new_voter = std::ranges::any_of(
      voters, [&](NodeId voter) { return !placement.active_voters.contains(voter); });
  if (is_complete || (map.is_ready && has_new_voter))
    placement.active_voters = GetIncarnations(map, voters);
  return placement;
}

// Returns the placement of `group` after it has had no leader for the recovery grace period.
RaftGroupPlacement RecordSilence(const ClusterMap& map, RaftGroupId group) {
  RaftGroupPlacement placement = map.GetPlacement(group);
  placement.has_failed_recovery = map.HasLostQuorum(
      group, [&](NodeId node, Incarnation incarnation) { return !map.IsLive(node, incarnation); });
  return placement;
}

// Copies the fields that the supervisor decides, unless a recovery has overtaken `observed`.
void StoreObservation(const RaftGroupPlacement& observed, RaftGroupPlacement& placement) {
  if (observed.generation != placement.generation ||
      observed.bootstrap_state != BootstrapState::kBootstrapped) {
    return;
  }
  placement.active_voters = observed.active_voters;
  placement.has_failed_recovery = observed.has_failed_recovery;
  placement.stalled_learners = observed.stalled_learners;
  placement.bootstrap_state = observed.bootstrap_state;
}

// True if most of the controller's voters have run since before the cold start. A partition then
// made a restarted leader assume a cold start, and waiting would only delay repair.
bool HasSurvivingMajority(const ClusterMap& map, const std::vector<NodeId>& absent_nodes) {
  const Epoch restart_epoch =
      map.interrupted_restart_epoch == Epoch{} ? map.phase_epoch : map.interrupted_restart_epoch;
  const auto survivor_count = std::ranges::count_if(map.controller.voters, [&](NodeId voter) {
    return !map.IsDead(voter) && map.nodes.at(voter).join_epoch < restart_epoch &&
           std::ranges::count(absent_nodes, voter) == 0;
  });
  return 2 * survivor_count > std::ssize(map.controller.voters);
}

// Ignores an incarnation that has already ended.
void DeclareDeath(ClusterMap& map, const NodeEntry& entry) {
  const NodeId node = entry.contact.GetId();
  if (!map.IsLive(node, entry.incarnation)) return;
  Log(LogLevel::kWarning, "declaring node {:?} dead at epoch {}", entry.contact.name,
      ToInteger(map.epoch));
  map.nodes.at(node).state = NodeState::kDead;
  map.nodes.at(node).death_epoch = map.epoch;
}

}  // namespace

Supervisor::Supervisor(Rpc& rpc, ClusterView& view, MapWriter& writer)
    : rpc_(rpc),
      loop_(rpc.loop()),
      view_(view),
      writer_(writer),
      leaders_(rpc, view),
      failure_timeout_(view.settings().failure_timeout),
      suspicion_timeout_(view.settings().GetSuspicionTimeout()) {
  RenewStoppingLease();
  tasks_.Spawn(DeclareDeaths());
  tasks_.Spawn(SupervisePhase());
  tasks_.Spawn(RecruitIdleVoters(rpc, view, writer));
  for (const RaftGroupId group : map().ListRaftGroups()) {
    tasks_.Spawn(SuperviseRaftGroup(group));
    tasks_.Spawn(ReadmitStalledLearners(group));
  }
}

void Supervisor::RenewStoppingLease() {
  stopping_deadline_ = loop_.MakeDeadline(kStoppingLeaseTimeouts * failure_timeout_);
}

Task<std::vector<NodeEntry>> FindSilentNodes(Rpc& rpc, const ClusterMap& map,
                                             std::vector<NodeId> nodes, Duration timeout) {
  const ProbeRequest request;
  std::vector<NodeEntry> entries;
  std::vector<Task<Result<ProcessId>>> probes;
  for (const NodeId node : nodes) {
    if (map.IsDead(node)) continue;
    entries.push_back(map.nodes.at(node));
    probes.push_back(rpc.Call(node, request, rpc.loop().MakeDeadline(timeout)));
  }
  const std::vector<Result<ProcessId>> replies = co_await RunAll(rpc.loop(), std::move(probes));
  std::vector<NodeEntry> silent_entries;
  for (size_t index = 0; index < entries.size(); ++index) {
    if (!replies[index].ok() || *replies[index] != entries[index].process)
      silent_entries.push_back(std::move(entries[index]));
  }
  co_return silent_entries;
}

// A death needs an unrefuted report of an observer and a failed probe from this node. Suspects that
// expire during the probe share the epoch, which folds a rack into one.
Task<> Supervisor::DeclareDeaths() {
  std::optional<TimePoint> exit_grace_end;
  while (true) {
    const ClusterSnapshot& snapshot = view_.snapshot();
    if (snapshot.expired_suspects.empty() || map().phase != SpacePhase::kRunning) {
      co_await view_.WaitForChange();
      continue;
    }
    // The signal that stops this node may have stopped the whole space, and a resume awaits only
    // the nodes that are not dead. The grace ends, because a flush can wait for a hung disk for
    // ever.
    if (view_.is_exiting() && !exit_grace_end)
      exit_grace_end = loop_.MakeDeadline(kExitGraceTimeouts * failure_timeout_);
    if (exit_grace_end && !loop_.HasPassed(*exit_grace_end)) {
      co_await view_.WaitForChange(*exit_grace_end);
      continue;
    }
    const TimePoint decision_time = loop_.MakeDeadline(suspicion_timeout_);
    auto probe = FindSilentNodes(rpc_, map(), {snapshot.suspects.begin(), snapshot.suspects.end()},
                                 suspicion_timeout_);
    const std::vector<NodeEntry> silent_entries = co_await probe;
    co_await Sleep(loop_, loop_.GetTimeUntil(decision_time));
    // After a stall of this node, the replies and refutations may only be unread.
    if (loop_.HasPassed(decision_time + suspicion_timeout_)) continue;

    auto commit = writer_.CommitChange([this, silent_entries](ClusterMap& map) {
      for (const NodeEntry& entry : silent_entries) {
        if (map.phase == SpacePhase::kRunning &&
            view_.snapshot().expired_suspects.contains(entry.contact.GetId())) {
          DeclareDeath(map, entry);
        }
      }
      return Status();
    });
    std::ignore = co_await commit;
  }
}

Task<> Supervisor::SupervisePhase() {
  while (true) {
    const SpacePhase phase = map().phase;
    const Epoch phase_epoch = map().phase_epoch;
    std::vector<NodeEntry> absent_entries;
    if (phase == SpacePhase::kRestarting) {
      absent_entries = co_await AwaitRestartedNodes();
    } else if (phase == SpacePhase::kRunning || !loop_.HasPassed(stopping_deadline_)) {
      const TimePoint deadline = phase == SpacePhase::kRunning ? kNoDeadline : stopping_deadline_;
      co_await view_.WaitForChange(deadline);
      continue;
    }
    // An abandoned shutdown may have stopped some nodes, so it continues as a restart.
    auto commit = writer_.CommitChange([this, phase, phase_epoch, absent_entries](ClusterMap& map) {
      if (map.phase_epoch != phase_epoch) return Status();
      SetPhase(map,
               phase == SpacePhase::kStopping ? SpacePhase::kRestarting : SpacePhase::kRunning);
      // In a running space their replicas would count as verified, and make real ones surplus.
      for (const NodeEntry& entry : absent_entries) DeclareDeath(map, entry);
      return Status();
    });
    std::ignore = co_await commit;
  }
}

Task<std::vector<NodeEntry>> Supervisor::AwaitRestartedNodes() {
  std::vector<NodeEntry> silent_entries;
  const Epoch phase_epoch = map().phase_epoch;
  std::vector<NodeId> absent_nodes = map().ListLiveNodes();
  TimePoint deadline = loop_.MakeDeadline(kRestartGraceTimeouts * failure_timeout_);
  while (!absent_nodes.empty() && !loop_.HasPassed(deadline) && map().phase_epoch == phase_epoch) {
    co_await Sleep(loop_, suspicion_timeout_ / 4);
    const size_t previous_count = absent_nodes.size();
    // A node that has rejoined since the cold start began needs no probe.
    std::erase_if(absent_nodes,
                  [&](NodeId node) { return map().nodes.at(node).join_epoch >= phase_epoch; });
    silent_entries.clear();
    std::vector<Task<std::vector<NodeEntry>>> batches;
    for (size_t offset = 0; offset < absent_nodes.size(); offset += kProbeBatchSize) {
      const auto nodes =
          std::span(absent_nodes)
              .subspan(offset, std::min(kProbeBatchSize, absent_nodes.size() - offset));
      batches.push_back(
          ProbeBatch({nodes.begin(), nodes.end()}, std::ssize(batches) * suspicion_timeout_ / 16));
    }
    const auto results = co_await RunAll(loop_, std::move(batches));
    for (const std::vector<NodeEntry>& entries : results)
      std::ranges::copy(entries, std::back_inserter(silent_entries));
    absent_nodes.clear();
    for (const NodeEntry& entry : silent_entries) absent_nodes.push_back(entry.contact.GetId());
    if (HasSurvivingMajority(map(), absent_nodes)) co_return std::vector<NodeEntry>();
    if (absent_nodes.size() < previous_count)
      deadline = loop_.MakeDeadline(kRestartGraceTimeouts * failure_timeout_);
  }
  co_return silent_entries;
}

Task<std::vector<NodeEntry>> Supervisor::ProbeBatch(std::vector<NodeId> nodes, Duration delay) {
  if (delay > Duration::zero()) co_await Sleep(loop_, delay);
  auto probe = FindSilentNodes(rpc_, map(), std::move(nodes), suspicion_timeout_);
  co_return co_await probe;
}

Task<> Supervisor::SuperviseRaftGroup(RaftGroupId group) {
  while (true) {
    while (HasConverged(map(), group)) co_await view_.WaitForChange();
    const TimePoint start_time = loop_.GetTime();
    TimePoint silence_start_time = start_time;
    while (!HasConverged(map(), group)) {
      const RecoveryGeneration generation = map().GetPlacement(group).generation;
      const Result<ControllerStatus> voters = co_await QueryVoters(group);
      RaftGroupPlacement placement = map().GetPlacement(group);
      if (placement.generation != generation) continue;
      // A recovery can start only once a majority is running again.
      const bool is_majority_dead = map().HasLostQuorum(
          group, [&](NodeId node, Incarnation /*incarnation*/) { return map().IsDead(node); });
      if (voters.ok() || is_majority_dead || map().phase != SpacePhase::kRunning)
        silence_start_time = loop_.GetTime();
      if (voters.ok()) {
        placement = RecordVoters(map(), group, *voters);
      } else if (loop_.HasPassed(silence_start_time + kRecoveryGraceTimeouts * failure_timeout_)) {
        const bool can_recover = co_await CanVotersElectLeader(group);
        if (map().GetPlacement(group) != placement) continue;
        placement = RecordSilence(map(), group);
        if (can_recover) placement.has_failed_recovery = false;
      }
      if (placement != map().GetPlacement(group)) {
        auto commit = writer_.CommitChange([group, placement](ClusterMap& map) {
          StoreObservation(placement, map.GetPlacement(group));
          return Status();
        });
        std::ignore = co_await commit;
      }
      const Duration poll_interval = std::clamp((loop_.GetTime() - start_time) / 4,
                                                suspicion_timeout_ / 40, suspicion_timeout_);
      co_await Sleep(loop_, poll_interval);
    }
  }
}

// Voters that are still restoring or replaying their logs have no leader, but have lost nothing.
Task<bool> Supervisor::CanVotersElectLeader(RaftGroupId group) {
  const InspectNodeRequest request;
  std::vector<Task<Result<NodeInspection>>> calls;
  for (const auto& [node, incarnation] : map().GetPlacement(group).active_voters) {
    if (!map().IsDead(node))
      calls.push_back(rpc_.Call(node, request, loop_.MakeDeadline(failure_timeout_)));
  }
  const std::vector<Result<NodeInspection>> replies = co_await RunAll(loop_, std::move(calls));
  std::vector<raft::MemberSummary> members;
  for (const Result<NodeInspection>& reply : replies) {
    if (reply.ok() && !reply->has_storage_fault && reply->members.contains(group))
      members.push_back(reply->members.at(group));
  }
  co_return raft::CanElectLeader(members, map().tolerated_failures);
}

// The group tries such a node again only if that spreads its voters over more domains.
Task<> Supervisor::ReadmitStalledLearners(RaftGroupId group) {
  while (true) {
    while (map().GetPlacement(group).stalled_learners.empty()) co_await view_.WaitForChange();
    const std::vector<NodeId> learners = map().GetPlacement(group).stalled_learners;
    co_await Sleep(loop_, kStalledLearnerTimeouts * failure_timeout_);
    auto commit = writer_.CommitChange([group, learners](ClusterMap& map) {
      std::vector<NodeId>& current_learners = map.GetPlacement(group).stalled_learners;
      if (current_learners == learners) current_learners.clear();
      return Status();
    });
    std::ignore = co_await commit;
  }
}

Task<Result<ControllerStatus>> Supervisor::QueryVoters(RaftGroupId group) {
  const TimePoint deadline = loop_.MakeDeadline(failure_timeout_);
  if (group == kControllerGroup) {
    const ControllerStatusRequest request;
    co_return co_await rpc_.Call(rpc_.local_node(), request, deadline);
  }
  const ShardStatusRequest request{.shard = group};
  const Result<ShardStatus> status = co_await leaders_.Call(group, request, deadline);
  ROSTRUM_CO_RETURN_IF_ERROR(status);
  co_return ControllerStatus{status->leader, status->voters, status->quorum};
}

}  // namespace rostrum
