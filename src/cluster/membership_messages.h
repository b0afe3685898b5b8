// Messages to the control plane of a node.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "cluster/gossip_state.h"
#include "protocol/map_delta.h"
#include "protocol/message.h"

namespace rostrum {

// Sent to each overlay neighbor three times per suspicion timeout.
struct HeartbeatNotice {
  static constexpr MessageType kType{Plane::kControl, "Heartbeat"};

  NodeId sender{};
  Incarnation incarnation{};
  Epoch epoch{};
  uint64_t gossip_digest = 0;
  bool is_receiving = false;  // The receiver's heartbeats reach the sender.
  bool is_reply = false;      // Answers a node that the sender does not consider a neighbor.
  Duration send_time{};       // On the sender's monotonic clock.
  // The `send_time` of the receiver's latest heartbeat, plus the time since the sender received it.
  std::optional<Duration> echo_time;
};

// Floods what the sender has just learned.
struct GossipNotice {
  static constexpr MessageType kType{Plane::kControl, "Gossip"};

  NodeId sender{};
  Epoch epoch{};
  std::vector<MapDelta> deltas;
  GossipRecords records;
};

struct SyncReply {
  Epoch epoch{};
  GossipRecords records;
};

// Anti-entropy: exchanges all records. The side with the lower epoch then fetches the map.
struct SyncRequest {
  static constexpr MessageType kType{Plane::kControl, "Sync"};
  using Reply = SyncReply;

  NodeId sender{};
  Endpoint endpoint;
  Epoch epoch{};
  GossipRecords records;
};

struct FetchMapReply {
  std::vector<MapDelta> deltas;
  std::optional<ClusterMap> map;  // Set if the node has no deltas that start at `base_epoch`.
};

struct FetchMapRequest {
  static constexpr MessageType kType{Plane::kControl, "FetchMap"};
  using Reply = FetchMapReply;

  Epoch base_epoch{};
};

// A committed map, from the controller's leader to its own node.
struct PublishMapNotice {
  static constexpr MessageType kType{Plane::kControl, "PublishMap"};

  ClusterMap map;
};

// Returns the process that answers for the node.
struct ProbeRequest {
  static constexpr MessageType kType{Plane::kControl, "Probe"};
  using Reply = ProcessId;
};

// A running process, which need not have joined.
struct NodeDescription {
  NodeContact contact;
  ProcessId process{};
  bool is_initialized = false;          // It has a cluster map or a consensus log.
  uint64_t directory_memory_bytes = 0;  // See NodeEntry.
  uint64_t space_directory_id = 0;      // See NodeEntry.
  NodeCapacity capacity;
  bool has_stale_logs = false;  // It has started with such logs, and has no cluster map yet.
};

struct DescribeReply {
  NodeDescription node;
  std::vector<Endpoint> unmapped_endpoints;  // Of processes that the node's map does not list.
};

struct DescribeRequest {
  static constexpr MessageType kType{Plane::kControl, "Describe"};
  using Reply = DescribeReply;

  NodeId sender{};
  Endpoint endpoint;
};

// Returns every running process that the node can find, itself included.
struct DiscoverNodesRequest {
  static constexpr MessageType kType{Plane::kControl, "DiscoverNodes"};
  using Reply = std::vector<NodeDescription>;
};

// Returns once the node has a cluster map, after forming the controller if the space is new.
struct InitializeRequest {
  static constexpr MessageType kType{Plane::kControl, "Initialize"};
  using Reply = EmptyReply;

  uint32_t expected_node_count = 0;
  Duration timeout{};
  uint32_t planned_node_count = 0;  // See session::InitRequest.
};

// Commits the process to one attempt at initialization, or releases it. Fails with kAlreadyExists
// if the process is initialized or another attempt has reserved it.
struct ReserveNodeRequest {
  static constexpr MessageType kType{Plane::kControl, "ReserveNode"};
  using Reply = EmptyReply;

  uint64_t attempt = 0;
  bool is_release = false;
};

}  // namespace rostrum
