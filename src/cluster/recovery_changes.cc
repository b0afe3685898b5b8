#include "cluster/recovery_changes.h"

#include <algorithm>

#include "base/errors.h"
#include "cluster/map_changes.h"
#include "cluster/voter_placement.h"

namespace rostrum {
namespace {

// New incarnations void every listed replica, and make the holders offer their copies under new
// claims. An absent node cannot rejoin without this map, because a join names the last incarnation.
void EnterGeneration(ClusterMap& map, RecoveryGeneration generation) {
  if (GetRecoveryGeneration(map.epoch) >= generation) return;
  map.epoch = GetGenerationStart<Epoch>(generation);
  SetPhase(map, SpacePhase::kRestarting);
  const Incarnation first_incarnation = GetFirstIncarnation(generation);
  for (auto& [node, entry] : map.nodes) {
    entry.incarnation = std::max(GetSuccessor(entry.incarnation), first_incarnation);
    entry.join_epoch = map.epoch;
  }
}

}  // namespace

void RebootstrapController(ClusterMap& map, RecoveryGeneration generation, NodeId bootstrap_voter) {
  EnterGeneration(map, generation);
  map.controller = {.voters = {bootstrap_voter},
                    .active_voters = {{bootstrap_voter, Incarnation{}}},
                    .generation = generation};
}

// Any node that has not been removed may have led the controller.
bool MayLackStreamChanges(const ClusterMap& map, const StreamEvidence& evidence) {
  return !evidence.has_intact_shard && std::ranges::any_of(map.nodes, [&](const auto& node) {
    return !node.second.was_drained &&
           node.second.space_directory_id != evidence.space_directory_id;
  });
}

Status ApplyRecoveryChange(ClusterMap& map, const FenceShardsRequest& request) {
  if (GetRecoveryGeneration(map.epoch) > request.generation) {
    return MakeError(ErrorCode::kAlreadyExists, "recovery {} has superseded recovery {}",
                     ToInteger(GetRecoveryGeneration(map.epoch)), ToInteger(request.generation));
  }
  EnterGeneration(map, request.generation);
  for (auto& [node, entry] : map.nodes) {
    const bool has_rejoined = entry.join_epoch > GetGenerationStart<Epoch>(request.generation);
    if (has_rejoined || request.running_nodes.contains(node)) continue;
    entry.state = NodeState::kDead;
    entry.was_abandoned = true;
  }
  for (const RaftGroupId shard : request.shards) {
    if (!map.HasRaftGroup(shard) || map.GetPlacement(shard).generation >= request.generation)
      continue;
    RaftGroupPlacement& placement = map.GetPlacement(shard);
    placement.generation = request.generation;
    placement.bootstrap_state = BootstrapState::kFenced;
    placement.has_failed_recovery = placement.keeps_unknown_copies = true;
  }
  return {};
}

Status ApplyRecoveryChange(ClusterMap& map, const AssignBootstrapVotersRequest& request) {
  for (const auto& [shard, bootstrap_voter] : request.bootstrap_voters) {
    if (!map.HasRaftGroup(shard)) continue;
    RaftGroupPlacement& placement = map.GetPlacement(shard);
    if (placement.generation == request.generation &&
        placement.bootstrap_state == BootstrapState::kFenced) {
      placement.bootstrap_state = BootstrapState::kBootstrapping;
      PlaceBootstrapVoters(map, shard, bootstrap_voter);
    }
  }
  return {};
}

Status ApplyRecoveryChange(ClusterMap& map, const DiscardUnknownCopiesRequest& request) {
  for (RaftGroupPlacement& placement : map.shards) {
    if (placement.generation <= request.generation &&
        placement.bootstrap_state == BootstrapState::kBootstrapped) {
      placement.keeps_unknown_copies = false;
    }
  }
  return {};
}

}  // namespace rostrum
