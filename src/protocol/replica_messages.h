// Requests to the data plane of a node that holds, or is to hold, a copy of an object.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "protocol/admission_class.h"
#include "protocol/message.h"
#include "protocol/records.h"

namespace rostrum {

// Replies carry it, so that placement needs no periodic reports.
struct LoadReport {
  uint64_t available_ram_bytes = 0;  // Free, or reclaimable without a disk write.
  uint64_t available_disk_bytes = 0;
  uint64_t incoming_bytes = 0;  // Reserved and not received yet.
};

struct ReplicaProgress {
  uint64_t received_bytes = 0;
  // These show whether the node's link is full or slow.
  uint64_t link_bytes = 0;             // Received for any purpose, since the process started.
  uint32_t transfer_count = 0;         // The copies of puts that it is receiving.
  std::optional<Duration> trial_time;  // Of the fetch up to a `chunk_limit`, once that has ended.
  uint64_t activity_count = 0;         // See FetchOptions::on_activity.
};

struct StoreReplicaReply {
  ReplicaProgress progress;
  std::optional<ReplicaClaim> claim;  // Set once the copy is complete and as durable as requested.
  uint64_t checksum = 0;              // Of the complete copy.
  LoadReport load;
  bool is_busy = false;  // The node has declined; see `avoids_busy_link`. The rest is unset.
};

// Reserves capacity for an uncommitted object and fills it. The reply comes on completion, or after
// `wait_time` with the progress so far; the coordinator then repeats the request, which also renews
// the copy's lease. Fails with kBackpressure if the node declines.
struct StoreReplicaRequest {
  static constexpr MessageType kType{Plane::kData, "StoreReplica"};
  using Reply = StoreReplicaReply;

  ObjectDescriptor object;
  Durability durability = Durability::kMemory;
  NodeId coordinator{};
  Incarnation coordinator_incarnation{};
  Bytes inline_data;            // The object, if it is inline.
  std::vector<NodeId> sources;  // Otherwise the nodes to fetch from. If empty, a client uploads it.
  bool is_for_consumer =
      false;  // The node was chosen because a subscriber on it will read the copy.
  Duration wait_time{};
  // Fails with kNotFound if the lease has ended. A new copy would lack the uploaded chunks.
  bool is_renewal = false;
  AdmissionClass admission;
  std::optional<uint32_t>
      chunk_limit;  // If set, the node fetches only the chunks below this index.
  // The node declines if deliveries to its own subscribers use its link.
  bool avoids_busy_link = false;
};

// Divides a version's replicas, so that a flush of all nodes writes one of each version first.
struct FlushRole {
  NodeId partner{};  // Another holder when the put committed, or 0.
  bool is_first = true;
};

// The coordinator's notice that a put has ended. The holder deletes an unclaimed copy, and asks the
// shard to decide on a claim that is not `committed_replica`.
struct PutEndedNotice {
  static constexpr MessageType kType{Plane::kData, "PutEnded"};

  ObjectId object;
  std::optional<ReplicaId> committed_replica;
  Version version = 0;  // Set if the put has committed, with or without this holder.
  FlushRole flush_role;
};

struct DroppedReplica {
  ObjectId object;
  ReplicaId replica;
};

struct DropReplicasReply {
  Incarnation incarnation{};
  Generation decided_below{};  // As in OfferReplicasRequest.
};

// A shard's committed decision to delete replicas. The shard repeats it until it gets the reply.
struct DropReplicasRequest {
  static constexpr MessageType kType{Plane::kData, "DropReplicas"};
  using Reply = DropReplicasReply;

  std::vector<DroppedReplica> replicas;
  // For each live version that the drops leave with a single replica: that replica.
  std::map<ObjectId, ReplicaId> sole_replicas;
  std::set<ObjectId> live_objects;  // Their replicas are surplus, or have moved.
};

struct GetIncarnationRequest {
  static constexpr MessageType kType{Plane::kData, "GetIncarnation"};
  using Reply = Incarnation;
};

// Decides how much of its capacity the target of a move may use.
enum class MoveReason : uint8_t {
  kRepair,       // The move frees capacity for one.
  kOverflow,     // The target declines unless its own spill keeps up.
  kRebalancing,  // The target declines unless it stays well below its limit.
  kExcess,  // The source is above its limit. The target declines unless it stays within its own.
};

// Has the node copy a committed version in the background and offer the copy to its shard. The
// reply follows the shard's decision. Used for repair, drain and overflow.
struct ReplicateVersionRequest {
  static constexpr MessageType kType{Plane::kData, "ReplicateVersion"};
  using Reply = LoadReport;

  VersionRecord record;
  Durability durability = Durability::kMemory;
  std::optional<ReplicaId> replaces;
  MoveReason move_reason = MoveReason::kRepair;  // With `replaces`.
  std::optional<Duration> time_until_overdue;  // The transfer then becomes TrafficClass::kOverdue.
  // Other nodes have refused, so this one may move replicas away.
  bool may_compact = false;
  bool is_conversion = false;  // Lineage still protects the version in part.
};

// The reads of each class queue separately for a holder's disk, so none waits behind another class.
enum class ReadClass : uint8_t { kAwaited, kPrefetch, kRepair };

// Returns the bytes of an inline object. Fails with kNotFound if the node has no complete copy.
struct ReadInlineRequest {
  static constexpr MessageType kType{Plane::kData, "ReadInline", Abandonment::kCancelsHandler};
  using Reply = Bytes;

  ObjectId object;
  ReadClass read_class = ReadClass::kAwaited;
  // Another holder has the same request. It fails with kBackpressure instead of joining a queue.
  bool is_hedge = false;
};

// A shard's last attempt before it declares versions lost. The reply has the objects of which the
// node has a complete copy, or all of them while it is still scanning its disk.
struct ProbeCopiesRequest {
  static constexpr MessageType kType{Plane::kData, "ProbeCopies"};
  using Reply = std::vector<ObjectId>;

  std::vector<ObjectId> objects;
  // The reply also has the objects whose copy is quarantined, or may be in a file that the node
  // could not scan, however long ago that began. The node denies only the others (I20).
  bool includes_unreadable_copies = false;
  // The reply also has the objects that only a timeout of the disk keeps the node from finding or
  // verifying, however long ago that began.
  bool includes_stalled_copies = false;
};

// A reader's notice that bytes from this node failed their checksum. The node verifies its copy.
struct VerifyCopyNotice {
  static constexpr MessageType kType{Plane::kData, "VerifyCopy"};

  ObjectId object;
};

}  // namespace rostrum
