// The state that the controller replicates and that every node and shard follows.
#pragma once

#include <boost/container/flat_map.hpp>
#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "protocol/contact.h"
#include "protocol/node_capacity.h"
#include "protocol/recovery_generation.h"
#include "protocol/space_settings.h"
#include "rostrum/types.h"

namespace rostrum {

// Dead nodes count, because a name must never repeat an incarnation.
inline constexpr size_t kMaxNodeCount = 32768;

enum class NodeState : uint8_t {
  kUp,
  kDraining,  // Its replicas count and can be read, but it takes no new ones.
  kDead,      // Final for this incarnation.
};

// Random, and new in every node process.
enum class ProcessId : uint64_t {};

struct NodeEntry {
  NodeContact contact;
  DomainId domain{};
  Incarnation incarnation{};
  NodeState state = NodeState::kUp;
  ProcessId process{};       // The process that joined as `incarnation`.
  bool was_drained = false;  // It is dead, and `drain` or `node-remove` has removed it.
  Epoch join_epoch{};
  std::string voter_fault;  // The node's report of why it cannot vote. Empty while its disk works.
  bool was_abandoned = false;  // It is dead because `rostrum recover` did not find it running.
  uint64_t directory_memory_bytes = 0;  // For all the shards that it votes in. 0 is no limit.
  Epoch death_epoch{};                  // 0 unless it was declared dead for its silence.
  uint64_t space_directory_id = 0;      // SpaceDirectory::GetDirectoryId on the node's host.
  bool has_flushed = false;             // Unused. Release 0.3 stored it.
  NodeCapacity capacity;

  bool operator==(const NodeEntry&) const = default;

  // True if the operator has given up the node's replicas.
  bool IsRemoved() const { return was_drained || was_abandoned; }
};

// The steps by which `rostrum recover` bootstraps a shard again.
enum class BootstrapState : uint8_t {
  kBootstrapped,
  kFenced,         // The old voters stop, and the surviving logs are compared.
  kBootstrapping,  // The first voter bootstraps the group from its log.
};

// The nodes that should vote in a consensus group. The group's leader converges on them.
struct RaftGroupPlacement {
  std::vector<NodeId> voters;  // The first is the preferred leader.
  // The voters that the group last reported. They lag during a replacement.
  boost::container::flat_map<NodeId, Incarnation> active_voters;
  // Most active voters have restarted or died, and the remaining logs have not recovered the group.
  bool has_failed_recovery = false;
  // Nodes that recently made no progress in catching up. They are the last choice as voters.
  std::vector<NodeId> stalled_learners;
  RecoveryGeneration generation{};  // Of the group's latest bootstrap.
  BootstrapState bootstrap_state = BootstrapState::kBootstrapped;
  // Holders keep the copies that the recovered shard does not know, until the operator discards
  // them.
  bool keeps_unknown_copies = false;

  bool operator==(const RaftGroupPlacement&) const = default;
};

// Outside kRunning, absent nodes are expected back: no node is declared dead, no voter is replaced,
// and shards neither repair a version nor report it as lost.
enum class SpacePhase : uint8_t {
  kRunning,
  kStopping,    // `rostrum down` is flushing the replicas. Shards refuse commits and moves.
  kRestarting,  // After a cold start, until every node has rejoined or a grace period has passed.
};

enum class StreamState : uint8_t {
  kOpen,
  kClosed,   // Refuses puts. Its subscriptions end after the last version.
  kDeleted,  // Behaves as an undeclared stream.
};

struct StreamEntry {
  StreamOptions options;
  StreamState state = StreamState::kOpen;
  // The epoch of the latest deletion. A shard forgets the stream's names when this increases.
  Epoch deletion_epoch{};
  // Set by the first update. A restarted stage repeats the creation with these options.
  std::optional<StreamOptions> initial_options;
  Epoch forgotten_deletion_epoch{};  // That of the map when this entry was added.
  // A closure has added the entry, and no creation or update has set `options` yet.
  bool is_implicit = false;
  // A shard did not answer the creation's count of the versions that it would retire. Until an
  // update with `force` sets a condition, each shard exempts those that it had before. See
  // Retention::ExemptVersions.
  bool exempts_earlier_versions = false;
  Epoch closure_epoch{};  // Of the latest closure or reopening. 0 if an earlier build made it.
  // The tolerated_failures of the space from which the stream was copied, if that was lower. A
  // creation there stored this value as unset, and a restarted stage repeats that creation.
  std::optional<uint32_t> source_tolerated_failures;

