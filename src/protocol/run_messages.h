// Requests about runs and steps. All are idempotent. docs/runs.md describes the protocol.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/message.h"
#include "protocol/records.h"
#include "protocol/run_record.h"

namespace rostrum {

// The following four go to the stream's home shard, which is that of the name `stream`. After
// kUnavailable, the caller repeats them.

struct RunState {
  RunStatus run;
  Epoch epoch{};
  uint64_t refusal_count = 0;
};

// A linearizable read.
struct GetRunRequest {
  static constexpr MessageType kType{Plane::kConsensus, "GetRun"};
  using Reply = RunState;

  RaftGroupId shard{};
  std::string stream;
};

// Replaces `previous_run`. The reply is empty, and the request has no effect, if another request
// has replaced that run, one was refused since `refusal_count` was read, or the stream was deleted
// after `call_epoch`. Fails with kFenced if an earlier request with the same `token` began a run
// that is no longer the current one. If the run has a step but no names, the caller lists those
// with session::ListPublishersRequest.
struct BeginRunRequest {
  static constexpr MessageType kType{Plane::kConsensus, "BeginRun"};
  using Reply = std::optional<Run>;

  RaftGroupId shard{};
  std::string stream;
  uint64_t name_count = 0;
  uint64_t token = 0;
  RunId previous_run = 0;
  Epoch call_epoch{};
  uint64_t refusal_count = 0;
  LossPolicy loss_policy = LossPolicy::kFail;
  std::optional<int64_t> max_kept_step;  // See BeginRunOptions.
};

struct RollBackRequest {
  static constexpr MessageType kType{Plane::kConsensus, "RollBack"};
  using Reply = EmptyReply;

  RaftGroupId shard{};
  std::string pattern;
  int64_t step = 0;
  std::vector<ShardClock> clocks;  // Versions that committed after these are not retired.
};

struct FindCompleteStepRequest {
  static constexpr MessageType kType{Plane::kConsensus, "FindCompleteStep"};
  using Reply = std::optional<int64_t>;

  RaftGroupId shard{};
  std::string pattern;
  uint64_t name_count = 0;
  Epoch epoch{};  // The answer reflects a map at least as new.
  LossPolicy loss_policy = LossPolicy::kFail;
  // `pattern` is a stream, and a step counts whether or not its versions are readable.
  bool finds_newest_step_of_stream = false;
};

// Tells the home shard that the sender's pending steps have changed.
struct ReportStepsRequest {
  static constexpr MessageType kType{Plane::kConsensus, "ReportSteps"};
  using Reply = EmptyReply;

  RaftGroupId shard{};
  std::string stream;
};

// The home shard sends the following requests to every shard.

// For each step of the current run that is neither complete nor incomplete, the number of names
// that have committed it. Loss and retention never lower a count.
using PendingSteps = std::map<int64_t, uint64_t>;

struct SyncRunRecordReply {
  static constexpr size_t kMaxStepCount = 1024;

  Duration log_time{};
  PendingSteps pending_steps;             // The lowest kMaxStepCount above `start_after_step`.
  std::optional<RunRecord> newer_record;  // Set if the shard has a higher revision.
  bool has_versions = false;
  bool is_derived = false;     // A version has had the sequence of an event.
  RunId last_deleted_run = 0;  // The highest id that ended with a deletion of the stream.
  std::optional<int64_t> max_pending_step;
  std::optional<Epoch> closure_epoch;  // Set if the stream is closed in the shard's map.
  NameStatistics name_statistics;
};

// Returns once the shard has applied `record` or a newer one, and finished its rollback.
struct SyncRunRecordRequest {
  static constexpr MessageType kType{Plane::kConsensus, "SyncRunRecord"};
  using Reply = SyncRunRecordReply;

