#include "cluster/map_changes.h"

#include <algorithm>
#include <set>

#include "base/errors.h"
#include "base/units.h"
#include "cluster/voter_placement.h"
#include "protocol/space_directory.h"
#include "protocol/usable_capacity.h"

namespace rostrum {
namespace {

// More hosts than this span several racks, so that a host is unlikely to be the real domain.
constexpr size_t kMaxUnlabelledHostCount = 64;
constexpr uint64_t kNodesPerShard = 128;
constexpr uint64_t kMinDefaultShardCount = 4;
constexpr uint64_t kMaxDefaultShardCount = 32;

const std::string& GetDomainName(const NodeContact& contact, FailureDomain domain) {
  if (domain == FailureDomain::kRack) return contact.rack;
  return domain == FailureDomain::kHost ? contact.host : contact.name;
}

size_t CountDomains(const std::vector<NodeDescription>& nodes, FailureDomain domain) {
  std::set<std::string_view> names;
  for (const NodeDescription& node : nodes) names.insert(GetDomainName(node.contact, domain));
  return names.size() - names.count("");
}

Result<FailureDomain> ChooseFailureDomain(const SpaceSettings& settings,
                                          const std::vector<NodeDescription>& nodes) {
  const size_t required_count = 2 * settings.tolerated_failures + 1;
  const size_t rack_count = CountDomains(nodes, FailureDomain::kRack);
  const size_t host_count = CountDomains(nodes, FailureDomain::kHost);
  const auto unlabelled = std::ranges::find_if(
      nodes, [](const NodeDescription& node) { return node.contact.rack.empty(); });
  if (rack_count > 0 && unlabelled != nodes.end()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "node {:?} has no rack label, but other nodes have one; pass --rack to all "
                     "nodes or to none",
                     unlabelled->contact.name);
  }
  if (!settings.failure_domain && rack_count == 0 && host_count > kMaxUnlabelledHostCount) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        "{} hosts have no rack labels, so one rack could hold every replica; pass --rack, "
        "or create the space with --failure-domain host",
        host_count);
  }
  const FailureDomain domain = settings.failure_domain.value_or(
      rack_count >= required_count ? FailureDomain::kRack : FailureDomain::kHost);
  if (CountDomains(nodes, domain) >= required_count) return domain;
  return MakeError(
      ErrorCode::kInvalidArgument,
      "tolerated_failures {} needs {} failure domains of kind {}, but the space has {} "
      "nodes on {} hosts in {} racks; add some, or create the space with other "
      "--tolerated-failures or --failure-domain values",
      settings.tolerated_failures, required_count,
      settings.failure_domain ? GetFailureDomainName(domain) : "rack or host", nodes.size(),
      host_count, rack_count);
}

// A node with a `voter_fault` cannot take over votes, so its domain counts only if `drained` has no
// working vote to transfer.
Status CheckDrain(const ClusterMap& map, const NodeEntry& drained,
                  const boost::container::flat_set<NodeId>& suspects) {
  std::set<DomainId> domains;
  for (const auto& [node, entry] : map.nodes) {
    if (entry.state != NodeState::kUp || &entry == &drained || suspects.contains(node)) continue;
    if (entry.voter_fault.empty() || !drained.voter_fault.empty()) domains.insert(entry.domain);
  }
  const size_t required_count = 2 * map.tolerated_failures + 1;
  if (domains.size() >= required_count) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "draining node {:?} would leave {} failure domains with a working disk; "
                   "tolerated_failures {} needs {}",
                   drained.contact.name, domains.size(), map.tolerated_failures, required_count);
}

// No domain counts as larger than the (2f + 1)-th, so the drain of one node can make most of the
// others' capacity unusable. With tolerated_failures = 0, only its own is lost.
Status CheckRemainingCapacity(const ClusterMap& map, NodeId drained) {
  const uint64_t limit_bytes = ComputeSpaceLimitBytes(map, std::nullopt);
  const uint64_t remaining_bytes = ComputeSpaceLimitBytes(map, drained);
  if (map.tolerated_failures == 0 || remaining_bytes >= limit_bytes / 4) return {};
  const auto format_usable_size = [&](uint64_t byte_count) {
    return FormatSize(GetStreamLimit(byte_count) / (map.tolerated_failures + 1));
  };
  return MakeError(
      ErrorCode::kInvalidArgument,
      "draining node {:?} would lower the usable capacity from {} to {}, because fewer "
      "than {} failure domains would be large enough for a repair; add a node of its "
      "size first, or pass --allow-capacity-loss",
      map.nodes.at(drained).contact.name, format_usable_size(limit_bytes),
      format_usable_size(remaining_bytes), 2 * map.tolerated_failures + 1);
}

}  // namespace

