#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "directory/runs/state/run_commands.h"
#include "directory/state/catalog.h"
#include "directory/state/delta_coded_map.h"
#include "directory/state/shard_commands.h"
#include "directory/state/snapshot_map.h"
#include "directory/subscription/event_source.h"
#include "protocol/cluster_map.h"
#include "protocol/directory_messages.h"
#include "protocol/recovery_generation.h"
#include "protocol/run_restore_messages.h"

namespace rostrum {

// What one shard knows about the runs of a stream. Snapshots store it, so only append to it.
struct StreamRuns {
  struct StartedRun {
    RunDefinition definition;
    Duration start_time{};  // The log time after which this shard's commits belong to the run.
  };

  RunRecord decided_record;  // Only on the home shard.
  RunRecord record;          // The one in effect on this shard.
  std::vector<StartedRun> runs;
  std::vector<Rollback> rollbacks;  // Oldest first.
  PendingSteps pending_steps;
  std::set<int64_t> incomplete_steps;  // Below the newest complete step, and with live versions.
  Duration record_time{};              // The log time at which `record` took effect.
  bool is_derived = false;             // Only before kRelease5. See RunTable::IsStreamDerived.
  // The newest complete steps, in order. They judge the late put of a name beyond `name_count`.
  std::vector<int64_t> complete_steps;
  uint64_t import_id = 0;      // Only on the home shard. See RestoreRunsRequest.
  uint64_t refusal_count = 0;  // Of BeginRunRequests. Only on the home shard.
  // ShardRules::kRelease3 sets this instead of Rollback::is_merged, to the newest such revision.
  Revision merged_revision = 0;
  // The runs and rollbacks up to this revision, and the versions that committed up to this log
  // time, were imported from a space in which a recovery may have lost later steps.
  Revision imported_recovery_revision = 0;
  std::optional<Duration> imported_recovery_time;
  // While an import is unfinished, the log time of its last reservation. Only on the home shard.
  std::optional<Duration> import_renewal_time;
  NameStatistics name_statistics;
  // By group, the newest steps of which it has acknowledged a version, in order. They tell a
  // consumed step from one that retired unread. An import or an earlier release has none.
  std::map<std::string, std::vector<int64_t>> acknowledged_steps;
  bool records_acknowledged_steps = false;
  uint64_t merged_rollback_count = 0;  // The total size of Rollback::merged_rollbacks.
  // By group. Its `acknowledged_steps` above this one had AckRequest::covers_whole_step.
  std::map<std::string, int64_t> max_partly_acknowledged_steps;

  bool HasOnlyDerivedFlag() const {
    return is_derived && record.revision == 0 && decided_record.revision == 0 && runs.empty() &&
           !import_renewal_time && !imported_recovery_time && import_id == 0;
  }

  // `generation` is that of the stream's latest recovery in this space, or 0.
  bool HasRunBeforeRecovery(RecoveryGeneration generation) const {
    const Revision revision = std::max(record.run.revision, record.rollback.revision);
    return record.run.id != 0 &&
           (revision <= imported_recovery_revision || GetRecoveryGeneration(revision) < generation);
  }

  bool IsMerged(const Rollback& rollback) const {
    return rollback.is_merged ||
           (rollback.log_times.empty() && rollback.revision <= merged_revision);
  }
};

// The replicated state of runs on one shard: the fence, the step counts and the rollbacks.
class RunTable {
 public:
  // Older rollbacks of a stream reach a subscription as one event, if they have the same patterns.
  static constexpr size_t kMaxRollbackCount = 1024;
  // Of Rollback::merged_rollbacks. Beyond it, the oldest ones are forgotten, except for the lowest.
  static constexpr size_t kMaxMergedRollbackCount = 65536;
  // From this count, a rollback with a new pattern is refused, unless it covers the stream.
  static constexpr size_t kMaxStoredRollbackCount = 32 * kMaxRollbackCount;
  // A put that lags by more complete steps than this is refused.
  static constexpr size_t kMaxCompleteStepCount = 1024;

  using StreamMap = SnapshotMap<StreamRuns>::Rows;
  using RunIdMap = SnapshotMap<RunId>::Rows;

  RunTable(const ShardRules& rules, const Duration& time, const ClusterMap& map, Catalog& catalog)
      : rules_(rules), time_(time), map_(map), catalog_(catalog) {}

  // Has the streams that have had a run, a rollback or an import.
  const StreamMap& streams() const { return streams_.rows(); }
  // True if a version of `stream` on this shard has had the sequence of an event.
  bool IsStreamDerived(std::string_view stream) const;
  // Has those streams as keys, except for the ones with StreamRuns::is_derived.
  const DeltaCodedMap& derived_streams() const { return derived_streams_; }
  // `name` is an object name, a pattern or a stream.
  const StreamRuns& GetStream(std::string_view name) const;
  // By stream, the highest id of a run that ended with a deletion.
  const RunIdMap& last_deleted_runs() const { return last_deleted_runs_.rows(); }
  RunId GetLastDeletedRun(std::string_view stream) const;
  // An estimate that is equal on all replicas.
  uint64_t memory_bytes() const { return memory_bytes_ + derived_streams_.memory_bytes(); }
  // Makes `memory_bytes` count as release 0.2 did. It visits every stream.
  void UseRelease2Sizes(bool uses_release2_sizes);