  bool operator==(const StreamEntry&) const = default;
};

// What a version needs in order to count as protected.
struct Protection {
  uint32_t replica_count = 0;  // In distinct failure domains.
  Durability durability = Durability::kMemory;
};

struct ClusterMap {
  Epoch epoch{};          // 0 until `rostrum init` has formed the controller.
  bool is_ready = false;  // True once every group has reached its initial placement.
  uint32_t tolerated_failures = 0;
  FailureDomain failure_domain = FailureDomain::kHost;
  boost::container::flat_map<NodeId, NodeEntry> nodes;
  RaftGroupPlacement controller;
  std::vector<RaftGroupPlacement> shards;  // Indexed by RaftGroupId. The count never changes.
  std::map<std::string, StreamEntry, std::less<>> streams;
  SpacePhase phase = SpacePhase::kRunning;
  Epoch phase_epoch{};               // The epoch at which `phase` last changed; 0 if it never has.
  uint32_t feature_level = 1;        // Of the latest release that has led the controller.
  Epoch forgotten_deletion_epoch{};  // Of the latest deletion whose entry has left `streams`.
  // The `phase_epoch` of a cold start that a shutdown has interrupted. 0 in kRunning.
  Epoch interrupted_restart_epoch{};
  bool follows_clean_stop = false;  // Unused. Release 0.3 stored it.

  bool operator==(const ClusterMap&) const = default;

  // Returns null for an unknown node.
  const NodeEntry* FindNode(NodeId node) const;
  // Returns the id in hexadecimal for an unknown node.
  std::string GetNodeName(NodeId node) const;
  bool IsLive(NodeId node, Incarnation incarnation) const;
  // True if `node` is dead or unknown.
  bool IsDead(NodeId node) const;
  // Returns the nodes that are not dead, in id order.
  std::vector<NodeId> ListLiveNodes() const;

  // Requires at least one shard.
  RaftGroupId GetShard(std::string_view name) const;
  // True if a name that matches `pattern` can belong to `shard`.
  bool CanMatch(std::string_view pattern, RaftGroupId shard) const {
    return pattern.ends_with('*') || GetShard(pattern) == shard;
  }
  // Returns the controller, then the shards.
  std::vector<RaftGroupId> ListRaftGroups() const;
  bool HasRaftGroup(RaftGroupId group) const {
    return group == kControllerGroup || ToInteger(group) < shards.size();
  }
  const RaftGroupPlacement& GetPlacement(RaftGroupId group) const;
  RaftGroupPlacement& GetPlacement(RaftGroupId group);
  // True if the active voters for which `has_failed(node, incarnation)` is false are no quorum.
  bool HasLostQuorum(RaftGroupId group,
                     const std::function<bool(NodeId, Incarnation)>& has_failed) const;

  // `name` is an object name, a pattern or a stream. An undeclared stream has the default entry.
  const StreamEntry& GetStream(std::string_view name) const;
  // The stream of `name` has not been deleted after the returned epoch.
  Epoch GetDeletionEpochBound(std::string_view name) const;
  // False if a version number of `name` that was read at `reference_epoch` still means that
  // version.
  bool MayBeDeletedAfter(std::string_view name, Epoch reference_epoch) const;
  Protection GetProtection(std::string_view name) const;
};

// Returns "the controller" or "directory shard 3", for messages.
std::string DescribeRaftGroup(RaftGroupId group);

}  // namespace rostrum