Result<ClusterMap> CreateInitialMap(const SpaceSettings& settings,
                                    const std::vector<NodeDescription>& nodes, NodeId first_voter,
                                    size_t planned_node_count) {
  const Result<FailureDomain> domain = ChooseFailureDomain(settings, nodes);
  ROSTRUM_RETURN_IF_ERROR(domain);
  ClusterMap map{.epoch = Epoch{1},
                 .tolerated_failures = settings.tolerated_failures,
                 .failure_domain = *domain};
  for (const NodeDescription& node : nodes)
    ROSTRUM_RETURN_IF_ERROR(JoinNode(map, {node.contact,
                                           node.process,
                                           {},
                                           node.directory_memory_bytes,
                                           node.space_directory_id,
                                           node.capacity}));
  map.shards.resize(settings.shard_count.value_or(
      std::clamp(DivideRoundingUp(std::max(nodes.size(), planned_node_count), kNodesPerShard),
                 kMinDefaultShardCount, kMaxDefaultShardCount)));
  map.controller.voters = {first_voter};
  PlaceVoters(map);
  return map;
}

Incarnation GetFirstIncarnation(RecoveryGeneration generation) {
  constexpr int kIncarnationShift = 19;
  return Incarnation{ToInteger(generation) << kIncarnationShift};
}

Status JoinNode(ClusterMap& map, const JoinRequest& request) {
  const NodeContact& contact = request.contact;
  ROSTRUM_RETURN_IF_ERROR(ValidateContact(contact));
  const std::string& domain_name = GetDomainName(contact, map.failure_domain);
  if (domain_name.empty()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "node {:?} needs --rack, because the failure domain of the space is the rack",
                     contact.name);
  }
  const NodeEntry* entry = map.FindNode(contact.GetId());
  if (entry == nullptr && map.nodes.size() >= kMaxNodeCount) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "node {:?} cannot join: the space has used its limit of {} node names",
                     contact.name, kMaxNodeCount);
  }
  for (const auto& [name, stream] : map.streams) {
    if (!request.capacity.has_logs_in_ram) break;
    if (stream.options.durability != Durability::kDisk) continue;
    return MakeError(ErrorCode::kInvalidArgument,
                     "node {:?} cannot join with its --data-dir in RAM, because stream {:?} has "
                     "durability=disk",
                     contact.name, name);
  }
  const Incarnation current = entry == nullptr ? Incarnation{} : entry->incarnation;
  if (request.previous_incarnation != current) return {};
  const Incarnation incarnation =
      std::max(GetSuccessor(current), GetFirstIncarnation(GetRecoveryGeneration(map.epoch)));
  map.nodes[contact.GetId()] = {.contact = contact,
                                .domain = DomainId{HashText(domain_name)},
                                .incarnation = incarnation,
                                .process = request.process,
                                .join_epoch = map.epoch,
                                .directory_memory_bytes = request.directory_memory_bytes,
                                .space_directory_id = request.space_directory_id,
                                .capacity = request.capacity};
  return {};
}

Status MakeDuplicateNameError(const NodeContact& running_process) {
  return MakeError(ErrorCode::kAlreadyExists,
                   "node {:?} is already running, as process {} on host {:?}", running_process.name,
                   running_process.pid, running_process.host);
}

Status SetNodeState(ClusterMap& map, const SetNodeStateRequest& request,
                    const boost::container::flat_set<NodeId>& suspects) {
  if (!map.IsLive(request.node, request.incarnation)) return {};
  NodeEntry& entry = map.nodes.at(request.node);
  // A refusal would not end a drain that has begun.
  if (request.state == NodeState::kDraining && entry.state != NodeState::kDraining) {
    ROSTRUM_RETURN_IF_ERROR(CheckDrain(map, entry, suspects));
    if (!request.allows_capacity_loss)
      ROSTRUM_RETURN_IF_ERROR(CheckRemainingCapacity(map, request.node));
  }
  entry.was_drained = entry.state == NodeState::kDraining && request.state == NodeState::kDead;
  entry.state = request.state;
  return {};
}

Status RemoveDeadNode(ClusterMap& map, const std::string& node_name) {
  const auto entry = map.nodes.find(MakeNodeId(node_name));
  if (entry == map.nodes.end())
    return MakeError(ErrorCode::kNotFound, "the space has no node {:?}", node_name);
  if (entry->second.state != NodeState::kDead) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "node {:?} is not dead; `rostrum drain` removes a running node", node_name);
  }
  // Unlike a drained process, one that was only cut off must rejoin and offer its copies (I9).
  if (!std::exchange(entry->second.was_drained, true)) entry->second.process = {};
  return {};
}

void SetPhase(ClusterMap& map, SpacePhase phase) {
  if (phase == SpacePhase::kRunning) {
    map.interrupted_restart_epoch = {};
  } else if (map.phase == SpacePhase::kRestarting && phase == SpacePhase::kStopping &&
             map.interrupted_restart_epoch == Epoch{}) {
    map.interrupted_restart_epoch = map.phase_epoch;
  }
  if (std::exchange(map.phase, phase) != phase) map.phase_epoch = map.epoch;
}

}  // namespace rostrum
