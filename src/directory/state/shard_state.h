#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "directory/lineage/state/lineage_machine.h"
#include "directory/state/collective_groups.h"
#include "directory/state/name_state.h"
#include "directory/state/parked_versions.h"
#include "directory/state/put_history.h"
#include "directory/state/recovery_table.h"
#include "directory/state/shard_commands.h"
#include "directory/state/stream_sweeper.h"

namespace rostrum {

// The replicated state of one directory shard: a deterministic function of its log. It performs no
// I/O and reads no clock. Commands must have passed ValidateRequest.
class ShardState {
 public:
  ShardState() = default;
  ShardState(const ShardState&) = delete;
  ShardState& operator=(const ShardState&) = delete;

  // Returns the encoded Result<Command::Reply>, or nothing if it defers the entry.
  Bytes ApplyEntry(const ShardLogEntry& entry);
  // Releases 0.3 and 0.4 replayed the entries of 0.2 with larger memory estimates, and so refused
  // other puts in a full shard. Only the first later entry shows whether one of them has continued
  // this log, so the entries from the first such decision wait for it.
  const std::vector<ShardLogEntry>& deferred_entries() const { return deferred_entries_; }
  // `next_rules` are those of the entry that follows them.
  void ApplyDeferredEntries(ShardRules next_rules);
  // Call it between entries while `replicas().HasStaleHealth()`, when the counters are inexact. The
  // result of no entry depends on it.
  void RefreshHealth();
  // The effects of the last entry or refresh.
  const ShardEffects& effects() const { return effects_; }

  Duration time() const { return time_; }
  // The log time of the last entry that did more than advance the time. It is not replicated.
  Duration GetActivityTime() const { return activity_time_.value_or(time_); }
  // The log time of the last stop or cold start of the space.
  std::optional<Duration> phase_change_time() const { return phase_change_time_; }
  // The log time at which the shard learned of the space's last recovery, or 0.
  Duration recovery_time() const { return recovery_time_; }
  const ClusterMap& map() const { return map_; }
  // True if `name` has existed since `epoch`, so that its stream was not deleted afterwards.
  bool HasExistedSince(std::string_view name, Epoch epoch) const;
  uint64_t memory_budget_bytes() const { return memory_budget_bytes_; }
  const Catalog& catalog() const { return catalog_; }
  const ClaimTable& claims() const { return claims_; }
  const LineageTable& lineage() const { return lineage_; }
  const StreamCounters& counters() const { return counters_; }
  const ReplicaTracker& replicas() const { return replicas_; }
  uint64_t GetMemoryBytes() const {
    return catalog_.memory_bytes() + lineage_.memory_bytes() + runs_.memory_bytes();
  }
  const RunTable& runs() const { return runs_; }
  const Retention& retention() const { return retention_; }
  const ParkedVersions& parked() const { return parked_; }
  const CollectiveGroups& collective_groups() const { return collective_groups_; }
  const RecoveryTable& recovery() const { return recovery_; }

  // True while a change of a stream has not reached all of its versions.
  bool IsSweeping() const { return sweeper_.HasWork(); }
  // Returns the log time at which the state changes without a request.
  std::optional<Duration> GetNextDeadline() const;

 private:
  friend class ShardSnapshotSource;
  friend class ShardRestorer;

  bool MustDeferEntry(const ShardLogEntry& entry) const;
  Bytes ApplyEntryNow(const ShardLogEntry& entry);

