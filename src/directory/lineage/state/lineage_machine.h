#pragma once

#include "directory/state/retention.h"
#include "directory/state/shard_commands.h"

namespace rostrum {

// The part of a shard's state machine that applies the lineage commands.
class LineageMachine {
 public:
  // `time` is the state's log time.
  LineageMachine(const Duration& time, Catalog& catalog, LineageTable& table,
                 ReplicaTracker& replicas, Retention& retention)
      : time_(time), catalog_(catalog), table_(table), replicas_(replicas), retention_(retention) {}

  // On an input's shard.
  Result<PinInputReply> Apply(const PinInputRequest& request);
  Result<EmptyReply> Apply(const ReleasePinsCommand& command);

  // On an output's shard.
  Result<ResolvePinsRequest::Reply> Apply(const ResolvePinsRequest& request);
  Result<EmptyReply> Apply(const ConvertOutputsCommand& command);
  Result<EmptyReply> Apply(const FailRegenerationCommand& command);
  // Gives the version of `lost_object` the object and the replicas of `request`.
  Result<CommitReply> CommitRegeneration(ObjectId lost_object, const CommitRequest& request,
                                         const ClusterMap& map);

  // On a recipe's shard.
  Result<EmptyReply> Apply(const RecordTrustCommand& command);
  Result<EmptyReply> Apply(const RecordAssignmentCommand& command);

 private:
  void ConvertOutput(ObjectId object);

  const Duration& time_;
  Catalog& catalog_;
  LineageTable& table_;
  ReplicaTracker& replicas_;
  Retention& retention_;
};

}  // namespace rostrum
