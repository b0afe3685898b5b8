// Messages between a subscriber's node and the leaders of the directory shards.
//
// The node registers with each leader once per term, and then keeps one FetchEventsRequest
// outstanding. Only the registration grows with the number of names.
#pragma once

#include <cstdint>
#include <limits>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "protocol/message.h"
#include "protocol/records.h"
#include "protocol/recovery_generation.h"
#include "protocol/run_record.h"
#include "protocol/version_set.h"

namespace rostrum {

// Identifies one registration. The leader draws it at random.
enum class SubscriberToken : uint64_t {};

// Bytes per second: the rate at which a name is published, or the sum over a member's names.
using ByteRate = uint64_t;

// True if a part of `total` has changed by enough to be reported.
constexpr bool IsSignificantChange(ByteRate reported, ByteRate current, ByteRate total) {
  return (reported > current ? reported - current : current - reported) > total / 32;
}

// A member's share of new names is in proportion to its weight.
inline constexpr uint32_t kDefaultMemberWeight = 256;

// For each pattern whose scan is unfinished, the last visited name.
using NameCursor = std::map<std::string, std::string>;

struct ResolveStartReply {
  Epoch applied_epoch{};
  std::map<std::string, Version> positions;
  RollbackPositions rollback_positions;
  NameCursor next_cursor;  // Empty after the last page of `positions`.
};

// A linearizable read of where a new subscription starts.
struct ResolveStartRequest {
  static constexpr MessageType kType{Plane::kConsensus, "ResolveStart"};
  using Reply = ResolveStartReply;

  RaftGroupId shard{};
  std::vector<std::string> patterns;
  StartPosition start = StartPosition::kEarliest;
  NameCursor cursor;  // Empty for the first page.
};

// Returns the streams that have a name which has existed since `start_epoch`, and which therefore
// were not deleted between that and `min_epoch`. It inspects only the first names of each pattern.
struct FindUndeletedStreamsRequest {
  static constexpr MessageType kType{Plane::kConsensus, "FindUndeletedStreams"};
  using Reply = std::vector<std::string>;

  RaftGroupId shard{};
  std::vector<std::string> patterns;
  Epoch start_epoch{};
  Epoch min_epoch{};  // The shard answers once it has applied this.
};

// What stays constant during one registration.
struct SubscriptionSpec {
  SubscriptionId id{};
  uint32_t attempt = 0;
  std::vector<std::string> patterns;
  std::string group;
  Epoch start_epoch{};  // Streams deleted after this epoch deliver nothing more.
  // The shard sends events only while it has applied exactly these of the rollbacks that affect the
  // subscription. After a further one, the node registers again.
  RollbackPositions rollback_positions;
  bool complete_steps = false;
  bool has_started_at_latest = false;
  uint32_t max_deliveries = 0;  // 0 is no limit.
};

// Bounds the time for which one RegisterSubscriberRequest occupies the leader's consensus loop.
inline constexpr size_t kMaxNamesPerRegistrationPage = 4096;

// Replaces the subscription's registration with a lower (`spec.attempt`, `sequence`). Fails with
// kCancelled if the leader has a higher one or has unregistered the attempt, and with kBackpressure
// at its subscriber limit.
//
// The node sends the names in pages, each after the reply to the previous one, and fetches no event
// before the last reply. A page fails with kNotFound if the leader does not have the earlier ones.
struct RegisterSubscriberRequest {
  static constexpr MessageType kType{Plane::kConsensus, "RegisterSubscriber"};
  using Reply = SubscriberToken;

  RaftGroupId shard{};
  SubscriptionSpec spec;
  uint64_t sequence = 0;
  NodeId node{};
  Incarnation incarnation{};
  std::map<std::string, Version> positions;  // The highest version that the node has received.
  // The names that the previous leader had assigned to this group member.
  std::map<std::string, ByteRate> claims;
  uint64_t page_index = 0;
  std::vector<std::string> held_names;  // The client holds events of these.
  // For a group member with `has_started_at_latest`, the highest version that it has skipped.
  std::map<std::string, Version> skipped_positions;
  // If the shard has been recovered: the versions that the member has passed, and may have
  // acknowledged.
  std::map<std::string, std::vector<VersionRange>> finished_ranges;
};

// A group member's client has received a version, and will not acknowledge it.
struct FailedDelivery {
  std::string name;
  Version version = 0;
  uint32_t delivery_count = 0;
  bool may_park = true;  // False if it is only repeated because an earlier version is.
  Epoch epoch{};         // See ShardEvent.
};

struct UnregisterSubscriberNotice {
  static constexpr MessageType kType{Plane::kConsensus, "UnregisterSubscriber"};

  RaftGroupId shard{};
  SubscriptionId subscription{};
  uint32_t attempt = 0;
  std::vector<FailedDelivery> failures;
};

struct ShardEvent {
  EventKind kind = EventKind::kData;
  std::string name;
  Version version = 0;
  Version last_version = 0;
  std::optional<VersionRecord> record;  // Set for kData.
  ByteRate rate = 0;                    // Not 0 for a group member, which now claims the name.
  std::optional<int64_t> step;
  Epoch epoch{};  // The shard's applied epoch, which identifies the stream's incarnation.
  // The rest is for a group member.
  NodeId producer{};
  uint32_t move_count = 0;  // How often members' nodes have returned it.
  uint32_t delivery_count = 1;
  bool was_skipped = false;  // The group has acknowledged the version as lost, and it has returned.

