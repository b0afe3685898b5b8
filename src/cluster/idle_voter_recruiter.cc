#include "cluster/idle_voter_recruiter.h"

#include <algorithm>
#include <tuple>
#include <vector>

#include "base/log.h"
#include "cluster/condition_messages.h"
#include "cluster/overlay.h"

namespace rostrum {
namespace {

// It finds an idle node with a probability of 96% if one in twenty is idle.
constexpr size_t kCandidateSampleSize = 64;
// These are multiples of failure_timeout. The second applies while no node seems to be idle.
constexpr int kMinRecruitmentTimeouts = 1;
constexpr int kMaxRecruitmentTimeouts = 16;

// A replacement adds load and lowers a group's redundancy for a moment, so it waits for any fault.
std::vector<RaftGroupId> ListRaftGroupsWithoutIdleVoter(const ClusterSnapshot& snapshot,
                                                        const ClusterMap& map) {
  if (snapshot.conditions.empty() || map.phase != SpacePhase::kRunning ||
      !snapshot.suspects.empty() || snapshot.is_overloaded)
    return {};
  std::vector<RaftGroupId> groups = map.ListRaftGroups();
  std::erase_if(groups, [&](RaftGroupId group) {
    const RaftGroupPlacement& placement = map.GetPlacement(group);
    return placement.voters.size() != placement.active_voters.size() ||
           !std::ranges::all_of(placement.voters, [&](NodeId voter) {
             return placement.active_voters.contains(voter) &&
                    snapshot.GetCondition(voter).runs_ranks;
           });
  });
  return groups;
}

bool CanBecomeVoter(const ClusterMap& map, NodeId node) {
  const NodeEntry* entry = map.FindNode(node);
  return entry != nullptr && entry->state == NodeState::kUp && entry->voter_fault.empty() &&
         std::ranges::none_of(map.ListRaftGroups(), [&](RaftGroupId group) {
           const RaftGroupPlacement& placement = map.GetPlacement(group);
           return std::ranges::count(placement.voters, node) +
                      std::ranges::count(placement.stalled_learners, node) >
                  0;
         });
}

Task<std::vector<NodeId>> SampleIdleNodes(Rpc& rpc, const ClusterView& view) {
  const GetConditionRequest request;
  const TimePoint deadline = rpc.loop().MakeDeadline(view.settings().GetSuspicionTimeout());
  const std::vector<NodeId> nodes =
      SampleNodes(view.map(), rpc.local_node(), kCandidateSampleSize, rpc.loop().GenerateRandom());
  std::vector<Task<Result<NodeCondition>>> calls;
  calls.reserve(nodes.size());
  for (const NodeId node : nodes) calls.push_back(rpc.Call(node, request, deadline));
  const std::vector<Result<NodeCondition>> replies = co_await RunAll(rpc.loop(), std::move(calls));
  std::vector<NodeId> idle_nodes;
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (replies[index].ok() && *replies[index] == NodeCondition() &&
        CanBecomeVoter(view.map(), nodes[index]))
      idle_nodes.push_back(nodes[index]);
  }
  co_return idle_nodes;
}

// The voters stay spread over at least as many domains.
void MakePreferredLeader(ClusterMap& map, RaftGroupId group, NodeId node) {
  std::vector<NodeId>& voters = map.GetPlacement(group).voters;
  const auto neighbor = std::find_if(voters.rbegin(), voters.rend(), [&](NodeId voter) {
    return map.nodes.at(voter).domain == map.nodes.at(node).domain;
  });
  voters.erase(neighbor == voters.rend() ? voters.end() - 1 : neighbor.base() - 1);
  voters.insert(voters.begin(), node);
  Log(LogLevel::kInfo, "moving the leadership of {} to node {:?}, which runs no ranks",
      DescribeRaftGroup(group), map.GetNodeName(node));
}

}  // namespace

Task<> RecruitIdleVoters(Rpc& rpc, ClusterView& view, MapWriter& writer) {
  for (int timeout_count = kMinRecruitmentTimeouts;;) {
    while (ListRaftGroupsWithoutIdleVoter(view.snapshot(), writer.map()).empty())
      co_await view.WaitForChange();
    // The ranks of the other nodes may still be starting.
    co_await Sleep(rpc.loop(), timeout_count * view.settings().failure_timeout);
    const std::vector<NodeId> idle_nodes = co_await SampleIdleNodes(rpc, view);
    timeout_count = idle_nodes.empty() ? std::min(2 * timeout_count, kMaxRecruitmentTimeouts)
                                       : kMinRecruitmentTimeouts;
    if (idle_nodes.empty()) continue;
    auto commit = writer.CommitChange([&view, idle_nodes](ClusterMap& map) {
      for (size_t index = 0;
           const RaftGroupId group : ListRaftGroupsWithoutIdleVoter(view.snapshot(), map)) {
        if (index < idle_nodes.size() && CanBecomeVoter(map, idle_nodes[index]))
          MakePreferredLeader(map, group, idle_nodes[index]);
        ++index;
      }
      return Status();
    });
    std::ignore = co_await commit;
  }
}

}  // namespace rostrum