  Result<EmptyReply> Apply(const DecideRunRecordCommand& command);
  Result<EmptyReply> Apply(const ApplyRunRecordCommand& command);
  Result<EmptyReply> Apply(const RestoreRunsRequest& request);
  void DeleteStream(const std::string& stream);
  // Moves a stream to `derived_streams` if an earlier release has added its entry only for that.
  void CompactDerivedStream(const std::string& stream);

  Status CheckRollbackLimit(const std::string& pattern) const;
  // Checks a put's run and step. An error is final for the put.
  Status CheckCommit(const CommitRequest& request, std::optional<NameId> name_id) const;
  // Call after CheckCommit. Fails with kUnavailable while a stream's first begin_run, which may
  // still be refused, has fenced it.
  Status CheckProvisionalFence(const CommitRequest& request) const;
  // Fails with kBackpressure if the put would take the counts of its stream's pending steps beyond
  // their share of the shard's budget.
  Status CheckPendingStepLimit(const CommitRequest& request, uint64_t memory_budget_bytes) const;
  void CountCommit(const CommitRequest& request, VersionId id);
  // Call before the acknowledged versions retire.
  void RecordAcknowledgedSteps(NameId name, const AckRequest& request);
  // Call before a rollback retires the version.
  void CountRollback(VersionId id);

  // Run 0 has the name_count of the run that replaced it.
  RunDefinition GetRunOf(VersionId id) const;
  // True if `keep_steps` newer steps than that of the version are complete and were found readable.
  bool IsBelowFloor(VersionId id, uint64_t keep_steps) const;
  // True if `step` was rolled back, and the name has not reached it again.
  bool IsAwaitingRepeat(const NameRow& name, int64_t step) const;
  // Returns the lowest step of the rollbacks of `name` after `revision`, or kMaxStep.
  int64_t GetRollbackStep(std::string_view name, Revision revision) const;
  // These two count retired versions, but no rolled-back ones. A step that the name may have put,
  // but has forgotten, also counts, and is added to `forgotten_steps`.
  std::vector<int64_t> SelectPublishedSteps(NameId name, std::vector<int64_t> steps,
                                            std::vector<int64_t>* forgotten_steps = nullptr) const;
  std::optional<int64_t> FindLowestPublishedStep(NameId name) const;
  StepCompleteness GetCompleteness(std::string_view name, int64_t step) const;

  // Returns false if the table has `stream` already.
  bool RestoreStream(const std::string& stream, StreamRuns runs);

 private:
  friend class ShardSnapshotSource;
  friend class ShardRestorer;

  uint64_t EstimateMemory(std::string_view stream, const StreamRuns& runs) const;
  void MarkStreamDerived(std::string_view stream);
  // Every change of a stream goes through this, which keeps `memory_bytes_` up to date.
  template <typename Function>
  void UpdateStream(std::string_view stream, Function update);
  void RecordDeletedRun(const std::string& stream, RunId run);
  Status CheckNotDeleted(const std::string& stream, Epoch call_epoch) const;
  bool HasLiveVersion(const std::string& stream, int64_t step) const;
  bool HasLiveVersion(NameId name, int64_t step) const;
  Status CheckStepExceeds(const CommitRequest& request, std::optional<NameId> name_id,
                          int64_t bound, std::string_view bound_description) const;
  void AppendRollback(const std::string& stream, const Rollback& rollback, StreamRuns& runs) const;
  // Call after the live versions of `rollback` have retired, and before it is appended.
  void UncountRetiredVersions(const std::string& stream, const Rollback& rollback,
                              StreamRuns& runs) const;
  void AdoptRecord(const std::string& stream, const RunRecord& record, StreamRuns& runs) const;
  void RestoreRuns(const RestoreRunsRequest& request, StreamRuns& runs) const;
  void CountName(VersionId id, bool has_earlier_step, StreamRuns& runs);
  void DecidePendingSteps(const std::string& stream, StreamRuns& runs) const;
  void PruneIncompleteSteps(const std::string& stream, std::set<int64_t>& steps) const;

  const ShardRules& rules_;
  const Duration& time_;
  const ClusterMap& map_;
  Catalog& catalog_;
  SnapshotMap<StreamRuns> streams_;
  SnapshotMap<RunId> last_deleted_runs_;
  // Compressed, because each output may be in a stream of its own.
  DeltaCodedMap derived_streams_;
  bool uses_release2_sizes_ = false;
  uint64_t memory_bytes_ = 0;
};

}  // namespace rostrum
