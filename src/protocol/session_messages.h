// Messages from a client to its node. The node starts to handle them in order, and replies in any
// order. It answers a request that has a `timeout` within about that time.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "protocol/contact.h"
#include "protocol/in_flight_event.h"
#include "protocol/message.h"
#include "protocol/records.h"
#include "protocol/regeneration_options.h"
#include "protocol/run_record.h"

namespace rostrum::session {

// The object is the concatenation of `extents`, and no chunk spans two of them. The memory is not
// reused until the client releases `pin` or the connection closes.
struct SharedLocation {
  PinId pin{};
  std::vector<Extent> extents;
  uint64_t allocation = 0;  // Equal in two locations only if the memory was not reused in between.
};

// The client transfers the object on the bulk plane, with any of `nodes` in order of preference.
struct RemoteLocation {
  std::vector<NodeContact> nodes;
};

// Where an object's bytes are: in the message, in the arena, or on the bulk plane.
using DataLocation = std::variant<Bytes, SharedLocation, RemoteLocation>;

struct ObjectReply {
  VersionInfo info;
  PayloadKind kind = PayloadKind::kBytes;
  ObjectDescriptor object;
  DataLocation location;
};

struct HelloReply {
  NodeContact node;                         // Set if `is_ready`.
  bool is_ready = false;                    // The space is initialized and this node has joined it.
  std::vector<NodeContact> failover_nodes;  // A few live nodes, other failure domains first.
  Epoch map_epoch{};
};

struct HelloRequest {
  static constexpr MessageType kType{Plane::kSession, "session.Hello"};
  using Reply = HelloReply;

  std::string host;  // Of the client.
};

// Fails with kUnavailable while the node is disconnected from the rest of the space.
struct PingRequest {
  static constexpr MessageType kType{Plane::kSession, "session.Ping"};
  using Reply = EmptyReply;
};

// Ends the session's puts, gets and subscriptions. Its pins stay until they are released.
struct CloseNotice {
  static constexpr MessageType kType{Plane::kSession, "session.Close"};
};

struct ReleasePinsNotice {
  static constexpr MessageType kType{Plane::kSession, "session.ReleasePins"};

  std::vector<PinId> pins;
};

// Sent before a fork, with the read end of a pipe. The memory of the session's current pins is not
// reused until the pipe's write end, which the child inherits, is closed.
struct ForkNotice {
  static constexpr MessageType kType{Plane::kSession, "session.Fork"};
};

// A session's puts to one name commit in the order of their PutInline and BeginPut requests.
struct PutHeader {
  PutId id;
  std::string name;
  uint64_t size = 0;
  VersionMetadata metadata;
  std::optional<uint64_t> sequence;
  std::optional<Lineage> lineage;
  std::optional<ObjectId> regenerated_object;     // See CommitRequest.
  std::optional<uint64_t> predecessor_timestamp;  // See CommitRequest.
  SequenceSource sequence_source;                 // Of `sequence`.
  RegenerationOptions regeneration;               // With `regenerated_object`.
  std::optional<Version> restored_version;        // See CommitRequest.
  InputChecksums input_checksums;                 // With `single_replica`.
  bool single_replica = false;                    // With `lineage`. See PutOptions.
};

struct PutReply {
  std::optional<VersionInfo> info;  // Set if the put has committed.
  // Without `info` and `refusal`, the PutId has expired. The client repeats the put with at least
  // this timestamp, unless an earlier attempt may have committed.
  uint64_t min_timestamp = 0;
  Status refusal;  // If it is an error, no attempt of the put has committed or ever will.
  Epoch map_epoch{};
  // The attempt has not committed, and the client repeats it with `map_epoch` as its `call_epoch`.
  bool is_epoch_stale = false;
};

struct PutInlineRequest {
  static constexpr MessageType kType{Plane::kSession, "session.PutInline"};
  using Reply = PutReply;

  PutHeader header;
  Bytes data;
  uint64_t checksum = 0;
  Duration timeout{};
  std::optional<Epoch> call_epoch;  // See CommitRequest.
};

// Up to this size, the round trip for the remote reservations is a noticeable part of a put. The
// reply to BeginPut may then precede them, and CommitPut fails with kUnavailable if they are
// refused.
inline constexpr uint64_t kMaxOptimisticBytes = 32 * kMiB;

struct BeginPutReply {
  ObjectDescriptor object;
  DataLocation location;  // Shared or remote.
  // The put has committed or was refused. It has no copy, and CommitPut returns the decision.
  bool is_decided = false;
  Epoch map_epoch{};
  bool needs_heartbeats = false;  // They keep the quota charge of an allocation.
};

// Reserves the first copy of an object. CommitPut or AbortPut must follow a successful reply.
struct BeginPutRequest {
  static constexpr MessageType kType{Plane::kSession, "session.BeginPut"};
  using Reply = BeginPutReply;

  PutHeader header;  // `header.size` exceeds kMaxInlineBytes.
  Duration timeout{};
  // The application fills the copy at its own pace, so the put takes its position in the order of
  // its name, and its final PutId, at CommitPut.
  bool is_allocation = false;
};

// Consecutive chunks in a SharedLocation are final, and can be replicated.
struct ChunksWrittenNotice {
  static constexpr MessageType kType{Plane::kSession, "session.ChunksWritten"};

