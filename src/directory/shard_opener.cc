#include "directory/shard_opener.h"

#include <tuple>

#include "base/errors.h"

namespace rostrum {
namespace {

// The lost entries may have fenced a run, or rolled it back.
Task<Status> CopyRunRecords(const LeaderContext& context, LeaderClient& leaders, RunService& runs) {
  ListRunRecordsRequest request;
  const TimePoint deadline = context.loop().MakeDeadline(context.GetFailureTimeout());
  const auto replies = co_await leaders.CallAllShards(request, deadline);
  for (const Result<RunRecordList>& reply : replies) {
    ROSTRUM_CO_RETURN_IF_ERROR(reply);
    // Otherwise one of the two shards may not have applied the deletion of a stream.
    if (reply->applied_epoch != context.state().map().epoch) {
      co_return Status(ErrorCode::kUnavailable, "the shards have applied different maps");
    }
    for (const auto& entry : reply->records) {
      if (entry.second.revision <= context.state().runs().GetStream(entry.first).record.revision)
        continue;
      const SyncRunRecordRequest sync{context.shard(), entry.first, reply->applied_epoch,
                                      entry.second};
      ROSTRUM_CO_RETURN_IF_ERROR(co_await runs.Serve(sync));
    }
  }
  co_return Status();
}

}  // namespace

Task<> OpenRecoveredShard(const LeaderContext& context, LeaderClient& leaders, RunService& runs) {
  const RecoveryTable::Header& recovery = context.state().recovery().header();
  while (!recovery.is_open) {
    co_await Sleep(context.loop(), context.GetRetryDelay());
    // The generation's map voids the listed replicas.
    if (GetRecoveryGeneration(context.state().map().epoch) < recovery.generation) continue;
    const Status status = co_await CopyRunRecords(context, leaders, runs);
    if (!status.ok()) continue;
    const OpenShardCommand command{recovery.generation};
    std::ignore = co_await context.Propose(command);
  }
}

}  // namespace rostrum
