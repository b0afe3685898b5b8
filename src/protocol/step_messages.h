// Requests to shards that find a stream's complete steps, and that divide them within a group. Only
// ReportReaderRequest is a log entry.
#pragma once

#include <compare>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/batch_messages.h"
#include "protocol/run_record.h"

namespace rostrum {

// Identifies a step's versions, also if a rollback lets the stream repeat its number.
struct StepKey {
  int64_t step = 0;
  Revision generation = 0;  // Of the last rollback to a lower step.

  auto operator<=>(const StepKey&) const = default;
};

// The names whose version of a step a reader has found lost, and has not read since.
using LostNames = std::set<std::string>;

// What a shard has applied of a stream.
struct StreamProgress {
  Epoch applied_epoch{};
  Epoch deletion_epoch{};        // The stream was not deleted after it.
  Epoch known_deletion_epoch{};  // Of its last deletion, unless the map has forgotten that.
  // One of its names has existed since the request's `start_epoch`, which precedes
  // `deletion_epoch`.
  bool has_existed_since_start = false;
  Revision record_revision = 0;
  Revision rollback_revision = 0;
  bool is_rolling_back = false;
  RunId run = 0;
  std::optional<int64_t> newest_complete_step;
  bool is_closed = false;
  bool is_fenced = false;
  bool retains_until_consumed = false;    // By the request's group.
  bool records_acknowledgements = false;  // StepSummary::was_acknowledged covers retired versions.
};

// The live versions of one step, lost ones included.
struct StepSummary {
  uint64_t version_count = 0;
  uint64_t unacknowledged_count = 0;  // By the request's group.
  uint64_t run_name_count = 0;        // 0 if the stream has had no run.
  RunId run = 0;
  Revision generation = 0;
  bool is_incomplete = false;            // The stream's runs have decided that it never completes.
  bool has_excess_names = false;         // Its run has had more names than its `name_count`.
  bool is_undecided = false;             // The run has not yet found it complete or incomplete.
  bool was_acknowledged = false;         // The request's group has acknowledged a version of it.
  bool was_wholly_acknowledged = false;  // Some shard has its part of an ack of the whole step.
  bool follows_rollback = false;         // Its run has had a rollback to a lower step.
};

struct ReadStepsReply {
  StreamProgress progress;
  std::map<int64_t, StepSummary> steps;  // Also has recent complete steps without a live version.
  std::optional<int64_t> last_step;      // If set, the steps beyond it were not visited.
  // The lowest step that remained after the rollbacks since `known_rollback_revision`.
  int64_t rollback_step = kMaxStep;
  // With `lists_versions`. The record of a lost version has only its name, number and run.
  std::vector<LookupResult> versions;
  std::optional<uint32_t> next_row;  // If set, further versions follow.
};

// A linearizable read of the steps from `min_step` to `max_step`.
struct ReadStepsRequest {
  static constexpr MessageType kType{Plane::kConsensus, "ReadSteps"};
  using Reply = ReadStepsReply;

  RaftGroupId shard{};
  std::string stream;
  Epoch epoch{};  // The shard first applies this map.
  int64_t min_step = kMinStep;
  int64_t max_step = kMaxStep;
  bool is_descending = false;
  uint32_t max_step_count = 1;
  std::string group;
  Revision known_rollback_revision = 0;
  bool lists_versions = false;  // Of `min_step`.
  uint32_t first_row = 0;       // If it is not 0, the reply has no `steps`.
  std::optional<Epoch> start_epoch;
};

// The following go to the stream's home shard.

// Returns once the stream's record has another revision, a step seems complete, a member releases
// a step, or `wait_time` has passed.
struct AwaitStepsRequest {
  static constexpr MessageType kType{Plane::kConsensus, "AwaitSteps"};
  using Reply = EmptyReply;

  RaftGroupId shard{};
  std::string stream;
  Revision known_revision = 0;
  Duration wait_time{};
};

// The number of names that have put `step` in `source_shard`. See CompletionDetector.
struct ReportStepCountRequest {
  static constexpr MessageType kType{Plane::kConsensus, "ReportStepCount"};
  using Reply = EmptyReply;

  RaftGroupId shard{};
  std::string stream;
  RaftGroupId source_shard{};
  RunId run = 0;
  int64_t step = 0;
  uint64_t name_count = 0;
};

struct StepGroupMemberId {
  std::string stream;
  std::string group;
  uint64_t id = 0;  // Random, and new in every subscription.
};

// For a member that shares the steps with others. A lease lasts for `failure_timeout`, and
// only the leader knows it, so members repeat theirs when they see another `table_id`.
struct LeaseStepsRequest {
  static constexpr MessageType kType{Plane::kConsensus, "LeaseSteps"};
  struct Reply {
    std::optional<StepKey> step;  // The first of `candidates` that no other member holds.
    uint64_t table_id = 0;
    bool is_undecided = false;  // A new leader does not know yet which steps are held.
  };

  RaftGroupId shard{};
  Epoch epoch{};  // The request fails with kNotFound if the stream was deleted after it.
  StepGroupMemberId member;
  std::vector<StepKey> held_steps;
  bool releases_steps = false;  // Ends the leases of `held_steps` instead of renewing them.
  std::vector<StepKey> candidates;
  uint64_t known_table_id = 0;
  bool is_query = false;  // Takes no lease on a candidate.
};

enum class ReaderReportKind : uint8_t {
  kStart,     // It will read every unconsumed step, so its predecessor's reports no longer count.
  kRead,      // It has acknowledged `step`.
  kConsumed,  // The versions of `step` have been acknowledged.
};

// For a collective reader. Fails with kFenced if one that started later has its rank or another
// size. It is idempotent.
struct ReportReaderRequest {
  static constexpr MessageType kType{Plane::kConsensus, "ReportReader"};
  static constexpr uint32_t kMaxSize = 65536;
  struct Reply {
    Duration start_time{};  // In log time.
    // Set, with those of all readers, if the report is kRead and every reader has read the same
    // versions of the step. The caller then acknowledges those, and reports kConsumed.
    std::optional<LostNames> lost_names;
  };

  RaftGroupId shard{};
  Epoch epoch{};  // As in LeaseStepsRequest.
  StepGroupMemberId member;
  uint32_t rank = 0;
  uint32_t size = 0;
  ReaderReportKind kind = ReaderReportKind::kStart;
  Duration start_time{};  // From the reply to kStart.
  StepKey step;
  LostNames lost_names;
  uint64_t version_digest = 0;  // Of the versions that the reader received. 0 before release 0.5.
};

}  // namespace rostrum
