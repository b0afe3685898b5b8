#include "directory/shard_opener.h"

#include <algorithm>
#include <tuple>

#include "base/errors.h"

namespace rostrum {
namespace {

// A record has only the last run and rollback. Returns a fenced record for each earlier one, in
// order, and then the current record.
std::vector<RunRecord> ListRevisions(const RunRecordList& list) {
  std::map<Revision, RunRecord> changes;
  for (const auto& [run, start_time] : list.runs) changes[run.revision].run = run;
  for (const Rollback& rollback : list.rollbacks) {
    // A merged or imported rollback has no log times.
    if (!rollback.log_times.empty()) changes[rollback.revision].rollback = rollback;
  }
  const RunRecord& current = list.record;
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

// The lost records have decided some of the steps that this shard has as pending. Adds those
// verdicts to `record`. A step that is older than `complete_steps` counts as complete, so that no
// consumer discards it.
void AddLostVerdicts(const StreamRuns& runs, const std::vector<int64_t>& complete_steps,
                     RunRecord& record) {
  if (record.run.id != runs.record.run.id) {
    for (const auto& [step, count] : runs.pending_steps) {
      if (!complete_steps.empty() && step > complete_steps.front() &&
          step <= record.run.resume_step && !std::ranges::binary_search(complete_steps, step))
        record.incomplete_steps.push_back(step);
    }
  } else if (record.newest_complete_step &&
             complete_steps.size() == RunTable::kMaxCompleteStepCount) {
    for (const auto& [step, count] : runs.pending_steps) {
      if (step < complete_steps.front()) record.completed_steps.push_back(step);
    }
  }
  if (!record.newest_complete_step) return;
  std::vector<int64_t>& steps = record.completed_steps;
  steps.insert(steps.end(), complete_steps.begin(), complete_steps.end());
  std::ranges::sort(steps);
  steps.erase(std::ranges::unique(steps).begin(), steps.end());
}

// Otherwise one of the two shards may not have applied the deletion of a stream.
Status CheckSameMap(const LeaderContext& context, const Result<RunRecordList>& list) {
  ROSTRUM_RETURN_IF_ERROR(list);
  if (list->applied_epoch == context.state().map().epoch) return {};
  return {ErrorCode::kUnavailable, "the shards have applied different maps"};
}

Task<Status> CopyStreamRecords(const LeaderContext& context, LeaderClient& leaders,
                               RunService& runs, ListRunRecordsRequest request) {
  const TimePoint deadline = context.loop().MakeDeadline(context.GetFailureTimeout());
  const Result<RunRecordList> list = co_await leaders.Call(request.shard, request, deadline);
  ROSTRUM_CO_RETURN_IF_ERROR(CheckSameMap(context, list));
  std::vector<RunRecord> records = ListRevisions(*list);
  for (RunRecord& record : records) {
    const StreamRuns& own_runs = context.state().runs().GetStream(request.stream);
    if (record.revision <= own_runs.record.revision) continue;
    AddLostVerdicts(own_runs, list->complete_steps, record);
    const SyncRunRecordRequest sync{context.shard(), request.stream, list->applied_epoch, record};
    ROSTRUM_CO_RETURN_IF_ERROR(co_await runs.Serve(sync));
  }
  co_return Status();
}

// The lost entries may have fenced a run, rolled it back, or completed its steps.
Task<Status> CopyRunRecords(const LeaderContext& context, LeaderClient& leaders, RunService& runs) {
  ListRunRecordsRequest request;
  const TimePoint deadline = context.loop().MakeDeadline(context.GetFailureTimeout());
  const auto replies = co_await leaders.CallAllShards(request, deadline);
  for (uint32_t index = 0; index < replies.size(); ++index) {
    ROSTRUM_CO_RETURN_IF_ERROR(CheckSameMap(context, replies[index]));
    for (const auto& entry : replies[index]->revisions) {
      if (entry.second <= context.state().runs().GetStream(entry.first).record.revision) continue;
      request = {RaftGroupId{index}, entry.first};
      ROSTRUM_CO_RETURN_IF_ERROR(co_await CopyStreamRecords(context, leaders, runs, request));
    }
  }
  co_return Status();
}

}  // namespace

RunRecordList MakeRunRecordList(const ShardState& state, const ListRunRecordsRequest& request) {
  if (!request.stream.empty()) {
    const StreamRuns& runs = state.runs().GetStream(request.stream);
    return {state.map().epoch, {}, runs.record, runs.rollbacks, runs.runs, runs.complete_steps};
  }
  RunRecordList list{state.map().epoch};
  for (const auto& [stream, runs] : state.runs().streams()) {
    if (runs.record.revision != 0) list.revisions[stream] = runs.record.revision;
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
