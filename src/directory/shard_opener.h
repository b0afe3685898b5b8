#pragma once

#include <map>
#include <string>

#include "cluster/leader_client.h"
#include "directory/leader_context.h"
#include "directory/runs/leader/run_service.h"

namespace rostrum {

struct RunRecordList {
  Epoch applied_epoch{};
  std::map<std::string, RunRecord> records;  // By stream, like the others.
  std::map<std::string, std::vector<Rollback>> rollbacks;
  std::map<std::string, std::vector<StreamRuns::StartedRun>> runs;
};

// A shard answers it even before it opens, because several can be recovered together.
struct ListRunRecordsRequest {
  static constexpr MessageType kType{Plane::kConsensus, "ListRunRecords"};
  using Reply = RunRecordList;

  RaftGroupId shard{};
};

RunRecordList MakeRunRecordList(const ShardState& state);

// Brings a shard that `rostrum recover` has bootstrapped up to date with the rest of the space, and
// then opens it for requests. Returns at once for any other shard.
Task<> OpenRecoveredShard(const LeaderContext& context, LeaderClient& leaders, RunService& runs);

}  // namespace rostrum
