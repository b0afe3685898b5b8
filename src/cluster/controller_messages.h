// Requests to the controller. All are idempotent, and except for BootstrapRequest a node that does
// not lead the controller answers them with kNotLeader.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/cluster_map.h"
#include "protocol/directory_messages.h"
#include "protocol/message.h"
#include "protocol/session_messages.h"

namespace rostrum {

struct MapChangeReply {
  NodeId leader{};
  Epoch epoch{};  // Of a committed map that reflects the request.
  Epoch phase_epoch{};
  std::optional<uint64_t> retry_change_count;  // As in session::ChangeStreamReply.
};

// Gives a voter of the new controller the first map. The first voter bootstraps the group.
struct BootstrapRequest {
  static constexpr MessageType kType{Plane::kConsensus, "controller.Bootstrap"};
  using Reply = EmptyReply;

  ClusterMap map;
};

// Gives `process` the next incarnation of its node, if `previous_incarnation` is still the current
// one, so that a delayed request has no effect. Fails with kAlreadyExists while another process
// runs under the name, and with kInvalidArgument if the node has no failure domain.
struct JoinRequest {
  static constexpr MessageType kType{Plane::kConsensus, "controller.Join"};
  // A recovered controller looks lost until its restarted voters have joined.
  static constexpr bool kIgnoresGroupLoss = true;
  using Reply = MapChangeReply;

  NodeContact contact;
  ProcessId process{};
  Incarnation previous_incarnation{};
  uint64_t directory_memory_bytes = 0;  // See NodeEntry.
  uint64_t space_directory_id = 0;      // See NodeEntry.
  NodeCapacity capacity;
};

struct StreamChangeRequest {
  static constexpr MessageType kType{Plane::kConsensus, "controller.StreamChange"};
  using Reply = MapChangeReply;

  PutId id;
  std::string stream;
  session::StreamChange change;
  uint64_t known_change_count = 0;
  Epoch applied_epoch{};                  // Every shard has applied this map.
  bool exempts_earlier_versions = false;  // For a creation. See StreamEntry.
};

// With kDraining, starts a drain. With kDead, ends it, after the process has stopped.
struct SetNodeStateRequest {
  static constexpr MessageType kType{Plane::kConsensus, "controller.SetNodeState"};
  using Reply = MapChangeReply;

  NodeId node{};
  Incarnation incarnation{};
  NodeState state = NodeState::kDraining;
  // If false, a drain is refused unless it leaves a quarter of the usable capacity.
  bool allows_capacity_loss = false;
};

// Sets NodeEntry::voter_fault, if `incarnation` is live.
struct ReportVoterFaultRequest {
  static constexpr MessageType kType{Plane::kConsensus, "controller.ReportVoterFault"};
  using Reply = MapChangeReply;

  NodeId node{};
  Incarnation incarnation{};
  std::string fault;
};

// Marks a dead node as removed. Fails with kInvalidArgument if it is live.
struct RemoveDeadNodeRequest {
  static constexpr MessageType kType{Plane::kConsensus, "controller.RemoveDeadNode"};
  using Reply = MapChangeReply;

  std::string node_name;
};

// Enters or leaves SpacePhase::kStopping. The phase ends by itself unless the request is repeated
// within each failure_timeout, so a coordinator that fails does not leave the space read-only.
struct SetStoppingRequest {
  static constexpr MessageType kType{Plane::kConsensus, "controller.SetStopping"};
  using Reply = MapChangeReply;

  bool is_stopping = true;
};

struct ControllerStatus {
  NodeId leader{};
  std::vector<NodeId> voters;
  QuorumStatus quorum;
  Epoch epoch{};  // Of the leader's map.
};

struct ControllerStatusRequest {
  static constexpr MessageType kType{Plane::kConsensus, "controller.Status"};
  using Reply = ControllerStatus;
};

}  // namespace rostrum
