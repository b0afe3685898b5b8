// The entries of a directory shard's log. This is a stored format: only append to it.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "directory/lineage/state/lineage_table.h"
#include "directory/runs/state/run_commands.h"
#include "protocol/ack_messages.h"
#include "protocol/batch_messages.h"
#include "protocol/cluster_map.h"
#include "protocol/lineage_messages.h"
#include "protocol/name_restore_messages.h"
#include "protocol/parking_messages.h"
#include "protocol/run_restore_messages.h"
#include "protocol/step_messages.h"

namespace rostrum {

// The changes between two cluster maps that a shard's decisions depend on.
struct UpdateMapCommand {
  using Reply = EmptyReply;

  struct Node {
    DomainId domain{};
    Incarnation incarnation{};
    NodeState state = NodeState::kUp;
    Epoch join_epoch{};
    std::string rack;  // Empty before release 0.5.

    bool operator==(const Node&) const = default;
  };

  Epoch base_epoch{};  // The command has no effect on a map with another epoch.
  Epoch epoch{};
  SpacePhase phase = SpacePhase::kRunning;
  Epoch phase_epoch{};
  uint32_t tolerated_failures = 0;
  uint16_t shard_count = 0;
  uint64_t memory_budget_bytes = 0;
  // An empty value removes the entry.
  std::map<NodeId, std::optional<Node>> nodes;
  std::map<std::string, std::optional<StreamEntry>> streams;
  Epoch forgotten_deletion_epoch{};
};

// Records that holders have deleted dropped replicas.
struct ConfirmDropsCommand {
  using Reply = EmptyReply;

  struct Confirmation {
    NodeId node{};
    Incarnation incarnation{};
    Generation decided_below{};
    std::vector<Generation> generations;
  };

  std::vector<Confirmation> confirmations;
};

// Marks those of `objects` as lost that have no live replica.
struct MarkLostCommand {
  using Reply = EmptyReply;

  std::vector<ObjectId> objects;
  Epoch probe_epoch{};  // Of the shard's map before the holders were probed.
};

// Retires those of `objects` that are still lost.
struct RetireLostCommand {
  using Reply = uint64_t;  // Their count.

  std::vector<ObjectId> objects;
  Duration call_log_time{};  // Versions that committed later are not retired.
};

// The versions that a cut pins: those that had committed at `log_time`, and were at most `max_age`
// old.
struct CutScope {
  uint64_t id = 0;
  std::set<std::string> streams;  // Empty means all.
  Duration log_time = Duration::max();
  Duration max_age = Duration::max();
};

// Runs one step of the StreamSweeper. On an idle shard it also carries the time for min_age and for
// the eviction of put ids.
struct TickCommand {
  using Reply = EmptyReply;

  std::vector<ObjectId> surplus_objects;  // These drop the replicas that they do not need.
  std::vector<std::string> idle_names;    // These are reclaimed, unless they have a live version.
  std::optional<uint64_t> reclaimed_name_bytes;  // As measured on the leader.
  std::optional<CutScope> cut;  // For CutPins. It has no effect on the replicated state.
  std::vector<std::string> derived_streams;  // See RunTable::CompactDerivedStream.
};

struct ReleasePinsCommand {
  using Reply = EmptyReply;

  std::vector<PinKey> pins;
};

// Makes versions that rely on lineage take replicas.
struct ConvertOutputsCommand {
  using Reply = EmptyReply;

  std::vector<ObjectId> objects;
  bool is_urgent = true;  // See OutputState::kConvertingAtLowPriority.
};

// Allows a version that relies on lineage to become lost.
struct FailRegenerationCommand {
  using Reply = EmptyReply;

  ObjectId object;
  std::string reason;
  bool is_final = false;  // No further attempt is made. Only logs of format 1 set it.
};

// Records that `worker` has, or has not, reproduced an output in `stream`.
struct RecordTrustCommand {
  using Reply = EmptyReply;

  std::string recipe;
  RecipeTrust trust = RecipeTrust::kUnverified;
  Duration run_time{};
  std::optional<WorkerId> worker;  // Empty in a log of format 1.
  std::string stream;
  std::vector<WorkerId> expired_workers;  // The recipe's row forgets them.
};

// Commits before `worker` receives the regeneration of `output`.
struct RecordAssignmentCommand {
  using Reply = EmptyReply;

  std::string recipe;
  WorkerId worker{};
  ObjectId output;
  std::vector<WorkerId> expired_workers;  // The recipe's row forgets them.
};

// Has every replica compute the checksum of its state at this entry.
struct ChecksumCommand {
  using Reply = Duration;  // The entry's log time, which identifies the checksum.
};

// The first entry of a generation. The uncommitted entries of the surviving log follow it.
struct RebootstrapShardCommand {
  using Reply = EmptyReply;

  RecoveryGeneration generation{};
};

// Follows those entries, and precedes every request of the generation.
struct OpenShardCommand {
  using Reply = EmptyReply;

  RecoveryGeneration generation{};
};

using ShardCommand = std::variant<
    CommitRequest, AckRequest, RetireRequest, RetireAfterStepRequest, OfferReplicasRequest,
    ReportBadReplicaRequest, UpdateMapCommand, ConfirmDropsCommand, MarkLostCommand, TickCommand,
    PinInputRequest, ResolvePinsRequest, ReleasePinsCommand, ConvertOutputsCommand,
    FailRegenerationCommand, RecordTrustCommand, RestoreNameRequest, RecordAssignmentCommand,
    DecideRunRecordCommand, ApplyRunRecordCommand, CheckRetentionCommand, ChecksumCommand,
    RebootstrapShardCommand, OpenShardCommand, RestoreRunsRequest, RetireLostCommand,
    AckBatchRequest, RetireMatchingRequest, ParkVersionRequest, RetryParkedRequest,
    ReportReaderRequest, RestoreNameBatchRequest, MarkRestoreRequest>;

// An entry applies by the rules of the build that proposed it, so that a replica which replays it
// after an upgrade reaches the same state as one whose snapshot includes it.
enum class ShardRules : uint8_t {
  kRelease1,
  kRelease2,
  kRelease3,
  kRelease3Revision2,
  kRelease3Revision3,
  kRelease4,
  kRelease5
};
inline constexpr ShardRules kCurrentShardRules = ShardRules::kRelease5;

struct ShardLogEntry {
  // Log time: the sum of the intervals that the shard's leaders have measured on their monotonic
  // clocks. It never runs ahead of real time, so clock skew cannot retire a version early.
  Duration time{};
  ShardCommand command;
  ShardRules rules = ShardRules::kRelease1;
};

}  // namespace rostrum
