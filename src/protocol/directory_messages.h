// Requests to the leader of a directory shard. All are idempotent. A node that does not lead
// `shard` answers kNotLeader.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/message.h"
#include "protocol/recipe_status.h"
#include "protocol/records.h"

namespace rostrum {

enum class CommitOutcome : uint8_t {
  kCommitted,    // By this request, or by an earlier one with the same PutId.
  kUnprotected,  // The valid claims do not meet the stream's protection.
  kExpired,      // The PutId is too old to check, or a later put of its client is decided.
  kStaleEpoch,   // The stream may have been deleted after `call_epoch`. The put stays undecided.
};

struct CommitReply {
  CommitOutcome outcome = CommitOutcome::kCommitted;
  Version version = 0;
  // kCommitted: the record's replicas, which belong to another object if another attempt of the put
  // committed first. kUnprotected: the claims that remain valid.
  std::vector<ReplicaId> replicas;
  uint64_t min_timestamp = 0;  // kExpired: the lowest PutId timestamp that the name accepts.
  std::vector<NodeId> consumer_nodes;  // Nodes whose subscribers will read the name's next version.
  bool relies_on_lineage = false;      // kCommitted: of the record, whichever attempt committed it.
  Epoch map_epoch{};                   // kStaleEpoch: the shard's.
};

// States that the shard of every input of a lineage has committed a pin.
struct InputPins {
  std::vector<ObjectId> inputs;  // One per element of Lineage::inputs.
  uint32_t replica_count = 0;    // The protection that the inputs keep.
  uint32_t depth = 0;            // The longest chain of regenerations that ends in this version.
  // Those of `inputs`, which the deletion of their streams forgets. Release 0.2 stored none.
  std::vector<RunId> input_runs;
};

// Assigns the next version of `object.name`. Fails with kBackpressure at the shard's memory budget.
// It refuses a `sequence` with kAlreadyExists or kStaleSequence, and a closed stream with
// kInvalidArgument. It refuses a run with kFenced, and a run's step with kAlreadyExists or
// kInvalidArgument. After those four codes, no request with the same PutId commits.
struct CommitRequest {
  static constexpr MessageType kType{Plane::kConsensus, "Commit"};
  using Reply = CommitReply;

  RaftGroupId shard{};
  Epoch epoch{};  // The sender's map. The shard applies a map at least as new first.
  PutId put;
  NodeId coordinator{};
  ObjectDescriptor object;
  uint64_t checksum = 0;
  VersionMetadata metadata;
  std::optional<uint64_t> sequence;
  std::vector<ReplicaClaim> claims;
  std::optional<Lineage> lineage;
  std::optional<InputPins> pins;  // With them, the one claim that they name suffices.
  // If set, `object` replaces this object of an existing version, and no version is assigned.
  // `pins` then only asks to keep the version's own.
  std::optional<ObjectId> regenerated_object;
  // The timestamp of the client's preceding put to the name, if that is unfinished. The request
  // fails with kUnavailable until the shard has committed or refused that put.
  std::optional<uint64_t> predecessor_timestamp;
  SequenceSource sequence_source;  // Of `sequence`.
  // The stream's `max_bytes` when the coordinator charged the put. Empty without a charge.
  std::optional<uint64_t> charged_max_bytes;
  // For an import. The request fails with kAlreadyExists unless this is the name's next version.
  std::optional<Version> restored_version;
  // The leader ignores the charge unless this is its current token. It is 0 in the log.
  uint64_t quota_token = 0;
  // Refuses an undecided put with kCancelled, so that no attempt on another node commits later.
  bool cancels_put = false;
  // An epoch that the client knew when it sent this attempt. The attempt does not commit after a
  // later deletion of the stream, because the client's call may have ended before that deletion.
  std::optional<Epoch> call_epoch;
  // Like `cancels_put`, but needs no decided predecessor, and makes no earlier id expire.
  bool cancels_put_out_of_order = false;
};

// A linearizable read. Fails with kNotFound, kRetired or kLost.
struct LookupRequest {
  static constexpr MessageType kType{Plane::kConsensus, "Lookup"};
  using Reply = VersionRecord;

  RaftGroupId shard{};
  std::string name;
  VersionSelector selector;
  Duration wait_time{};  // How long to wait for a version that has not been published.
  std::optional<ObjectId> pinned_input;  // Overrides `selector`, and also finds a retired version.
  // If set, a deletion of the stream after this epoch gives kNotFound: version numbers restart.
  std::optional<Epoch> start_epoch;
  // An unreachable shard gives kUnavailable, so that kLost is always the shard's own verdict.
  bool ignores_group_loss = false;
  // No reader waits: a regeneration gains no priority, and the pins of a cut do not count.
  bool is_background = false;
};

// A linearizable read.
struct ReadClockRequest {
  static constexpr MessageType kType{Plane::kConsensus, "ReadClock"};
  using Reply = ShardClock;

  RaftGroupId shard{};
  // The rollback that will use the clock. Subscriptions delay the versions that it will spare.
  std::optional<RollbackScope> rollback;
};

// This and RetireRequest fail with kNotFound if the stream was deleted after `call_epoch`.
struct AckRequest {
  static constexpr MessageType kType{Plane::kConsensus, "Ack"};
  using Reply = EmptyReply;

