#include "directory/shard_opener.h"

#include <tuple>

#include "base/errors.h"

namespace rostrum {
namespace {

// A record has only the last run and rollback. Returns a fenced record for each earlier one, in
// order, and then the current record.
std::vector<RunRecord> ListRevisions(const RunRecordList& list, const std::string& stream) {
  std::map<Revision, RunRecord> changes;
  for (const auto& [run, start_time] : list.runs.at(stream)) changes[run.revision].run = run;
  for (const Rollback& rollback : list.rollbacks.at(stream)) {
    // A merged or imported rollback has no log times.
    if (!rollback.log_times.empty()) changes[rollback.revision].rollback = rollback;
  }
  const RunRecord& current = list.records.at(stream);
  std::vector<RunRecord> records;
  for (auto& [revision, record] : changes) {
    if (revision >= current.revision) break;
    record.revision = revision;
    record.is_fenced = true;
    if (record.run.id == 0 && !records.empty()) record.run = records.back().run;
    records.push_back(std::move(record));
  }
  records.push_back(current);
  return records;
}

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
      const std::vector<RunRecord> records = ListRevisions(*reply, entry.first);
      for (const RunRecord& record : records) {
        if (record.revision <= context.state().runs().GetStream(entry.first).record.revision)
          continue;
        const SyncRunRecordRequest sync{context.shard(), entry.first, reply->applied_epoch, record};
        ROSTRUM_CO_RETURN_IF_ERROR(co_await runs.Serve(sync));
      }
    }
  }
  co_return Status();
}

}  // namespace

RunRecordList MakeRunRecordList(const ShardState& state) {
  RunRecordList list{state.map().epoch};
  for (const auto& [stream, runs] : state.runs().streams()) {
    if (runs.record.revision == 0) continue;
    list.records[stream] = runs.record;
    list.rollbacks[stream] = runs.rollbacks;
    list.runs[stream] = runs.runs;
  }
  return list;
}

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