  // The approximate memory of a queued event in bytes, which is the unit of flow control.
  uint64_t GetCost() const {
    return 128 + name.size() + (record ? record->EstimateSize() : 128 + name.size());
  }
};

// A batch stops adding a name's events at this cost, and a node that has queued as much reports the
// name as saturated.
inline constexpr uint64_t kNameWindowBytes = 64 * kKiB;

inline constexpr Version kUnconditionalRelease = std::numeric_limits<Version>::max();

// The group has acknowledged `first_version`..`last_version` of a member's name, and all up to
// `floor`.
struct AckNotice {
  std::string name;
  Version first_version = 0;
  Version last_version = 0;
  Version floor = 0;
};

enum class NameChangeKind : uint8_t {
  kRetarget,  // The versions that commit from now on go to `member`.
  kReturn,    // The node has discarded the events above `position`. They go to `member`, or to any.
  kKeep,      // The client needs the withheld versions in order to acknowledge.
  kReplan,    // The version with `object`, whose event the node lacks, goes to `member`.
};

// What a group member's node asks of the shard for one of its names.
struct NameChange {
  NameChangeKind kind = NameChangeKind::kRetarget;
  std::string name;
  std::optional<SubscriptionId> member;
  Version position = 0;
  std::vector<FailedDelivery> failures;
  Duration keep_time{};  // For kKeep: until then, the name moves only if it is fully acknowledged.
  uint64_t number = 0;   // Counts from 1 for each shard.
  ObjectId object{};
};

enum class ShardProgress : uint8_t {
  kOpen,     // More events can follow.
  kDrained,  // The streams are closed, and only other members' unacknowledged versions can follow.
  kEnded,
};

struct EventBatch {
  uint64_t number = 0;  // Counts from 1 in each registration.
  std::vector<ShardEvent> events;
  // The node discards the queued events and the claim of each of these names, unless its client has
  // received a version above the given one.
  std::map<std::string, Version> releases;
  ByteRate shard_load = 0;  // The member's load from this shard.
  ShardProgress progress = ShardProgress::kOpen;
  bool holds_unacknowledged = false;  // One of the member's names has an unacknowledged version.
  // The group's acknowledgements cover these positions, so the node and the client forget them.
  std::map<std::string, Version> finished_positions;
  std::vector<RollbackEvent> rollbacks;  // Those after `rollback_positions`, in order.
  std::vector<VersionRecord>
      upcoming_versions;  // Their events follow once their steps are complete.
  Status refusal;         // Why an event cannot be sent.

  // The rest is for a group member.
  uint64_t name_count = 0;
  uint64_t change_count = 0;                // The batch reflects the NameChanges up to this number.
  std::vector<AckNotice> acknowledgements;  // They precede `events`.
  // Whether the name's next versions wait for this member's acknowledgements, to go to another.
  std::map<std::string, bool> withheld_names;
  // The member claims these `held_names` again, so their acknowledgements are reported from now on.
  std::map<std::string, ByteRate> restored_claims;
  bool has_new_plan = false;  // A put has begun for this member. The assigner awaits its progress.
  RecoveryGeneration shard_generation{};
  // The first version of a name's `finished_ranges` whose acknowledgement a recovery has lost.
  std::map<std::string, Version> unfinished_versions;
};

// A long poll for the batch after `received_batch`. The leader retains a batch until a request
// confirms it, so a lost reply is repeated. Fails with kNotFound if `token` is not registered.
struct FetchEventsRequest {
  static constexpr MessageType kType{Plane::kConsensus, "FetchEvents"};
  using Reply = EventBatch;

  RaftGroupId shard{};
  SubscriptionId subscription{};
  SubscriberToken token{};
  uint64_t sequence = 0;  // A request supersedes those with a lower sequence.
  uint64_t received_batch = 0;
  // The names released on `received_batch`, with the highest version that the client has received.
  std::map<std::string, Version> released_positions;
  uint64_t credit_bytes = 0;
  std::vector<std::string> saturated_names;  // Sorted. The batch has no event for these.
  uint32_t weight = kDefaultMemberWeight;
  // The client waits for the end while it holds unacknowledged versions. Two such members do not
  // wait for each other's versions, which would be a deadlock.
  bool is_awaiting_end = false;
  Duration wait_time{};
  std::vector<NameChange> changes;      // Those that no batch has confirmed, in order.
  bool has_ended = false;               // The client takes no further event.
  std::vector<std::string> held_names;  // Those of `released_positions` whose events it holds.
};

// Returns the nodes whose subscribers will read the next version of `name`. It is a hint for
// replica placement, answered from the leader's soft state.
struct FindConsumersRequest {
  static constexpr MessageType kType{Plane::kConsensus, "FindConsumers"};
  using Reply = std::vector<NodeId>;

  RaftGroupId shard{};
  std::string name;
  uint64_t size = 0;
  NodeId producer{};
  ObjectId object{};   // Identifies the put. Zero asks only for the name's present consumers.
  Duration timeout{};  // The producer's node waits this long for the reply.
};

}  // namespace rostrum
