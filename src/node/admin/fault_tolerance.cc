#include "node/admin/fault_tolerance.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <functional>
#include <map>
#include <set>

#include "base/bytes.h"
#include "base/errors.h"

namespace rostrum {
namespace {

bool IsStalled(const RaftGroupSummary& summary, NodeId node) {
  return std::ranges::count(summary.quorum.stalled_nodes, node) > 0;
}

// Returns the live nodes that do not answer, or whose disk for the logs does not work.
std::set<NodeId> FindImpairedNodes(const SpaceStatus& status) {
  std::set<NodeId> nodes;
  for (const NodeStatus& node : status.nodes) {
    const bool is_healthy =
        node.is_ready && !node.is_suspect && node.entry.voter_fault.empty() &&
        (node.usage.disk_error.empty() || node.entry.capacity.HasSharedFilesystem());
    if (!is_healthy && node.entry.state != NodeState::kDead) {
      nodes.insert(node.entry.contact.GetId());
    }
  }
  return nodes;
}

// Returns how many domains, at most the tolerated number, can fail and leave a quorum among
// `working_voters`.
uint32_t CountSurvivableFailures(const ClusterMap& map,
                                 const std::vector<std::string>& working_voters,
                                 uint32_t voter_count) {
  std::map<DomainId, size_t> counts_by_domain;
  for (const std::string& name : working_voters) {
    ++counts_by_domain[map.nodes.at(MakeNodeId(name)).domain];
  }
  std::multiset<size_t, std::greater<>> counts;
  for (const auto& [domain, count] : counts_by_domain) counts.insert(count);
  size_t remaining_count = working_voters.size();
  uint32_t failure_count = 0;
  for (; failure_count < map.tolerated_failures && !counts.empty(); ++failure_count) {
    remaining_count -= counts.extract(counts.begin()).value();
    if (2 * remaining_count <= voter_count || counts.size() <= map.tolerated_failures) break;
  }
  return failure_count;
}

// The shards still count the replicas on a node that is silent but not yet dead, and those on a
// failed disk until their node has reported them.
uint32_t CountFailuresThatVersionsSurvive(const SpaceStatus& status) {
  for (const auto& [name, stream] : status.streams) {
    if (stream.under_protected_count > 0) return 0;
  }
  for (const auto& [name, recipe] : status.recipes) {
    for (const auto& [stream_name, stream] : recipe.streams) {
      if (stream.LacksWorkers()) return 0;
    }
  }
  std::set<DomainId> silent_domains;
  for (const NodeStatus& node : status.nodes) {
    if (node.entry.state != NodeState::kDead &&
        (node.is_suspect || !node.is_ready || HasUnreportedLoss(node))) {
      silent_domains.insert(node.entry.domain);
    }
  }
  return status.tolerated_failures -
         std::min<size_t>(status.tolerated_failures, silent_domains.size());
}

// A draining node can vote but takes no new replica, and a put needs f + 1 domains that do. Without
// a drain, the domains of the working voters already imply this limit.
void AssessDrains(SpaceStatus& status, const ClusterMap& map,
                  const std::set<NodeId>& impaired_nodes) {
  std::set<DomainId> domains;
  std::vector<std::string> draining_names;
  for (const auto& [node, entry] : map.nodes) {
    if (entry.state == NodeState::kDraining) draining_names.push_back(entry.contact.name);
    if (entry.state == NodeState::kUp && !impaired_nodes.contains(node))
      domains.insert(entry.domain);
  }
  const size_t failure_count = SubtractSaturating(domains.size(), map.tolerated_failures + 1);
  if (draining_names.empty() || failure_count >= map.tolerated_failures) return;
  status.survivable_failures = std::min<size_t>(status.survivable_failures, failure_count);
  status.problems.push_back(fmt::format(
      "the drain of {} leaves {} failure domains with a working node that takes new replicas; "
      "tolerated_failures {} needs {}: restore or add a node, or restart a draining node to cancel "
      "its drain",
      draining_names, domains.size(), map.tolerated_failures, 2 * map.tolerated_failures + 1));
}

void AddVoterProblems(SpaceStatus& status, const ClusterView& view, RaftGroupId group) {
  const RaftGroupSummary& summary = GetRaftGroupSummary(status, group);
  for (const NodeId node : summary.quorum.stalled_nodes) {
    if (!view.IsResponsive(node) || !view.map().nodes.at(node).voter_fault.empty()) continue;
    status.problems.push_back(fmt::format(
        "node {:?} does not store the log of {}; check its disk, and its link to the leader {:?}",
        view.map().GetNodeName(node), DescribeRaftGroup(group), summary.leader));
  }
  for (const NodeId node : view.map().GetPlacement(group).stalled_learners) {
    if (!view.IsResponsive(node) || IsStalled(summary, node)) continue;
    status.problems.push_back(fmt::format(
        "node {:?} did not catch up as a voter of {}, and is replaced; check its disk and links",
        view.map().GetNodeName(node), DescribeRaftGroup(group)));
  }
  if (const Status promotion = CheckVotersPromoted(view, group, summary); !promotion.ok()) {
    status.problems.push_back(promotion.message());
  }
}

}  // namespace

bool HasUnreportedLoss(const NodeStatus& node) {
  return !node.usage.disk_error.empty() && node.usage.has_unreported_copies;
}

const RaftGroupSummary& GetRaftGroupSummary(const SpaceStatus& status, RaftGroupId group) {
  return group == kControllerGroup ? status.controller : status.shards.at(ToInteger(group));
}

Status CheckVotersPromoted(const ClusterView& view, RaftGroupId group,
                           const RaftGroupSummary& summary) {
  const ClusterMap& map = view.map();
  for (const NodeId voter : map.GetPlacement(group).voters) {
    const std::string name = map.GetNodeName(voter);
    if (view.IsResponsive(voter) && std::ranges::count(summary.voters, name) == 0) {
      return MakeError(ErrorCode::kUnavailable, "node {:?} is not a voter of {} yet", name,
                       DescribeRaftGroup(group));
    }
  }
  return {};
}

void AssessFaultTolerance(SpaceStatus& status, const ClusterView& view) {
  const ClusterMap& map = view.map();
  for (const NodeStatus& node : status.nodes) {
    if (node.entry.state == NodeState::kDead || node.entry.voter_fault.empty()) continue;
    status.problems.push_back(
        fmt::format("node {:?} on host {:?} cannot vote until its disk works: {:?}",
                    node.entry.contact.name, node.entry.contact.host, node.entry.voter_fault));
  }
  status.survivable_failures = CountFailuresThatVersionsSurvive(status);
  const std::set<NodeId> impaired_nodes = FindImpairedNodes(status);
  AssessDrains(status, map, impaired_nodes);
  std::vector<std::string> weak_groups;
  for (const RaftGroupId group : map.ListRaftGroups()) {
    const RaftGroupSummary& summary = GetRaftGroupSummary(status, group);
    if (summary.leader.empty()) {
      status.survivable_failures = 0;
      continue;
    }
    AddVoterProblems(status, view, group);
    std::vector<std::string> working_voters = summary.voters;
    std::erase_if(working_voters, [&](const std::string& name) {
      const NodeId node = MakeNodeId(name);
      return map.IsDead(node) || impaired_nodes.contains(node) || IsStalled(summary, node);
    });
    const uint32_t failure_count =
        CountSurvivableFailures(map, working_voters, summary.quorum.voter_count);
    status.survivable_failures = std::min(status.survivable_failures, failure_count);
    if (failure_count == map.tolerated_failures) continue;
    weak_groups.push_back(fmt::format("{} has {} voters, of which {} work",
                                      DescribeRaftGroup(group), summary.quorum.voter_count,
                                      working_voters));
  }
  if (weak_groups.empty()) return;
  status.problems.push_back(fmt::format(
      "the failure of {} more {} can stop {} of {} consensus groups ({}); they need nodes with "
      "working disks in {} domains",
      map.tolerated_failures, map.tolerated_failures == 1 ? "domain" : "domains",
      weak_groups.size(), map.shards.size() + 1, weak_groups.front(),
      2 * map.tolerated_failures + 1));
}

}  // namespace rostrum
