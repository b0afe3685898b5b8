// Restores the runs of a stream from an archive or a checkpoint.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/run_messages.h"

namespace rostrum {

// The runs of a stream, independent of its division into shards. Archives and logs store it, so
// only append to it.
struct RunHistory {
  RunRecord record;
  std::vector<RunDefinition> runs;  // Oldest first, like the rollbacks.
  std::vector<Rollback> rollbacks;
  PendingSteps pending_steps;
  std::set<int64_t> incomplete_steps;
  bool is_derived = false;
  std::vector<int64_t> complete_steps;
  // A recovery may have lost complete steps after the latest run or rollback began.
  bool has_run_before_recovery = false;
  // Likewise after the commit of a live version that has a step.
  bool has_steps_before_recovery = false;

  // False if it has at most `is_derived`.
  bool NeedsEveryShard() const { return record.revision != 0 || has_steps_before_recovery; }
};

// A running import repeats its reservation several times within this time.
inline constexpr Duration kImportLeaseTime = std::chrono::seconds(5);

enum class ImportState : uint8_t { kUnchanged, kUnfinished, kFinished };

// Idempotent. Fails with kUnavailable if the stream was deleted after `call_epoch`.
struct RestoreRunsRequest {
  static constexpr MessageType kType{Plane::kConsensus, "RestoreRuns"};
  using Reply = EmptyReply;

  RaftGroupId shard{};
  std::string stream;
  Epoch call_epoch{};
  // Later commits belong to the last of these, although they name no run.
  std::vector<RunDefinition> started_runs;
  // Takes effect, apart from its `runs`. Its pending steps are this shard's share.
  std::optional<RunHistory> history;
  // If not 0, reserves the stream for this import until its deletion. The request fails with
  // kAlreadyExists if another import has done so, or the stream has had a run or a rollback.
  uint64_t import_id = 0;
  // If not 0, the request only records that this run ended with a deletion of the stream.
  RunId last_deleted_run = 0;
  // For the home shard. kUnfinished needs `import_id`, and has no effect after kFinished.
  ImportState import_state = ImportState::kUnchanged;
  Bytes collective_groups;  // For the home shard. See CollectiveGroups::ExportGroups.
};

namespace session {

struct RestoreRunsRequest {
  static constexpr MessageType kType{Plane::kSession, "session.RestoreRuns"};
  using Reply = EmptyReply;

  rostrum::RestoreRunsRequest shard_request;
  Duration timeout{};
};

}  // namespace session
}  // namespace rostrum
