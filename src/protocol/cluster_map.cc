#include "protocol/cluster_map.h"

#include <fmt/core.h>

#include <set>

#include "protocol/names.h"

namespace rostrum {

const NodeEntry* ClusterMap::FindNode(NodeId node) const {
  const auto entry = nodes.find(node);
  return entry == nodes.end() ? nullptr : &entry->second;
}

std::string ClusterMap::GetNodeName(NodeId node) const {
  const NodeEntry* entry = FindNode(node);
  return entry == nullptr ? fmt::format("{:#x}", ToInteger(node)) : entry->contact.name;
}

bool ClusterMap::IsLive(NodeId node, Incarnation incarnation) const {
  const NodeEntry* entry = FindNode(node);
  return entry != nullptr && entry->incarnation == incarnation && entry->state != NodeState::kDead;
}

bool ClusterMap::IsDead(NodeId node) const {
  const NodeEntry* entry = FindNode(node);
  return entry == nullptr || entry->state == NodeState::kDead;
}

std::vector<NodeId> ClusterMap::ListLiveNodes() const {
  std::vector<NodeId> live_nodes;
  for (const auto& [node, entry] : nodes) {
    if (entry.state != NodeState::kDead) live_nodes.push_back(node);
  }
  return live_nodes;
}

RaftGroupId ClusterMap::GetShard(std::string_view name) const {
  return static_cast<RaftGroupId>(HashText(name) % shards.size());
}

std::vector<RaftGroupId> ClusterMap::ListRaftGroups() const {
  std::vector<RaftGroupId> groups = {kControllerGroup};
  for (uint32_t index = 0; index < shards.size(); ++index) groups.push_back(RaftGroupId{index});
  return groups;
}

RaftGroupPlacement& ClusterMap::GetPlacement(RaftGroupId group) {
  return group == kControllerGroup ? controller : shards.at(ToInteger(group));
}

const RaftGroupPlacement& ClusterMap::GetPlacement(RaftGroupId group) const {
  return group == kControllerGroup ? controller : shards.at(ToInteger(group));
}

bool ClusterMap::HasLostQuorum(RaftGroupId group,
                               const std::function<bool(NodeId, Incarnation)>& has_failed) const {
  const auto& voters = GetPlacement(group).active_voters;
  size_t failed_count = 0;
  std::set<DomainId> domains;
  std::set<DomainId> working_domains;
  for (const auto& [node, incarnation] : voters) {
    const NodeEntry* entry = FindNode(node);
    if (entry != nullptr) domains.insert(entry->domain);
    if (entry == nullptr || has_failed(node, incarnation)) {
      ++failed_count;
    } else {
      working_domains.insert(entry->domain);
    }
  }
  const bool lacks_domains =
      working_domains.size() <= tolerated_failures && domains.size() > tolerated_failures;
  return failed_count > 0 && (2 * failed_count >= voters.size() || lacks_domains);
}

const StreamEntry& ClusterMap::GetStream(std::string_view name) const {
  static const StreamEntry kUndeclaredStream;
  const auto entry = streams.find(GetStreamName(name));
  return entry == streams.end() ? kUndeclaredStream : entry->second;
}

Epoch ClusterMap::GetDeletionEpochBound(std::string_view name) const {
  const auto entry = streams.find(GetStreamName(name));
  if (entry == streams.end()) return forgotten_deletion_epoch;
  return std::max(entry->second.deletion_epoch, entry->second.forgotten_deletion_epoch);
}

bool ClusterMap::MayBeDeletedAfter(std::string_view name, Epoch reference_epoch) const {
  return GetDeletionEpochBound(name) > reference_epoch;
}

Protection ClusterMap::GetProtection(std::string_view name) const {
  const StreamOptions& options = GetStream(name).options;
  return {options.tolerated_failures.value_or(tolerated_failures) + 1, options.durability};
}

std::string DescribeRaftGroup(RaftGroupId group) {
  return group == kControllerGroup ? "the controller"
                                   : "directory shard " + std::to_string(ToInteger(group));
}

}  // namespace rostrum