  RaftGroupId shard{};
  std::string stream;
  Epoch epoch{};  // The shard first applies this map, and refuses if it deleted the stream later.
  RunRecord record;
  int64_t start_after_step = kMinStep;
};

// Counts the names that have a live version of one step.
struct StepCount {
  uint64_t readable_count = 0;
  uint64_t regenerable_count = 0;  // Readable once a recipe's worker has run.
  // Neither readable nor lost: a get would wait for a holder to return, or for the loss.
  uint64_t undecided_count = 0;
  uint64_t lost_count = 0;
  uint64_t unassessed_count = 0;
  uint64_t run_name_count = 0;  // The name_count of the step's run; 0 if the stream has had none.
  std::set<NodeId> holders;  // Has one for each readable version, if the request `lists_holders`.
  // The former holders of each lost version, if the request `lists_holders`.
  std::map<NodeId, std::vector<ObjectId>> lost_objects;
  bool precedes_recovery = false;  // A version committed before the space's last recovery.
  // The names of the regenerable versions' pinned inputs, if the request `lists_holders`.
  std::map<ObjectId, std::string> inputs;
  // A recovery, possibly of an exporting space, skipped higher numbers of a version's name.
  bool precedes_skipped_versions = false;
  std::vector<std::string> names;  // Of the assessed versions, if the request `lists_names`.
  uint64_t retired_count = 0;      // The versions that have retired since the request's start time.
  // The pinned inputs of each lost version that has any, if the request `lists_holders`.
  std::map<ObjectId, std::map<ObjectId, std::string>> lost_output_inputs;

  uint64_t GetTotal() const {
    return readable_count + regenerable_count + undecided_count + lost_count + unassessed_count;
  }
  bool operator==(const StepCount&) const = default;
};

using StepCounts = std::map<int64_t, StepCount, std::greater<>>;

// A linearizable read of the `limit` highest steps up to `max_step`.
struct CountStepsRequest {
  static constexpr MessageType kType{Plane::kConsensus, "CountSteps"};
  using Reply = StepCounts;

  RaftGroupId shard{};
  std::vector<std::string> patterns;  // No name matches two of them.
  int64_t max_step = kMaxStep;
  uint32_t limit = 0;
  uint32_t assessed_step_count = 0;  // Below this many steps, versions may be left unassessed.
  Epoch epoch{};                     // The shard first applies this map.
  std::vector<NodeId> suspects;      // Sorted. Their replicas do not make a version readable.
  bool lists_holders = false;
  // Also lists the steps of the stream's superseded versions, without counting those versions.
  bool lists_superseded_steps = false;
  bool lists_names = false;
  // Log times by shard, or empty. Fails with kUnavailable if the shard no longer knows every
  // retirement after its own.
  std::vector<Duration> start_times;
};

// A linearizable read of the names of the pinned inputs from which `object` can be regenerated. The
// reply has no value if it cannot.
struct ListPinnedInputsRequest {
  static constexpr MessageType kType{Plane::kConsensus, "ListPinnedInputs"};
  using Reply = std::optional<std::map<ObjectId, std::string>>;

  RaftGroupId shard{};
  ObjectId object;
  bool ignores_failure = false;  // Also if its last regeneration has failed.
};

struct PublisherCounts {
  std::map<int64_t, uint64_t> name_counts;  // By requested step.
  std::optional<int64_t> lowest_step;       // Whether or not it was requested.
  std::string last_name;                    // Empty on the last page.
  // The part of `name_counts` that no longer remembers whether it put the step.
  std::map<int64_t, uint64_t> forgotten_counts;
  std::optional<int64_t> max_forgotten_step;  // Whether or not it was requested.
  std::vector<std::string>
      names;  // Those that have a requested step, if the request `lists_names`.
};

// A linearizable read of the steps that one page of the matching names after `start_after` have
// put, whether or not the versions have retired. Rolled-back steps do not count.
struct CountPublishersRequest {
  static constexpr MessageType kType{Plane::kConsensus, "CountPublishers"};
  using Reply = PublisherCounts;

  RaftGroupId shard{};
  std::string pattern;
  std::vector<int64_t> steps;
  std::string start_after;
  bool lists_names = false;
};

namespace session {

struct GetRunRequest {
  static constexpr MessageType kType{Plane::kSession, "session.GetRun"};
  using Reply = RunState;

  std::string stream;
  Duration timeout{};
};

struct BeginRunRequest {
  static constexpr MessageType kType{Plane::kSession, "session.BeginRun"};
  using Reply = std::optional<Run>;

  rostrum::BeginRunRequest shard_request;
  Duration timeout{};
};

// Lists the names that have put `step`, in pages. It visits every name of the stream.
struct ListPublishersRequest {
  static constexpr MessageType kType{Plane::kSession, "session.ListPublishers"};
  struct Cursor {
    uint32_t scan_index = 0;  // Each pattern of the stream is scanned in each shard.
    std::string start_after;
  };
  struct Reply {
    std::vector<std::string> names;
    std::optional<Cursor> next_cursor;
  };

  std::string stream;
  int64_t step = 0;
  Cursor cursor;
  Duration timeout{};
};

}  // namespace session
}  // namespace rostrum
