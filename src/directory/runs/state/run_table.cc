#include "directory/runs/state/run_table.h"

#include <algorithm>
#include <iterator>

#include "base/errors.h"
#include "protocol/names.h"

namespace rostrum {
namespace {

bool IsDerived(const CommitRequest& request) { return request.sequence_source.id != 0; }

Status CheckFence(const RunRecord& record, const std::string& name, RunId run) {
  const std::string_view stream = GetStreamName(name);
  if (run == record.run.id) {
    if (!record.is_fenced) return {};
    return MakeError(ErrorCode::kFenced,
                     "the put of {:?} is fenced: begin_run has ended run {} of stream {:?}", name,
                     run, stream);
  }
  if (record.run.id == 0) {
    return MakeError(ErrorCode::kFenced, "the put of {:?} has run {}, but stream {:?} has no run",
                     name, run, stream);
  }
  return MakeError(ErrorCode::kFenced, "the put of {:?} has {}, but stream {:?} is in run {}", name,
                   run == 0 ? "no run (pass run, or set ROSTRUM_RUN)" : fmt::format("run {}", run),
                   stream, record.run.id);
}

Status CheckStepExceeds(const std::string& name, int64_t step, int64_t bound,
                        std::string_view bound_description, RunId run) {
  if (step > bound) return {};
  return MakeError(step == bound ? ErrorCode::kAlreadyExists : ErrorCode::kInvalidArgument,
                   "step {} of name {:?} must exceed {}, {} run {}", step, name, bound,
                   bound_description, run);
}

void AppendRollback(const std::string& stream, const Rollback& rollback,
                    std::vector<Rollback>& rollbacks) {
  rollbacks.push_back(rollback);
  if (rollbacks.size() <= RunTable::kMaxRollbackCount) return;
  rollbacks[1] = {.revision = rollbacks[1].revision,
                  .patterns = MakeStreamPatterns(stream),
                  .step = std::min(rollbacks[0].step, rollbacks[1].step)};
  rollbacks.erase(rollbacks.begin());
}

}  // namespace

const StreamRuns& RunTable::GetStream(std::string_view name) const {
  static const StreamRuns kNoRuns;
  const auto entry = streams_.find(GetStreamName(name));
  return entry == streams_.end() ? kNoRuns : entry->second;
}

Status RunTable::CheckNotDeleted(const std::string& stream, Epoch call_epoch) const {
  if (map_.GetStream(stream).deletion_epoch <= call_epoch) return {};
  return MakeError(ErrorCode::kUnavailable, "stream {:?} is being deleted", stream);
}

Result<EmptyReply> RunTable::Apply(const DecideRunRecordCommand& command) {
  ROSTRUM_RETURN_IF_ERROR(CheckNotDeleted(command.stream, command.call_epoch));
  const Revision revision = GetStream(command.stream).decided_record.revision;
  if (revision != command.previous_revision) {
    return MakeError(ErrorCode::kUnavailable,
                     "the run record of stream {:?} has changed from revision {} to {}",
                     command.stream, command.previous_revision, revision);
  }
  streams_[command.stream].decided_record = command.record;
  return EmptyReply{};
}

Result<EmptyReply> RunTable::Apply(const ApplyRunRecordCommand& command) {
  ROSTRUM_RETURN_IF_ERROR(CheckNotDeleted(command.stream, command.call_epoch));
  const RunRecord& record = command.record;
  // A delayed record would undo a fence, or restore a floor above the resume step.
  if (record.revision <= GetStream(command.stream).record.revision) return EmptyReply{};

  StreamRuns& runs = streams_[command.stream];
  if (record.rollback.revision > runs.record.revision) {
    AppendRollback(command.stream, record.rollback, runs.rollbacks);
  }
  if (record.run.revision > runs.record.revision) {
    runs.runs.push_back({record.run, time_});
    runs.pending_steps.clear();
    std::set<int64_t>& steps = runs.incomplete_steps;
    steps.erase(steps.lower_bound(record.run.resume_step.value_or(kMinStep)), steps.end());
  }
  runs.record = record;
  runs.record_time = time_;
  DecidePendingSteps(command.stream, runs);
  return EmptyReply{};
}

Result<EmptyReply> RunTable::Apply(const RestoreRunsRequest& request) {
  ROSTRUM_RETURN_IF_ERROR(CheckNotDeleted(request.stream, request.call_epoch));
  StreamRuns& runs = streams_[request.stream];
  for (const RunDefinition& run : request.started_runs) {
    if (runs.runs.empty() || run.id > runs.runs.back().definition.id)
      runs.runs.push_back({run, time_});
  }
  const std::optional<RunHistory>& history = request.history;
  runs.is_derived |= history && history->is_derived;
  if (!history || history->record.revision <= runs.record.revision) return EmptyReply{};
  runs.record = history->record;
  runs.record_time = time_;
  if (map_.GetShard(request.stream) == request.shard) runs.decided_record = history->record;
  runs.rollbacks = history->rollbacks;
  runs.pending_steps = history->pending_steps;
  runs.incomplete_steps = history->incomplete_steps;
  return EmptyReply{};
}

bool RunTable::HasLiveVersion(const std::string& stream, int64_t step) const {
  if (catalog_.steps().GetSteps(stream).contains(step)) return true;
  const std::optional<NameId> name = catalog_.FindName(stream);
  if (!name) return false;
  const std::span<const VersionId> ids = catalog_.GetVersionsByStep(*name, step);
  return !ids.empty() && catalog_.GetVersion(ids.back()).step == step;
}

void RunTable::DecidePendingSteps(const std::string& stream, StreamRuns& runs) const {
  PendingSteps& pending = runs.pending_steps;
  std::set<int64_t>& incomplete = runs.incomplete_steps;
  while (!pending.empty() && pending.begin()->first <= runs.record.newest_complete_step) {
    const int64_t step = pending.extract(pending.begin()).key();
    if (!std::ranges::binary_search(runs.record.completed_steps, step) &&
        HasLiveVersion(stream, step)) {
      incomplete.insert(incomplete.end(), step);
    }
  }
  while (!incomplete.empty() && !HasLiveVersion(stream, *incomplete.begin())) {
    incomplete.erase(incomplete.begin());
  }
}

Status RunTable::CheckCommit(const CommitRequest& request, std::optional<NameId> name_id) const {
  const std::string& name = request.object.name;
  const VersionMetadata& metadata = request.metadata;
  const RunRecord& record = GetStream(name).record;
  ROSTRUM_RETURN_IF_ERROR(CheckFence(record, name, metadata.run));
  const RunDefinition& run = record.run;
  if (run.id == 0) return {};
  if (IsDerived(request)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the put of {:?} in run {} has the sequence of an event; a rollback would "
                     "lose this output after its input was acknowledged",
                     name, run.id);
  }
  if (metadata.step.value_or(kMinStep) == kMinStep) {
    return MakeError(ErrorCode::kInvalidArgument, "the put of {:?} in run {} needs a step", name,
                     run.id);
  }
  if (run.resume_step) {
    ROSTRUM_RETURN_IF_ERROR(
        CheckStepExceeds(name, *metadata.step, *run.resume_step, "the resume step of", run.id));
  }
  if (!name_id) return {};
  const NameRow& row = catalog_.GetName(*name_id);
  if (row.details->record_revision < run.revision || row.steps.GetRunCount() == 0) return {};
  return CheckStepExceeds(name, *metadata.step, static_cast<int64_t>(row.steps.GetLastNumber()),
                          "its last step in", run.id);
}

