#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "directory/put_history.h"
#include "directory/replica_tracker.h"
#include "directory/retention_policy.h"
#include "directory/shard_commands.h"

namespace rostrum {

// The replicated state of one directory shard: a deterministic function of its log. It performs no
// I/O and reads no clock. Commands must have passed ValidateRequest.
class ShardState {
 public:
  static constexpr size_t kMaxGroupsPerName = 1024;
  // A group's acknowledgements of one name have at most this many ranges, and two per live version.
  static constexpr size_t kMaxRetiredAckRangeCount = 1024;

  ShardState() = default;
  ShardState(const ShardState&) = delete;
  ShardState& operator=(const ShardState&) = delete;

  // Returns the encoded Result<Command::Reply>.
  Bytes ApplyEntry(const ShardLogEntry& entry);
  // The effects of the last entry.
  const ShardEffects& effects() const { return effects_; }

  Duration time() const { return time_; }
  // The log time of the last stop or cold start of the space.
  std::optional<Duration> phase_change_time() const { return phase_change_time_; }
  const ClusterMap& map() const { return map_; }
  const Catalog& catalog() const { return catalog_; }
  const ClaimLedger& claims() const { return claims_; }
  const StreamCounters& counters() const { return counters_; }
  const ReplicaTracker& replicas() const { return replicas_; }

  // Returns the log time at which the state changes without a request.
  std::optional<Duration> GetNextDeadline() const;

 private:
  friend class ShardSnapshotSource;
  friend class ShardRestorer;

  Result<CommitReply> Apply(const CommitRequest& request);
  Result<EmptyReply> Apply(const AckRequest& request);
  Result<EmptyReply> Apply(const RetireRequest& request);
  Result<EmptyReply> Apply(const RetireAfterStepRequest& request);
  Result<OfferReplicasRequest::Reply> Apply(const OfferReplicasRequest& request);
  Result<EmptyReply> Apply(const ReportBadReplicaRequest& request);
  Result<EmptyReply> Apply(const UpdateMapCommand& command);
  Result<EmptyReply> Apply(const ConfirmDropsCommand& command);
  Result<EmptyReply> Apply(const MarkLostCommand& command);
  static Result<EmptyReply> Apply(const AdvanceTimeCommand& /*command*/) { return EmptyReply{}; }

  Status CheckAdmission(const CommitRequest& request, std::optional<NameId> name) const;
  bool HasMemoryFor(std::string_view name) const;
  Version PublishVersion(const CommitRequest& request, NameId name, const ReplicaList& replicas);
  // Fails with kNotFound unless `version` of `name` is live or retired.
  Result<NameId> FindPublishedName(const std::string& name, Version version) const;
  void CompactAcknowledgements(NameId name, VersionSet& acknowledged) const;

  void RetireVersion(VersionId id);
  void EnforceRetention(NameId name, VersionRange range);
  void DeleteStream(const std::string& stream);
  // Deletes the streams that `command` deletes. Returns the versions whose options it changes.
  std::vector<VersionId> PrepareStreamChanges(const UpdateMapCommand& command);
  void EndIncarnations(const UpdateMapCommand& command);

  Duration time_{};
  ClusterMap map_;
  uint64_t memory_budget_bytes_ = 0;
  std::optional<Duration> phase_change_time_;
  Catalog catalog_;
  PutHistory puts_{catalog_};
  ClaimLedger claims_;

  // A restore rebuilds the following members from those above.
  ShardEffects effects_;
  StreamCounters counters_{map_, catalog_};
  ReplicaTracker replicas_{map_, catalog_, claims_, counters_, effects_};
  RetentionPolicy retention_{map_, catalog_};
};

}  // namespace rostrum
