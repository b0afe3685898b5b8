#pragma once

#include <map>
#include <string>

#include "cluster/leader_client.h"
#include "directory/leader_context.h"
#include "directory/runs/leader/run_service.h"

namespace rostrum {

struct RunRecordList {
  Epoch applied_epoch{};
  std::map<std::string, Revision> revisions;  // By stream, if the request has no `stream`.
  // These describe the request's `stream`.
  RunRecord record;
  std::vector<Rollback> rollbacks;
  std::vector<StreamRuns::StartedRun> runs;
  std::vector<int64_t> complete_steps;
};

// A shard answers it even before it opens, because several can be recovered together.
struct ListRunRecordsRequest {
  static constexpr MessageType kType{Plane::kConsensus, "ListRunRecords"};
  using Reply = RunRecordList;

  RaftGroupId shard{};
  std::string stream;
};

RunRecordList MakeRunRecordList(const ShardState& state, const ListRunRecordsRequest& request);

// Brings a shard that `rostrum recover` has bootstrapped up to date with the rest of the space, and
// then opens it for requests. Returns at once for any other shard.
Task<> OpenRecoveredShard(const LeaderContext& context, LeaderClient& leaders, RunService& runs);

}  // namespace rostrum
