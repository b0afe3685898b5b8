// Session messages with which the command line manages a space through any of its nodes.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "protocol/cluster_map.h"
#include "protocol/directory_messages.h"
#include "protocol/duration_histogram.h"
#include "protocol/message.h"
#include "protocol/node_condition.h"
#include "protocol/shutdown_messages.h"
#include "protocol/slow_path.h"

namespace rostrum {

// A node's replicas, including those that its versions with lineage lack, and the limits of puts.
struct CapacityUsage {
  uint64_t used_bytes = 0;
  uint64_t limit_bytes = 0;
  uint64_t durable_limit_bytes = 0;
  uint64_t used_copy_count = 0;
  uint64_t limit_copy_count = 0;
};

struct NodeUsage {
  uint64_t ram_capacity_bytes = 0;
  uint64_t ram_used_bytes = 0;
  uint64_t disk_capacity_bytes = 0;
  uint64_t disk_used_bytes = 0;
  // Object bytes since the process started.
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
  uint64_t hedged_bytes = 0;  // Sent to further targets of the puts that the node coordinates.
  uint64_t disk_written_bytes = 0;
  uint64_t disk_read_bytes = 0;
  Duration cpu_time{};
  std::string disk_error;           // Empty while the disk tier is healthy.
  uint64_t unknown_copy_count = 0;  // Kept after `rostrum recover`, although no shard lists them.
  // The limits at which the node refuses work. Each follows the node's name in a sentence.
  std::vector<std::string> limits;
  // The node is still scanning, verifying or offering copies after a start or a disk fault, so the
  // shards' lists of its replicas are out of date.
  bool has_unreported_copies = false;
  uint64_t flush_required_bytes = 0;  // Of the replicas that are only in RAM.
  uint64_t flush_free_bytes = 0;      // What a flush can write to the filesystem.
  uint64_t filesystem_id = 0;         // Equal on the nodes that share a filesystem. 0 is unknown.
  uint64_t max_copy_count = 0;
  uint64_t relayed_bytes = 0;  // See TransferCounters.
  uint64_t repeated_bytes = 0;
  std::vector<SlowPath> slow_paths;  // To this node.
  CapacityUsage capacity;
  // Of the committed puts that the node has coordinated: all of PutTimings, and its `commit`.
  DurationHistogram put_times;
  DurationHistogram commit_times;
  // Of the versions that the node has passed to its subscribers, since the start of their transfer
  // to the node, or else since their event. It needs no common clock with the producer.
  DurationHistogram handoff_times;
  // The scan of its disk has not ended, or could not read a file, however long ago that began.
  bool has_unscanned_files = false;
};

struct NodeStatus {
  NodeEntry entry;
  bool is_suspect = false;
  NodeUsage usage;        // Zero if the node did not answer.
  bool is_ready = false;  // The node answered, as a member of an initialized space.
  NodeCondition condition;
};

struct RaftGroupSummary {
  std::string leader;  // A node name. Empty if the group did not answer.
  std::vector<std::string> voters;
  ShardUsage usage;  // Zero for the controller.
  QuorumStatus quorum;
};

struct SpaceStatus {
  uint32_t tolerated_failures = 0;
  FailureDomain failure_domain = FailureDomain::kHost;
  std::vector<NodeStatus> nodes;
  RaftGroupSummary controller;
  std::vector<RaftGroupSummary> shards;
  std::map<std::string, StreamStatus> streams;  // Summed over the shards that answered.
  std::map<std::string, RecipeStatus> recipes;
  SpacePhase phase = SpacePhase::kRunning;
  // One line for each fault, with the node, the cause and the affected streams.
  std::vector<std::string> problems;
  // The number of further domains, at most `tolerated_failures`, that may fail now.
  uint32_t survivable_failures = 0;
};

namespace session {

// Waits for `expected_node_count` nodes, forms the controller and the shards unless they exist, and
// returns once every group serves requests with all of its voters.
struct InitRequest {
  static constexpr MessageType kType{Plane::kSession, "session.Init"};
  using Reply = SpaceStatus;

  uint32_t expected_node_count = 0;
  Duration timeout{};
  uint32_t planned_node_count = 0;  // Including those that may join later. It sizes the directory.
};

struct StatusRequest {
  static constexpr MessageType kType{Plane::kSession, "session.Status"};
  using Reply = SpaceStatus;

  Duration timeout{};
};

// Moves the replicas and voters of `node_name` to other nodes, then stops it.
struct DrainRequest {
  static constexpr MessageType kType{Plane::kSession, "session.Drain"};
  using Reply = EmptyReply;

  std::string node_name;
  Duration timeout{};
  bool allows_capacity_loss = false;  // See SetNodeStateRequest.
};

// Removes the dead node `node_name` from the status. It can join again.
struct RemoveNodeRequest {
  static constexpr MessageType kType{Plane::kSession, "session.RemoveNode"};
  using Reply = EmptyReply;

  std::string node_name;
  Duration timeout{};
};

}  // namespace session
}  // namespace rostrum