  RaftGroupId shard{};
  std::string name;
  std::string group;
  Version first_version = 0;
  Version last_version = 0;
  Epoch call_epoch{};
  bool is_lost_event = false;  // The group skips the versions, but has not consumed them.
  bool is_restored = false;    // By an import, so the limit of groups per name does not apply.
  bool is_data_event = false;  // The group has consumed the version, even if it is lost now.
  // What the client has read under this name and number. Its version is consumed, even if lost now.
  std::optional<ObjectId> read_object;
  bool covers_whole_step = false;  // The application has consumed every version of this one's step.
};

struct RetireRequest {
  static constexpr MessageType kType{Plane::kConsensus, "Retire"};
  using Reply = EmptyReply;

  RaftGroupId shard{};
  std::string name;
  Version version = 0;
  Epoch call_epoch{};
};

// A log entry that visits a bounded number of versions. The leader repeats it with the cursor of
// each reply, until a reply has none.
struct RetireAfterStepRequest {
  // The versions of `name` up to `max_version`, and the later names, have not been visited.
  struct Cursor {
    std::string name;
    Version max_version = 0;
  };

  using Reply = std::optional<Cursor>;

  RaftGroupId shard{};
  std::string pattern;
  int64_t step = 0;
  Duration call_log_time{};  // Versions that committed later are not retired.
  Cursor cursor;
};

// Returns, in name order, the latest record of up to `limit` matching names after `start_after`.
// Ignores rolled-back versions, and skips names whose latest other version is retired.
struct ListRequest {
  static constexpr MessageType kType{Plane::kConsensus, "List"};
  using Reply = std::vector<VersionRecord>;

  RaftGroupId shard{};
  std::string pattern;
  std::string start_after;
  uint32_t limit = 0;
};

// Returns once the shard has applied a cluster map with at least `epoch` to all its versions.
struct AwaitEpochRequest {
  static constexpr MessageType kType{Plane::kConsensus, "AwaitEpoch"};
  using Reply = EmptyReply;

  RaftGroupId shard{};
  Epoch epoch{};
};

struct ReplicaOffer {
  ObjectId object;
  uint64_t checksum = 0;
  ReplicaClaim claim;
  std::optional<ReplicaId> replaces;  // For a move: the replica to drop in the same log entry.
  // Only for a copy whose commit a recovery may have lost. The shard then reports the name as lost.
  std::string name;
};

// Has the shard commit a decision on each of one incarnation's claims. The reply has one element
// per offer: the version whose record now lists the replica, or no value if the holder must delete
// the copy. The latter fences the claim against a late commit or offer.
struct OfferReplicasRequest {
  static constexpr MessageType kType{Plane::kConsensus, "OfferReplicas"};
  using Reply = std::vector<std::optional<Version>>;
  // The refusal of a shard that has no record of the object, but may have lost it in a recovery.
  static constexpr Version kUnknownObject = 0;

  RaftGroupId shard{};
  Epoch epoch{};
  std::vector<ReplicaOffer> offers;
  // The holder knows the decision on each of its claims below this generation. The shard fences
  // them all, which bounds its set of individually fenced claims.
  Generation decided_below{};
};

// The holder's report that a replica is corrupt or unreadable. The shard removes and repairs it.
struct ReportBadReplicaRequest {
  static constexpr MessageType kType{Plane::kConsensus, "ReportBadReplica"};
  using Reply = EmptyReply;

  RaftGroupId shard{};
  ObjectId object;
  ReplicaId replica;
};

struct StreamUsage {
  uint64_t version_count = 0;
  uint64_t byte_count = 0;
};

struct StreamStatus {
  StreamUsage live;
  std::map<std::string, StreamUsage> unacknowledged;  // By group.
  uint64_t under_protected_count = 0;
  uint64_t lost_count = 0;
  uint64_t unavailable_count = 0;  // The under-protected versions that have no live replica.
  // By group: the part of `unacknowledged` that it skipped as lost, and that is readable again.
  std::map<std::string, uint64_t> returned_counts;
  bool is_closed = false;
};

// Describes the replica on the shard's leader.
struct ShardUsage {
  uint64_t memory_bytes = 0;    // The estimate that counts against `memory_budget_bytes`.
  uint64_t snapshot_count = 0;  // Started by this process.
  bool is_taking_snapshot = false;
  uint64_t memory_budget_bytes = 0;
  uint64_t retired_input_bytes =
      0;  // Of the retired versions that lineage pins, each counted once.
};

// Completes the list of voters that a group's leader reports. See raft::GroupStatus.
struct QuorumStatus {
  uint32_t voter_count = 0;
  std::vector<NodeId> stalled_nodes;
};

struct ShardStatus {
  NodeId leader{};
  std::vector<NodeId> voters;
  QuorumStatus quorum;
  Epoch applied_epoch{};
  // Has the streams with live versions. Undeclared streams beyond 1,024 share the key "*".
  std::map<std::string, StreamStatus> streams;
  std::map<NodeId, uint64_t> draining_replica_counts;  // Omits the nodes that have none left.
  ShardUsage usage;
  std::map<std::string, RecipeStatus> recipes;
  std::vector<std::string> problems;     // Other shards can report the same ones.
  std::vector<NodeId> divergent_voters;  // Their last state checksum differed from the leader's.
  // Only while the space is stopping: the nodes that hold a replica.
  std::optional<std::vector<NodeId>> holders;
  bool needs_silent_nodes =
      false;  // A version has live replicas only on the request's `silent_nodes`.
};

struct ShardStatusRequest {
  static constexpr MessageType kType{Plane::kConsensus, "ShardStatus"};
  using Reply = ShardStatus;

  RaftGroupId shard{};
  Epoch epoch{};  // The counts reflect a map at least as new.
  std::vector<NodeId> silent_nodes;
};

}  // namespace rostrum
