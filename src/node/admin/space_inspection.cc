#include "node/admin/space_inspection.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "cluster/broadcaster.h"
#include "cluster/membership_messages.h"
#include "raft/quorum.h"

namespace rostrum {
namespace {

raft::LogPosition GetLastPosition(const NodeInspection& state, RaftGroupId group) {
  const auto member = state.members.find(group);
  return member == state.members.end() ? raft::LogPosition{} : member->second.last;
}

bool IsVoterOfFencedShard(const ClusterMap& map, NodeId node) {
  return std::ranges::any_of(map.shards, [node](const RaftGroupPlacement& shard) {
    return shard.bootstrap_state == BootstrapState::kFenced &&
           (shard.active_voters.contains(node) || std::ranges::count(shard.voters, node) > 0);
  });
}

}  // namespace

Task<Result<SpaceInspection>> SpaceInspection::Collect(AdminContext context) {
  const DiscoverNodesRequest discovery;
  const auto nodes = co_await context.rpc.Call(context.rpc.local_node(), discovery, kNoDeadline);
  ROSTRUM_CO_RETURN_IF_ERROR(nodes);
  std::vector<BroadcastTarget> targets;
  for (const NodeDescription& node : *nodes) {
    targets.push_back({node.contact.GetId(), node.contact.endpoint, Encode(InspectNodeRequest())});
  }
  const BroadcastOptions options{context.view.settings().failure_timeout};
  auto replies = co_await Broadcast<InspectNodeRequest>(context.rpc, std::move(targets), options);
  SpaceInspection inspection;
  for (size_t index = 0; index < replies.size(); ++index) {
    const NodeContact& contact = (*nodes)[index].contact;
    if (!replies[index].ok()) {
      co_return MakeError(ErrorCode::kUnavailable, "node {:?} did not describe its logs: {}",
                          contact.name, replies[index].status().message());
    }
    inspection.processes_[contact.GetId()] = {contact.name, std::move(*replies[index])};
  }
  co_return inspection;
}

std::set<NodeId> SpaceInspection::ListNodes() const {
  std::set<NodeId> nodes;
  for (const auto& [node, process] : processes_) nodes.insert(node);
  return nodes;
}

std::set<RaftGroupId> SpaceInspection::ListRaftGroups(const ClusterMap& map) const {
  std::set<RaftGroupId> groups;
  for (const RaftGroupId group : map.ListRaftGroups()) groups.insert(group);
  for (const auto& [node, process] : processes_) {
    for (const auto& [group, member] : process.state.members) groups.insert(group);
  }
  return groups;
}

std::optional<LostRaftGroup> SpaceInspection::AssessRaftGroup(RaftGroupId group,
                                                              const ClusterView& view) const {
  std::vector<raft::MemberSummary> members;
  for (const auto& [node, process] : processes_) {
    if (process.state.has_storage_fault) continue;
    // A node whose disk was wiped creates its member when a candidate asks for its vote.
    const auto member = process.state.members.find(group);
    members.push_back(member == process.state.members.end() ? raft::MemberSummary{{node}}
                                                            : member->second);
  }
  if (raft::CanElectLeader(members, view.settings().tolerated_failures)) return std::nullopt;

  const Process& bootstrap_voter = processes_.at(ChooseBootstrapVoter(group));
  std::set<NodeId> voters;
  if (const auto member = bootstrap_voter.state.members.find(group);
      member != bootstrap_voter.state.members.end()) {
    const raft::Configuration& configuration = member->second.configuration;
    for (const raft::MemberId& voter : configuration.voters) voters.insert(voter.node);
    for (const raft::MemberId& voter : configuration.previous_voters) voters.insert(voter.node);
  }
  if (view.map().HasRaftGroup(group)) {
    for (const auto& voter : view.map().GetPlacement(group).active_voters)
      voters.insert(voter.first);
  }
  std::erase_if(voters, [this](NodeId voter) {
    return processes_.contains(voter) && !processes_.at(voter).state.has_storage_fault;
  });
  return LostRaftGroup{group,
                       {voters.begin(), voters.end()},
                       bootstrap_voter.name,
                       ToInteger(GetLastPosition(bootstrap_voter.state, group).index)};
}

NodeId SpaceInspection::ChooseBootstrapVoter(RaftGroupId group) const {
  const auto get_rank = [group](const auto& entry) {
    const NodeInspection& state = entry.second.state;
    return std::pair(!state.has_storage_fault, GetLastPosition(state, group));
  };
  return std::ranges::max_element(processes_, {}, get_rank)->first;
}

NodeId SpaceInspection::FindNodeWithNewestMap() const {
  const auto get_epoch = [](const auto& entry) { return entry.second.state.epoch; };
  return std::ranges::max_element(processes_, {}, get_epoch)->first;
}

RecoveryGeneration SpaceInspection::GetLastGeneration() const {
  RecoveryGeneration generation{};
  for (const auto& [node, process] : processes_) {
    generation = std::max(generation, GetRecoveryGeneration(process.state.epoch));
    for (const auto& [group, member] : process.state.members) {
      generation = std::max(generation, GetRecoveryGeneration(member.term));
    }
  }
  return generation;
}

Status SpaceInspection::CheckAdoption(const ClusterMap& map, Epoch epoch) const {
  std::set<NodeId> nodes = ListNodes();
  for (const NodeId node : map.ListLiveNodes()) nodes.insert(node);
  for (const NodeId node : nodes) {
    const auto process = processes_.find(node);
    // A node that joins after `epoch` has the map, even if this node cannot reach it.
    if (process == processes_.end() && map.nodes.at(node).join_epoch > epoch &&
        !IsVoterOfFencedShard(map, node))
      continue;
    if (process == processes_.end() || process->second.state.epoch < epoch ||
        !process->second.state.has_joined) {
      return MakeError(ErrorCode::kUnavailable, "node {:?} has not joined the recovered space",
                       map.GetNodeName(node));
    }
  }
  return {};
}

}  // namespace rostrum