void RunTable::CountCommit(const CommitRequest& request, VersionId id) {
  const std::string_view stream = GetStreamName(request.object.name);
  if (IsDerived(request) && !GetStream(stream).is_derived)
    streams_[std::string(stream)].is_derived = true;
  const VersionRow& row = catalog_.GetVersion(id);
  const auto entry = streams_.find(stream);
  if (entry == streams_.end() || row.step_state == StepState::kAbsent) return;
  const RunRecord& record = entry->second.record;
  if (record.revision == 0) return;
  catalog_.GetMutableName(row.name).details.GetMutableValue().record_revision = record.revision;
  if (record.run.id != 0 && row.step > record.newest_complete_step) {
    ++entry->second.pending_steps[row.step];
  }
}

void RunTable::CountRollback(VersionId id) {
  const auto entry = streams_.find(GetStreamName(catalog_.GetNameOf(id).name()));
  if (entry == streams_.end()) return;
  PendingSteps& pending = entry->second.pending_steps;
  const auto count = pending.find(catalog_.GetVersion(id).step);
  if (count != pending.end() && --count->second == 0) pending.erase(count);
}

RunDefinition RunTable::GetRunOf(VersionId id) const {
  const std::vector<StreamRuns::StartedRun>& runs = GetStream(catalog_.GetNameOf(id).name()).runs;
  if (runs.empty()) return {};
  const auto next_run = std::ranges::upper_bound(runs, catalog_.GetVersion(id).commit_time, {},
                                                 &StreamRuns::StartedRun::start_time);
  if (next_run == runs.begin()) return {.name_count = next_run->definition.name_count};
  return std::prev(next_run)->definition;
}

bool RunTable::IsBelowFloor(VersionId id, uint64_t keep_steps) const {
  const VersionRow& row = catalog_.GetVersion(id);
  const RetentionFloor& floor = GetStream(catalog_.GetName(row.name).name()).record.floor;
  return row.step_state != StepState::kAbsent && row.step < floor.step &&
         keep_steps <= floor.keep_steps;
}

bool RunTable::IsAwaitingRepeat(const NameRow& name, int64_t step) const {
  const bool has_passed_step =
      name.steps.GetRunCount() > 0 && static_cast<int64_t>(name.steps.GetLastNumber()) >= step;
  return std::ranges::any_of(GetStream(name.name()).rollbacks, [&](const Rollback& rollback) {
    return step > rollback.step &&
           (name.details->record_revision < rollback.revision || !has_passed_step) &&
           std::ranges::any_of(rollback.patterns, [&](const std::string& pattern) {
             return MatchesPattern(pattern, name.name());
           });
  });
}

StepCompleteness RunTable::GetCompleteness(std::string_view name, int64_t step) const {
  const StreamRuns& runs = GetStream(name);
  if (runs.record.run.id == 0) return StepCompleteness::kUndefined;
  if (step <= runs.record.newest_complete_step) {
    return runs.incomplete_steps.contains(step) ? StepCompleteness::kIncomplete
                                                : StepCompleteness::kComplete;
  }
  const bool is_final = runs.record.is_final && map_.GetStream(name).state == StreamState::kClosed;
  return is_final ? StepCompleteness::kIncomplete : StepCompleteness::kPending;
}

}  // namespace rostrum
