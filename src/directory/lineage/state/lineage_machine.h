#pragma once

#include "directory/state/retention.h"
#include "directory/state/shard_commands.h"

namespace rostrum {

class RunTable;

// The part of a shard's state machine that applies the lineage commands.
class LineageMachine {
 public:
  // `time` is the state's log time, and `rules` are those of the entry that it applies.
  LineageMachine(const Duration& time, Catalog& catalog, LineageTable& table,
                 ReplicaTracker& replicas, Retention& retention, const ShardRules& rules)
      : time_(time),
        catalog_(catalog),
        table_(table),
        replicas_(replicas),
        retention_(retention),
        rules_(rules) {}

  // On an input's shard.
  Result<PinInputReply> Apply(const PinInputRequest& request, const ClusterMap& map,
                              const RunTable& runs);
  Result<EmptyReply> Apply(const ReleasePinsCommand& command);

  // On an output's shard.
  Result<ResolvePinsRequest::Reply> Apply(const ResolvePinsRequest& request);
  Result<EmptyReply> Apply(const ConvertOutputsCommand& command);
  Result<EmptyReply> Apply(const FailRegenerationCommand& command);
  // Gives the version of `lost_object` the object and the replicas of `request`.
  Result<CommitReply> CommitRegeneration(ObjectId lost_object, const CommitRequest& request,
                                         const ClusterMap& map);
  // The holder of a regenerated version's earlier copy can return after the new copies have gone,
  // as in a power failure. Call these two before the decision on its offer.
  // True while it is not known whether the new copies have survived a cold start, or which of two
  // unreadable copies will recover.
  bool MustDeferOffer(const ReplicaOffer& offer, const ClusterMap& map) const;
  // Returns the version that an unreadable copy would restore once its read error passes.
  std::optional<Version> FindRestorableVersion(const ReplicaOffer& offer) const;
  // Gives the version the offered object again, if it has no other replica.
  void RestoreOriginalObject(const ReplicaOffer& offer);

  // On a recipe's shard.
  Result<EmptyReply> Apply(const RecordTrustCommand& command);
  Result<EmptyReply> Apply(const RecordAssignmentCommand& command);

 private:
  // Returns the version of which `offer` has an object that a regeneration has replaced.
  std::optional<VersionId> FindRegeneratedVersion(const ReplicaOffer& offer) const;
  void SetCurrentObject(OutputRow& row, ObjectId object) const;
  void ConvertOutput(ObjectId object, bool is_urgent);

  const Duration& time_;
  Catalog& catalog_;
  LineageTable& table_;
  ReplicaTracker& replicas_;
  Retention& retention_;
  const ShardRules& rules_;
};

}  // namespace rostrum
