// Requests that protect versions by lineage. Three shards take part: the output's, which holds its
// lineage; each input's, which holds a pin; and the recipe's, to which the recipe's name hashes.
// All requests are idempotent.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/directory_messages.h"
#include "protocol/regeneration_options.h"

namespace rostrum {

inline constexpr size_t kMaxLineageInputCount = 1024;
// A version that would need more consecutive regenerations than this takes replicas.
inline constexpr uint32_t kMaxLineageDepth = 3;

Status ValidateLineage(const Lineage& lineage);

// The output for which an input is pinned. It may not have committed yet.
struct PinOwner {
  ObjectId output;
  RaftGroupId shard{};
  ReplicaId claim;             // The only claim with which the output may commit without replicas.
  uint32_t replica_count = 0;  // The protection that the input must keep.
};

struct PinInputReply {
  ObjectId input;
  uint32_t depth = 0;  // 0 if replicas protect the input.
  RunId run = 0;
};

// Keeps the bytes of a version, even after it retires, until the owner's shard releases them. Fails
// unless the version is live and as protected as the owner requires.
struct PinInputRequest {
  static constexpr MessageType kType{Plane::kConsensus, "PinInput"};
  using Reply = PinInputReply;

  RaftGroupId shard{};
  Epoch epoch{};
  VersionReference input;
  PinOwner owner;
  // If true, the version must have `checksum` or, without one, be in a stream that was never
  // deleted.
  bool checks_identity = false;
  std::optional<uint64_t> checksum;
};

// From an input's shard to an output's. The reply has the owners that will never need their pins.
// The claim of an output that has not committed is fenced first (I3). Only the queries that change
// or release something enter the log.
struct ResolvePinsRequest {
  static constexpr MessageType kType{Plane::kConsensus, "ResolvePins"};
  using Reply = std::vector<ObjectId>;

  struct Query {
    PinOwner owner;
    bool requires_release = false;  // The input has retired or is lost.
  };

  RaftGroupId shard{};
  Epoch epoch{};
  std::vector<Query> queries;
};

struct RecipeStatusRequest {
  static constexpr MessageType kType{Plane::kConsensus, "RecipeStatus"};
  using Reply = RecipeStatus;

  RaftGroupId shard{};
  std::string recipe;
};

// Both are random.
enum class WorkerId : uint64_t {};
enum class AssignmentId : uint64_t {};

struct RecipeJob {
  Lineage lineage;
  ObjectDescriptor output;
  uint64_t checksum = 0;
  // Set for a regeneration. Without it, the job only checks that the recipe is deterministic.
  std::optional<InputPins> pins;
  RegenerationOptions regeneration;
  // Without `pins`, one of these identifies the inputs.
  std::vector<ObjectId> input_objects;
  InputChecksums input_checksums;
  std::vector<RunId> input_runs;  // Those of `input_objects`. See InputPins.

  std::string GetStream() const;
};

// From an output's shard: versions that rely on `recipe`, with which its shard checks the workers.
struct ReportDependentsRequest {
  static constexpr MessageType kType{Plane::kConsensus, "ReportDependents"};
  using Reply = RecipeStatus;

  RaftGroupId shard{};
  std::string recipe;
  RaftGroupId output_shard{};
  std::vector<RecipeJob> dependents;  // At most one of each stream.
};

enum class JobOutcome : uint8_t {
  kPending,
  kReproduced,  // For a regeneration, the new copy has also committed.
  kMismatch,
  kFailed,      // The recipe raised an error, or the worker could not load an input.
  kAborted,     // An input has gone, or the output could not be stored.
  kNoCapacity,  // The output is right, but the space is full.
};

struct JobResult {
  JobOutcome outcome = JobOutcome::kPending;
  std::string message;
  std::set<WorkerId> mismatched_workers;  // In the reply to a RegenerateRequest.
};

// Has one of the recipe's workers regenerate the output. Repeat it while the result is kPending.
// The result is kMismatch if a worker that reproduces the stream's other outputs computed other
// bytes, and kFailed if there is no such worker.
struct RegenerateRequest {
  static constexpr MessageType kType{Plane::kConsensus, "Regenerate"};
  using Reply = JobResult;

  RaftGroupId shard{};
  RecipeJob job;
  std::set<WorkerId> mismatched_workers;  // From the last result. They do not run the job again.
  // Concurrent requests with one id share a success. A new id asks for another execution.
  std::optional<uint64_t> attempt_id;
  bool is_stream_failing = false;  // No worker could run the stream's last regeneration.
};

// Offers an output as a sample, which a worker on another node may recompute.
struct SampleNotice {
  static constexpr MessageType kType{Plane::kConsensus, "Sample"};

  RaftGroupId shard{};
  RecipeJob job;
  NodeId producer_node{};
  ClientId producer{};
};

enum class RecipeAssessment : uint8_t {
  kInsufficient,  // The put takes replicas.
  kAwaitsSample,  // Enough workers count, and one of them can verify the producer soon.
  kSufficient,
};

// Returns whether `recipe` can substitute for `replica_count` replicas in a put by `producer`.
struct AssessRecipeRequest {
  static constexpr MessageType kType{Plane::kConsensus, "AssessRecipe"};
  using Reply = RecipeAssessment;

  RaftGroupId shard{};
  std::string recipe;
  std::string stream;
  ClientId producer{};
  uint32_t replica_count = 0;
  // The put's output. With it, kAwaitsSample is delayed by up to the suspicion timeout.
  std::optional<SampleNotice> sample;
};

// One execution of a job by one worker.
struct JobAssignment {
  AssignmentId id{};
  ObjectId output;
  bool is_sample = false;  // The output is only compared, and not stored.
  std::string stream;
};

struct WorkerReport {
  std::string recipe;
  WorkerId worker{};
  JobAssignment last_assignment;  // An earlier leader may have made it.
  JobResult result;               // Of `last_assignment`.
  bool is_leaving = false;        // It still takes jobs, but no longer counts as protection.

  bool IsBusy() const {
    return last_assignment.id != AssignmentId{} && result.outcome == JobOutcome::kPending;
  }
};

struct WorkerInstruction {
  JobAssignment assignment;
  std::optional<RecipeJob> job;
  Duration report_interval{};  // The longest pause between the reports of a busy worker.
  bool may_exit = false;       // No output relies on this leaving worker.
  // A regeneration waits for this worker, so it aborts its job if that still waits for an input.
  bool should_abort_sample = false;
};

// A worker's heartbeat. The reply to an idle, known worker waits briefly for a job.
struct ReportWorkerRequest {
  static constexpr MessageType kType{Plane::kConsensus, "ReportWorker"};
  using Reply = WorkerInstruction;

  RaftGroupId shard{};
  WorkerReport report;
  std::optional<NodeId> node;  // Empty if no node is known to share the worker's host.
};

namespace session {

struct ReportWorkerRequest {
  static constexpr MessageType kType{Plane::kSession, "session.ReportWorker"};
  using Reply = WorkerInstruction;

  WorkerReport report;
  Duration timeout{};
};

}  // namespace session
}  // namespace rostrum