  PutId put;
  uint32_t first_index = 0;
  std::vector<uint64_t> checksums;
};

struct CommitPutRequest {
  static constexpr MessageType kType{Plane::kSession, "session.CommitPut"};
  using Reply = PutReply;

  PutId put;  // As in BeginPut.
  uint64_t checksum = 0;
  Duration timeout{};
  // These two replace the values in the header of BeginPut.
  PutId final_id;
  std::optional<uint64_t> predecessor_timestamp;

  std::optional<Epoch> call_epoch;  // See CommitRequest.
};

struct AbortPutNotice {
  static constexpr MessageType kType{Plane::kSession, "session.AbortPut"};

  PutId put;
  bool has_upload_failed = false;  // The client could not send the object to the entry node.
};

struct GetRequest {
  static constexpr MessageType kType{Plane::kSession, "session.Get"};
  using Reply = ObjectReply;

  std::string name;
  VersionSelector selector;
  Duration wait_time{};  // How long to wait for a version that has not been published.
  Duration timeout{};
  std::optional<ObjectId> pinned_input;  // See LookupRequest.
  // The client reads a part from the holders, so the node fetches nothing.
  bool is_partial = false;
  std::optional<Epoch> start_epoch;  // See LookupRequest.
  bool ignores_group_loss = false;   // See LookupRequest.
  bool needs_node_copy = false;      // The client may not reach the holders.
};

// Bytes of `object` from `source` failed their checksum in the client. After the reply, a new Get
// does not return a corrupt copy on this node.
struct ReportCorruptionRequest {
  static constexpr MessageType kType{Plane::kSession, "session.ReportCorruption"};
  using Reply = EmptyReply;

  ObjectId object;
  NodeId source{};
};

struct StatRequest {
  static constexpr MessageType kType{Plane::kSession, "session.Stat"};
  using Reply = VersionInfo;

  std::string name;
  VersionSelector selector;
  Duration timeout{};
};

// Returns the next names after `start_after`, in order. An empty reply ends the listing.
struct ListRequest {
  static constexpr MessageType kType{Plane::kSession, "session.List"};
  using Reply = std::vector<VersionInfo>;

  std::string pattern;
  std::string start_after;
  Duration timeout{};
};

// Returns the clock of the shard of `name`, or of every shard if it is empty.
struct ReadClocksRequest {
  static constexpr MessageType kType{Plane::kSession, "session.ReadClocks"};
  using Reply = std::vector<ShardClock>;

  std::string name;
  Duration timeout{};
  std::optional<RollbackScope> rollback;  // See ReadClockRequest.
};

// This and RetireRequest fail with kNotFound if the stream was deleted after `call_epoch`.
struct AckRequest {
  static constexpr MessageType kType{Plane::kSession, "session.Ack"};
  using Reply = EmptyReply;

  std::string name;
  std::string group;
  Version first_version = 0;
  Version last_version = 0;
  Epoch call_epoch{};
  bool is_lost_event = false;
  Duration timeout{};
  bool is_data_event = false;
  std::optional<ObjectId> read_object;
};

struct RetireRequest {
  static constexpr MessageType kType{Plane::kSession, "session.Retire"};
  using Reply = EmptyReply;

  std::string name;
  Version version = 0;
  Epoch call_epoch{};
  Duration timeout{};
};

struct FindCompleteStepRequest {
  static constexpr MessageType kType{Plane::kSession, "session.FindCompleteStep"};
  using Reply = std::optional<int64_t>;

  std::string pattern;
  uint64_t name_count = 0;
  Duration timeout{};
};

struct RetireAfterStepRequest {
  static constexpr MessageType kType{Plane::kSession, "session.RetireAfterStep"};
  using Reply = EmptyReply;

  std::string pattern;
  int64_t step = 0;
  std::vector<ShardClock> clocks;  // Versions that committed after these are not retired.
  Duration timeout{};
};

struct StreamClosure {};
struct StreamDeletion {};
struct StreamReopening {};
// Gives an undeclared stream the implicit entry that a closure adds, but leaves it open.
struct StreamRegistration {};
// Ends an import or a restore: applies `update`, and then sets these fields of the StreamEntry.
struct StreamRestoration {
  StreamUpdate update;
  bool exempts_earlier_versions = false;
  std::optional<uint32_t> source_tolerated_failures;
};
// StreamOptions creates the stream.
using StreamChange = std::variant<StreamOptions, StreamUpdate, StreamClosure, StreamDeletion,
                                  StreamReopening, StreamRegistration, StreamRestoration>;

struct ChangeStreamReply {
  // If set, the request had no effect, and the client repeats it with this `known_change_count`.
  std::optional<uint64_t> retry_change_count;
  Epoch map_epoch{};
};

// Has no effect if the stream has had a change beyond the space's first `known_change_count`. A
// client learns that count during its call, so a call that has timed out cannot override a later
// one.
struct ChangeStreamRequest {
  static constexpr MessageType kType{Plane::kSession, "session.ChangeStream"};
  using Reply = ChangeStreamReply;

