// The requests by which the coordinator of `rostrum recover` bootstraps lost groups again. All are
// idempotent. docs/recovery.md describes the protocol.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "cluster/controller_messages.h"
#include "raft/types.h"

namespace rostrum {

struct NodeInspection {
  Epoch epoch{};  // Of the map that the node's members follow.
  bool has_joined = false;
  bool has_storage_fault = false;
  std::map<RaftGroupId, raft::MemberSummary> members;
};

// Any running process answers it, also one that has no map.
struct InspectNodeRequest {
  static constexpr MessageType kType{Plane::kConsensus, "recovery.InspectNode"};
  using Reply = NodeInspection;
};

// The streams of the cluster map at `epoch`.
struct StreamTable {
  Epoch epoch{};
  decltype(ClusterMap::streams) streams;
  Epoch forgotten_deletion_epoch{};
  bool is_outdated = false;  // It was read from a space directory that has refused a later table.
};

// Returns the newest table in the recipient's shard logs, if it is after `known_epoch`. Fails
// with kUnavailable while a snapshot is being restored.
struct FetchStreamTableRequest {
  static constexpr MessageType kType{Plane::kConsensus, "recovery.FetchStreamTable"};
  using Reply = std::optional<StreamTable>;

  Epoch known_epoch{};
};

// Returns once the recipient has saved a table of at least `epoch` in the space directory. It also
// returns if that directory fails, or hangs for the failure timeout.
struct AwaitStreamTableRequest {
  static constexpr MessageType kType{Plane::kControl, "recovery.AwaitStreamTable"};
  using Reply = EmptyReply;

  Epoch epoch{};
};

struct SavedStreamTable {
  StreamTable table;
  uint64_t space_directory_id = 0;  // See NodeEntry.
};

// What shows that the streams which a recovery has found include every confirmed change.
struct StreamEvidence {
  bool has_intact_shard = true;
  // Set if this space directory has the streams. That suffices if every node shares it.
  std::optional<uint64_t> space_directory_id;
};

// Returns the table that a leader of the controller last saved in the space directory.
struct LoadStreamTableRequest {
  static constexpr MessageType kType{Plane::kControl, "recovery.LoadStreamTable"};
  using Reply = SavedStreamTable;
};

// Makes the recipient the only voter of the controller in `generation`.
struct RebootstrapControllerRequest {
  static constexpr MessageType kType{Plane::kConsensus, "recovery.RefoundController"};
  using Reply = EmptyReply;

  RecoveryGeneration generation{};
  ClusterMap map;            // The newest that a running node has. It counts if the log's is older.
  StreamTable stream_table;  // The newest that a shard has. It counts if both maps are older.
  StreamEvidence stream_evidence;
};

// The remaining requests go to the controller's leader.

// Declares every other node dead, and moves `shards` to BootstrapState::kFenced in `generation`.
struct FenceShardsRequest {
  static constexpr MessageType kType{Plane::kConsensus, "recovery.FenceShards"};
  static constexpr bool kIgnoresGroupLoss = true;
  using Reply = MapChangeReply;

  RecoveryGeneration generation{};
  std::set<NodeId> running_nodes;
  std::vector<RaftGroupId> shards;
};

// Moves the shards that are fenced in `generation` to BootstrapState::kBootstrapping.
struct AssignBootstrapVotersRequest {
  static constexpr MessageType kType{Plane::kConsensus, "recovery.AssignFounders"};
  using Reply = MapChangeReply;

  RecoveryGeneration generation{};
  std::map<RaftGroupId, NodeId> bootstrap_voters;
};

// Clears RaftGroupPlacement::keeps_unknown_copies of the shards bootstrapped in or before
// `generation`.
struct DiscardUnknownCopiesRequest {
  static constexpr MessageType kType{Plane::kConsensus, "recovery.DiscardUnknownCopies"};
  using Reply = MapChangeReply;

  RecoveryGeneration generation{};
};

}  // namespace rostrum