  Result<CommitReply> Apply(const CommitRequest& request);
  Result<EmptyReply> Apply(const AckRequest& request);
  Result<AckBatchRequest::Reply> Apply(const AckBatchRequest& request);
  Result<EmptyReply> Apply(const ParkVersionRequest& request) {
    return parked_.Apply(request, map_);
  }
  Result<uint64_t> Apply(const RetryParkedRequest& request) { return parked_.Apply(request); }
  Result<ReportReaderRequest::Reply> Apply(const ReportReaderRequest& request) {
    return collective_groups_.Apply(request);
  }
  Result<EmptyReply> Apply(const RestoreNameRequest& request);
  Result<RestoreNameBatchRequest::Reply> Apply(const RestoreNameBatchRequest& batch);
  Result<EmptyReply> Apply(const RetireRequest& request);
  Result<RetireMatchingRequest::Reply> Apply(const RetireMatchingRequest& request);
  Result<RetireAfterStepRequest::Reply> Apply(const RetireAfterStepRequest& request);
  Result<OfferReplicasRequest::Reply> Apply(const OfferReplicasRequest& request);
  Result<EmptyReply> Apply(const ReportBadReplicaRequest& request);
  Result<EmptyReply> Apply(const UpdateMapCommand& command);
  Result<EmptyReply> Apply(const ConfirmDropsCommand& command);
  Result<EmptyReply> Apply(const MarkLostCommand& command);
  Result<uint64_t> Apply(const RetireLostCommand& command);
  Result<EmptyReply> Apply(const RebootstrapShardCommand& command);
  Result<EmptyReply> Apply(const OpenShardCommand& command);
  Result<EmptyReply> Apply(const TickCommand& command);
  Result<Duration> Apply(const ChecksumCommand& /*command*/) { return time_; }
  Result<EmptyReply> Apply(const DecideRunRecordCommand& command) { return runs_.Apply(command); }
  Result<EmptyReply> Apply(const ApplyRunRecordCommand& command) { return runs_.Apply(command); }
  Result<EmptyReply> Apply(const RestoreRunsRequest& request);
  Result<EmptyReply> Apply(const MarkRestoreRequest& request) {
    is_restoring_space_ = request.is_restoring;
    return EmptyReply{};
  }
  Result<EmptyReply> Apply(const CheckRetentionCommand& command);
  Result<PinInputReply> Apply(const PinInputRequest& request);
  template <typename LineageCommand>
  Result<typename LineageCommand::Reply> Apply(const LineageCommand& command) {
    return lineage_machine_.Apply(command);
  }

  Result<CommitReply> RepeatDecision(const PutHistory::Row& put, const CommitRequest& request,
                                     std::optional<NameId> name) const;
  // An error of this check is final for the put. After one of CheckAdmission, a retry can commit.
  Status CheckSequenceAndStream(const CommitRequest& request, std::optional<NameId> name) const;
  Status CheckAdmission(const CommitRequest& request) const;
  bool HasMemoryFor(std::string_view name, uint64_t exempt_bytes = 0) const;
  bool HasMemoryForRestore(std::string_view name) const;
  Result<EmptyReply> RestoreName(const RestoreNameRequest& request);
  void ForgetRolledBackSteps(const CommitRequest& request, NameId name);
  CommitReply MakeCommitReply(VersionId id) const;
  CommitReply PublishVersion(const CommitRequest& request, NameId name,
                             const ReplicaList& replicas);
  // Fails with kNotFound unless `version` of `name` is live or retired.
  Result<NameId> FindPublishedName(const std::string& name, Version version, Epoch call_epoch);
  // Adds a name that the shard lacks, if a recovery may have lost its versions. `is_confirmed`
  // means that the name has been put.
  void AddLostName(const std::string& name, bool is_confirmed);
  void EndIncarnations(const UpdateMapCommand& command);

  ShardRules rules_{};  // Of the entry that is being applied.
  Duration time_{};
  std::optional<Duration> activity_time_;
  ClusterMap map_;
  uint64_t memory_budget_bytes_ = 0;
  std::optional<Duration> phase_change_time_;
  Duration recovery_time_{};
  std::vector<ShardLogEntry> deferred_entries_;
  PartialHistories partial_histories_;
  bool is_restoring_space_ = false;
  Catalog catalog_;
  PutHistory puts_{catalog_, rules_};
  RecoveryTable recovery_{map_};
  ClaimTable claims_;
  ParkedVersions parked_{catalog_};
  LineageTable lineage_;
  ShardEffects effects_;
  StreamCounters counters_{map_, catalog_};
  ReplicaTracker replicas_{rules_, map_, catalog_, claims_, lineage_, counters_, effects_};
  RunTable runs_{rules_, time_, map_, catalog_};
  CollectiveGroups collective_groups_{time_, map_, runs_};
  Retention retention_{rules_, map_, catalog_, lineage_, replicas_, runs_};
  StreamSweeper sweeper_{catalog_, counters_, replicas_, retention_};
  LineageMachine lineage_machine_{time_, catalog_, lineage_, replicas_, retention_, rules_};
};

}  // namespace rostrum