  PutId id;  // Identifies the call, so that a delayed duplicate does not apply twice.
  std::string stream;
  StreamChange change;
  Duration timeout{};
  uint64_t known_change_count = 0;
};

// For each name, the highest version that a subscription has delivered or skipped.
using SubscriptionPositions = std::map<std::string, Version>;

// A page is at most about 4 MB, and occupies the node's loop for a few milliseconds.
inline constexpr size_t kMaxPositionsPerPage = 4096;

// Removes and returns the first page of `positions`.
inline SubscriptionPositions TakePositionPage(SubscriptionPositions& positions) {
  SubscriptionPositions page;
  while (!positions.empty() && page.size() < kMaxPositionsPerPage) {
    page.insert(page.end(), positions.extract(positions.begin()));
  }
  return page;
}

struct SubscribeReply {
  SubscriptionPositions positions;  // What `start` resolved to.
  // The deletion of a stream after this epoch ends the subscription to that stream, because its
  // version numbers restart.
  Epoch start_epoch{};
  RollbackPositions rollback_positions;
  bool has_more_positions = false;  // ReadStartPositionsRequest returns them.
};

// Opens a subscription, or resumes it after failover. To resume, a client passes kEarliest, its
// current positions, and the `start_epoch` and `deleted_streams` of the latest reply.
struct SubscribeRequest {
  static constexpr MessageType kType{Plane::kSession, "session.Subscribe"};
  using Reply = SubscribeReply;

  SubscriptionId subscription{};
  std::vector<std::string> patterns;
  std::string group;
  StartPosition start = StartPosition::kEarliest;
  SubscriptionPositions positions;
  uint32_t attempt = 0;  // Increases with each resumption, which supersedes the earlier ones.
  Epoch start_epoch{};
  Duration timeout{};
  RollbackPositions rollback_positions;  // To resume.
  bool complete_steps = false;
  bool has_more_positions = false;  // The resumption continues with AddPositionsRequest.
  std::vector<std::string> deleted_streams;
  bool has_started_at_latest = false;  // To resume.
  // The rest is for a group member. See SubscribeOptions; 0 is no limit.
  uint32_t max_in_flight = 0;
  uint32_t max_deliveries = 0;
  Duration ack_timeout{};
  std::string host;
  uint32_t process_id = 0;
  // These resume it. See AddPositionsRequest for the first two.
  std::vector<InFlightEvent> in_flight_events;
  SubscriptionPositions skipped_positions;
  DeliveryReport report;
  UntrackedVersions untracked_versions;
};

// The next page of a resumed subscription's positions. Events flow after the last page.
struct AddPositionsRequest {
  static constexpr MessageType kType{Plane::kSession, "session.AddPositions"};
  using Reply = EmptyReply;

  SubscriptionId subscription{};
  SubscriptionPositions positions;
  bool has_more_positions = false;
  std::vector<InFlightEvent> in_flight_events;  // Some may have been acknowledged.
  SubscriptionPositions skipped_positions;      // Where a group member's `positions` started.
  UntrackedVersions untracked_versions;         // Only of recovered shards.
};

// Returns the next page of SubscribeReply::positions, which is empty after the last one.
struct ReadStartPositionsRequest {
  static constexpr MessageType kType{Plane::kSession, "session.ReadStartPositions"};
  using Reply = SubscriptionPositions;

  SubscriptionId subscription{};
};

struct EventReply {
  EventKind kind = EventKind::kData;
  std::string name;
  Version version = 0;
  Version last_version = 0;
  std::optional<ObjectReply> object;
  std::optional<int64_t> step;
  Epoch epoch{};  // See ShardEvent.
  uint32_t delivery_count = 1;
  bool was_skipped = false;         // See ShardEvent.
  RecoveryGeneration generation{};  // See InFlightEvent.
};

struct PollReply {
  std::vector<EventReply> events;        // Empty at the timeout. The node sends each event once.
  bool has_ended = false;                // No event follows these.
  std::vector<RollbackEvent> rollbacks;  // If there are any, there is no other event.
  SubscriptionPositions finished_positions;  // See EventBatch.
  // Up to this epoch, only `deleted_streams` were deleted. It advances because the map forgets old
  // deletions.
  Epoch start_epoch{};
  std::vector<std::string> deleted_streams;
  WithdrawnEvents withdrawn;  // They precede `events`.
};

// A subscription has at most one outstanding poll.
struct PollRequest {
  static constexpr MessageType kType{Plane::kSession, "session.Poll"};
  using Reply = PollReply;

  SubscriptionId subscription{};
  Duration timeout{};
  DeliveryReport report;
};

struct UnsubscribeNotice {
  static constexpr MessageType kType{Plane::kSession, "session.Unsubscribe"};

  SubscriptionId subscription{};
  std::optional<DeliveryReport> report;
  bool will_resume = false;  // The client keeps its events, so none of them has failed.
};

}  // namespace rostrum::session
