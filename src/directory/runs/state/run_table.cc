#include "directory/runs/state/run_table.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/errors.h"
#include "protocol/names.h"

namespace rostrum {
namespace {

// Constants instead of sizeof, so that every build makes the same backpressure decisions.
constexpr uint64_t kTreeNodeBytes = 64;
constexpr uint64_t kStreamRunsBytes = 984;
constexpr uint64_t kStartedRunBytes = 56;
constexpr uint64_t kRollbackBytes = 80;
constexpr uint64_t kMergedRollbackBytes = 16;
constexpr uint64_t kRelease2StreamRunsBytes = 680;
constexpr uint64_t kRelease2RollbackBytes = 72;
constexpr uint64_t kStringBytes = 32;
constexpr uint64_t kPendingStepBudgetDivisor = 16;

uint64_t EstimateEntryMemory(std::string_view stream) {
  return kTreeNodeBytes + kStringBytes + stream.size();
}

uint64_t EstimateAcknowledgedStepMemory(const StreamRuns& runs) {
  uint64_t bytes = 0;
  for (const auto& [group, steps] : runs.acknowledged_steps)
    bytes += 2 * EstimateEntryMemory(group) + steps.size() * sizeof(int64_t);
  return bytes;
}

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

using RollbackIterator = std::vector<Rollback>::iterator;

// Call before MergeRollbacks.
void RecordMergedRollbacks(Rollback& earlier, Rollback& later, StreamRuns& runs) {
  std::vector<MergedRollback> merged = std::move(earlier.merged_rollbacks);
  runs.merged_rollback_count -= merged.size();
  for (const Rollback* rollback : {&earlier, &later}) {
    if (runs.IsMerged(*rollback)) continue;
    const int64_t step = rollback->step.value_or(kMinStep);
    while (!merged.empty() && merged.back().step >= step) merged.pop_back();
    merged.push_back({rollback->revision, step});
  }
  if (merged.size() > RunTable::kMaxMergedRollbackCount) merged.erase(merged.begin() + 1);
  runs.merged_rollback_count += merged.size();
  later.merged_rollbacks = std::move(merged);
}

void MergeRollbacks(RollbackIterator earlier, RollbackIterator later, StreamRuns& runs) {
  later->step = std::min(earlier->step, later->step);
  later->log_times.clear();
  runs.rollbacks.erase(earlier);
}

void InsertStep(int64_t step, std::vector<int64_t>& sorted_steps) {
  const auto position = std::ranges::lower_bound(sorted_steps, step);
  if (position == sorted_steps.end() || *position != step) sorted_steps.insert(position, step);
}

void KeepNewestSteps(size_t max_count, std::vector<int64_t>& sorted_steps) {
  if (sorted_steps.size() <= max_count) return;
  sorted_steps.erase(sorted_steps.begin(), sorted_steps.end() - static_cast<ptrdiff_t>(max_count));
}

}  // namespace

uint64_t RunTable::EstimateMemory(std::string_view stream, const StreamRuns& runs) const {
  const uint64_t rollback_bytes = (uses_release2_sizes_ ? kRelease2RollbackBytes : kRollbackBytes) +
                                  2 * EstimateEntryMemory(stream) +
                                  runs.record.rollback.log_times.size() * sizeof(Duration);
  return EstimateEntryMemory(stream) +
         (uses_release2_sizes_ ? kRelease2StreamRunsBytes : kStreamRunsBytes) +
         runs.runs.size() * kStartedRunBytes + runs.rollbacks.size() * rollback_bytes +
         (runs.pending_steps.size() + runs.incomplete_steps.size() +
          runs.name_statistics.completion_counts.size() + runs.name_statistics.late_counts.size()) *
             kTreeNodeBytes +
         runs.complete_steps.size() * sizeof(int64_t) + EstimateAcknowledgedStepMemory(runs) +
         runs.merged_rollback_count * kMergedRollbackBytes;
}

void RunTable::UseRelease2Sizes(bool uses_release2_sizes) {
  for (const auto& [stream, runs] : streams()) memory_bytes_ -= EstimateMemory(stream, runs);
  uses_release2_sizes_ = uses_release2_sizes;
  for (const auto& [stream, runs] : streams()) memory_bytes_ += EstimateMemory(stream, runs);
}

template <typename Function>
void RunTable::UpdateStream(std::string_view stream, Function update) {
  const size_t stream_count = streams().size();
  StreamRuns& runs = streams_.GetMutableRow(stream);
  if (streams().size() == stream_count) memory_bytes_ -= EstimateMemory(stream, runs);
  update(runs);
  memory_bytes_ += EstimateMemory(stream, runs);
}

void RunTable::DeleteStream(const std::string& stream) {
  derived_streams_.EraseKey(stream);
  const StreamRuns* runs = streams_.FindRow(stream);
  if (runs == nullptr) return;
  RecordDeletedRun(stream, runs->record.run.id);
  memory_bytes_ -= EstimateMemory(stream, *runs);
  streams_.EraseRow(stream);
}

void RunTable::CompactDerivedStream(const std::string& stream) {
  if (!GetStream(stream).HasOnlyDerivedFlag()) return;
  DeleteStream(stream);
  MarkStreamDerived(stream);
}

void RunTable::RecordDeletedRun(const std::string& stream, RunId run) {
  if (run > GetLastDeletedRun(stream) &&
      std::exchange(last_deleted_runs_.GetMutableRow(stream), run) == 0) {
    memory_bytes_ += EstimateEntryMemory(stream);
  }
}

bool RunTable::RestoreStream(const std::string& stream, StreamRuns runs) {
  if (streams().contains(stream)) return false;
  UpdateStream(stream, [&](StreamRuns& row) { row = std::move(runs); });
  return true;
}

RunId RunTable::GetLastDeletedRun(std::string_view stream) const {
  const RunId* run = last_deleted_runs_.FindRow(stream);
  return run == nullptr ? 0 : *run;
}

const StreamRuns& RunTable::GetStream(std::string_view name) const {
  static const StreamRuns kNoRuns;
  const StreamRuns* runs = streams_.FindRow(GetStreamName(name));
  return runs == nullptr ? kNoRuns : *runs;
}

bool RunTable::IsStreamDerived(std::string_view stream) const {
  return GetStream(stream).is_derived || derived_streams_.FindValue(stream);
}

void RunTable::MarkStreamDerived(std::string_view stream) {
  if (IsStreamDerived(stream)) return;
  if (rules_ >= ShardRules::kRelease5) {
    derived_streams_.InsertEntry({.key = std::string(stream)});
  } else {
    UpdateStream(stream, [](StreamRuns& runs) { runs.is_derived = true; });
  }
}

Status RunTable::CheckNotDeleted(const std::string& stream, Epoch call_epoch) const {
  if (!map_.MayBeDeletedAfter(stream, call_epoch)) return {};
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
  UpdateStream(command.stream, [&](StreamRuns& runs) {
    runs.decided_record = command.record;
    if (command.is_refusal) ++runs.refusal_count;
  });
  return EmptyReply{};
}

Result<EmptyReply> RunTable::Apply(const ApplyRunRecordCommand& command) {
  ROSTRUM_RETURN_IF_ERROR(CheckNotDeleted(command.stream, command.call_epoch));
  const RunRecord& record = command.record;
  // A delayed record would undo a fence, or restore a floor above the resume step.
  if (record.revision <= GetStream(command.stream).record.revision) return EmptyReply{};
  UpdateStream(command.stream,
               [&](StreamRuns& runs) { AdoptRecord(command.stream, record, runs); });
  return EmptyReply{};
}

Status RunTable::CheckRollbackLimit(const std::string& pattern) const {
  const std::string stream(GetStreamName(pattern));
  // No log entry can visit all matching names, to lower the counts of the pending steps.
  if (const RunId run = GetStream(stream).record.run.id;
      run != 0 && pattern.ends_with('*') && pattern != stream + "/*") {
    return MakeError(ErrorCode::kInvalidArgument,
                     "pattern is {:?}, but stream {:?} is in run {}, whose steps need all their "
                     "names; roll back {:?} or a single name",
                     pattern, stream, run, stream + "/*");
  }
  const std::vector<Rollback>& rollbacks = GetStream(stream).rollbacks;
  if (rollbacks.size() < kMaxStoredRollbackCount || pattern == stream + "/*" ||
      std::ranges::count(rollbacks, std::vector{pattern}, &Rollback::patterns) > 0) {
    return {};
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "stream {:?} stores its limit of {} rollbacks, none with the pattern {:?}; roll "
                   "back {:?} or an earlier pattern, or delete the stream",
                   stream, kMaxStoredRollbackCount, pattern, stream + "/*");
}

void RunTable::AppendRollback(const std::string& stream, const Rollback& rollback,
                              StreamRuns& runs) const {
  std::vector<Rollback>& rollbacks = runs.rollbacks;
  rollbacks.push_back(rollback);
  if (rollbacks.size() <= kMaxRollbackCount) return;
  if (rules_ >= ShardRules::kRelease3) {
    // The newest rollback of each pattern stays exact.
    const auto aged = rollbacks.end() - kMaxRollbackCount - 1;
    const auto first =
        std::ranges::find(rollbacks.begin(), aged, aged->patterns, &Rollback::patterns);
    const auto second =
        std::ranges::find(std::min(first + 1, aged), aged, aged->patterns, &Rollback::patterns);
    if (second == aged) return;
    if (rules_ >= ShardRules::kRelease5) RecordMergedRollbacks(*first, *second, runs);
    if (rules_ >= ShardRules::kRelease3Revision2) {
      second->is_merged = true;
    } else {
      runs.merged_revision = std::max(runs.merged_revision, second->revision);
    }
    return MergeRollbacks(first, second, runs);
  }
  rollbacks[1].patterns = MakeStreamPatterns(stream);
  MergeRollbacks(rollbacks.begin(), rollbacks.begin() + 1, runs);
}

void RunTable::UncountRetiredVersions(const std::string& stream, const Rollback& rollback,
                                      StreamRuns& runs) const {
  PendingSteps& pending = runs.pending_steps;
  const auto count_live_versions = [&](int64_t step) {
    const StepIndex::StepMap& live_steps = catalog_.steps().GetSteps(stream);
    const auto live = live_steps.find(step);
    const std::optional<NameId> name = catalog_.FindName(stream);
    return (live == live_steps.end() ? 0 : live->second.size()) +
           (name && HasLiveVersion(*name, step) ? 1 : 0);
  };
  std::vector<int64_t> steps;
  for (auto entry = pending.upper_bound(rollback.step.value_or(kMinStep)); entry != pending.end();
       ++entry) {
    if (count_live_versions(entry->first) < entry->second) steps.push_back(entry->first);
  }
  if (steps.empty()) return;
  constexpr size_t kMaxVisitCost = 65536;
  constexpr size_t kNameVisitCost = 16;  // A reclaimed name must be decoded. A step costs 1.
  size_t cost = 0;
  for (const std::string& pattern : rollback.patterns) {
    catalog_.VisitAllNames(pattern, "", [&](std::string_view text) {
      const NameId name = catalog_.ReadName(text).value();
      for (const int64_t step : SelectPublishedSteps(name, steps)) {
        if (!HasLiveVersion(name, step) && pending[step] > 0) --pending[step];
      }
      cost += kNameVisitCost + steps.size();
      return cost <= kMaxVisitCost;
    });
  }
  const bool is_count_partial = cost > kMaxVisitCost && (rules_ < ShardRules::kRelease5 ||
                                                         rollback.patterns.front().ends_with('*'));
  if (is_count_partial) {
    for (const int64_t step : steps) pending[step] = count_live_versions(step);
    // A rollback of "STREAM/*" does not match the name that equals the stream.
    const std::optional<NameId> name =
        rules_ >= ShardRules::kRelease5 ? catalog_.ReadName(stream) : std::nullopt;
    for (const int64_t step : name ? SelectPublishedSteps(*name, steps) : std::vector<int64_t>()) {
      if (!HasLiveVersion(*name, step)) ++pending[step];
    }
  }
  for (const int64_t step : steps) {
    if (pending[step] == 0) pending.erase(step);
  }
}

void RunTable::AdoptRecord(const std::string& stream, const RunRecord& record,
                           StreamRuns& runs) const {
  if (record.rollback.revision > runs.record.revision) {
    if (rules_ >= ShardRules::kRelease3 && record.run.revision <= runs.record.revision) {
      UncountRetiredVersions(stream, record.rollback, runs);
    }
    AppendRollback(stream, record.rollback, runs);
  }
  if (record.run.revision > runs.record.revision) {
    runs.runs.push_back({record.run, time_});
    runs.pending_steps.clear();
    runs.name_statistics = {};
    // A subscription still reports the earlier steps that have retired, unless the group's
    // acknowledgements of them are unknown.
    const std::optional<int64_t> last_step =
        runs.records_acknowledged_steps ? record.run.resume_step : std::nullopt;
    const auto is_dropped = [&](int64_t step) { return step > last_step; };
    std::erase_if(runs.complete_steps, is_dropped);
    for (auto& [group, steps] : runs.acknowledged_steps) std::erase_if(steps, is_dropped);
    for (auto& [group, step] : runs.max_partly_acknowledged_steps)
      step = std::min(step, last_step.value_or(kMinStep));
    runs.records_acknowledged_steps = rules_ >= ShardRules::kRelease5;
    std::set<int64_t>& steps = runs.incomplete_steps;
    // With BeginRunOptions::max_kept_step, the resume step itself can be incomplete.
    const int64_t resume_step = record.run.resume_step.value_or(kMinStep);
    steps.erase(rules_ >= ShardRules::kRelease5 ? steps.upper_bound(resume_step)
                                                : steps.lower_bound(resume_step),
                steps.end());
  }
  if (record.run.observed_name_count != 0 && !runs.runs.empty() &&
      runs.runs.back().definition.id == record.run.id)
    runs.runs.back().definition = record.run;
  if (record.run.observed_name_count == 0 &&
      record.newest_complete_step > runs.record.newest_complete_step)
    runs.name_statistics.completion_counts.clear();
  if (record.run.id == 0 && record.incomplete_steps.empty()) runs.incomplete_steps.clear();
  for (const int64_t step : record.incomplete_steps) {
    if (HasLiveVersion(stream, step)) runs.incomplete_steps.insert(step);
  }
  // Successive records repeat these until further ones complete.
  for (const int64_t step : record.completed_steps) InsertStep(step, runs.complete_steps);
  KeepNewestSteps(kMaxCompleteStepCount, runs.complete_steps);
  runs.record = record;
  runs.record_time = time_;
  DecidePendingSteps(stream, runs);
}

Result<EmptyReply> RunTable::Apply(const RestoreRunsRequest& request) {
  ROSTRUM_RETURN_IF_ERROR(CheckNotDeleted(request.stream, request.call_epoch));
  if (request.last_deleted_run != 0) {
    RecordDeletedRun(request.stream, request.last_deleted_run);
    return EmptyReply{};
  }
  if (const StreamRuns& current = GetStream(request.stream);
      request.import_id != 0 && request.import_id != current.import_id) {
    if (current.import_id != 0 || current.decided_record.revision != 0) {
      return MakeError(ErrorCode::kAlreadyExists,
                       "stream {:?} has had {}; `rostrum stream delete` resets it", request.stream,
                       current.import_id != 0 ? "another import" : "a run or a rollback");
    }
    UpdateStream(request.stream, [&](StreamRuns& runs) {
      runs.import_id = request.import_id;
      if (request.import_state == ImportState::kUnfinished) runs.import_renewal_time = time_;
    });
  }
  if (const std::optional<RunHistory>& history = request.history) {
    if (history->is_derived) MarkStreamDerived(request.stream);
    if (rules_ >= ShardRules::kRelease5 && !history->NeedsEveryShard()) return EmptyReply{};
  }
  UpdateStream(request.stream, [&](StreamRuns& runs) { RestoreRuns(request, runs); });
  return EmptyReply{};
}

void RunTable::RestoreRuns(const RestoreRunsRequest& request, StreamRuns& runs) const {
  if (request.import_state == ImportState::kFinished) runs.import_renewal_time.reset();
  if (request.import_state == ImportState::kUnfinished && runs.import_renewal_time)
    runs.import_renewal_time = time_;
  for (const RunDefinition& run : request.started_runs) {
    if (runs.runs.empty() || run.id > runs.runs.back().definition.id)
      runs.runs.push_back({run, time_});
  }
  const std::optional<RunHistory>& history = request.history;
  if (history && history->has_steps_before_recovery && !runs.imported_recovery_time)
    runs.imported_recovery_time = time_;
  if (!history || history->record.revision <= runs.record.revision) return;
  runs.record = history->record;
  // Its closure_epoch is one of the exporting space, and can equal that of a later closure here.
  if (rules_ >= ShardRules::kRelease3Revision3) runs.record.is_final = false;
  if (history->has_run_before_recovery) runs.imported_recovery_revision = runs.record.revision;
  // The job that had this id before the deletion may still be running.
  if (runs.record.run.id != 0 && runs.record.run.id <= GetLastDeletedRun(request.stream)) {
    runs.record.is_fenced = true;
    runs.record.floor = {};
  }
  runs.record_time = time_;
  if (map_.GetShard(request.stream) == request.shard) runs.decided_record = runs.record;
  runs.rollbacks = history->rollbacks;
  runs.merged_rollback_count = 0;
  for (const Rollback& rollback : runs.rollbacks)
    runs.merged_rollback_count += rollback.merged_rollbacks.size();
  runs.pending_steps = history->pending_steps;
  runs.incomplete_steps = history->incomplete_steps;
  runs.complete_steps = history->complete_steps;
}

bool RunTable::HasLiveVersion(const std::string& stream, int64_t step) const {
  if (catalog_.steps().GetSteps(stream).contains(step)) return true;
  // A subscription also delivers a superseded version, whose repeat may have retired.
  if (rules_ >= ShardRules::kRelease3Revision2 &&
      catalog_.superseded_steps().GetSteps(stream).contains(step)) {
    return true;
  }
  const std::optional<NameId> name = catalog_.FindName(stream);
  return name && HasLiveVersion(*name, step);
}

bool RunTable::HasLiveVersion(NameId name, int64_t step) const {
  const std::span<const VersionId> ids = catalog_.GetVersionsByStep(name, step);
  return !ids.empty() && catalog_.GetVersion(ids.back()).step == step;
}

void RunTable::DecidePendingSteps(const std::string& stream, StreamRuns& runs) const {
  PendingSteps& pending = runs.pending_steps;
  std::set<int64_t>& incomplete = runs.incomplete_steps;
  for (auto entry = pending.begin();
       entry != pending.end() && entry->first <= runs.record.newest_complete_step;) {
    const auto [step, name_count] = *entry;
    if (rules_ >= ShardRules::kRelease5 && runs.record.IsStepUndecided(step)) {
      ++entry;
      continue;
    }
    entry = pending.erase(entry);
    if (std::ranges::binary_search(runs.record.completed_steps, step)) {
      if (rules_ >= ShardRules::kRelease4)
        runs.name_statistics.completion_counts[step] = name_count;
    } else if (HasLiveVersion(stream, step)) {
      incomplete.insert(incomplete.end(), step);
    }
  }
  PruneIncompleteSteps(stream, incomplete);
}

// Steps mostly retire in order. The full pass runs only when it erases at least half of them.
void RunTable::PruneIncompleteSteps(const std::string& stream, std::set<int64_t>& steps) const {
  const auto has_retired = [&](int64_t step) { return !HasLiveVersion(stream, step); };
  while (!steps.empty() && has_retired(*steps.begin())) steps.erase(steps.begin());
  if (steps.size() > 2 * catalog_.CountVersions(stream)) std::erase_if(steps, has_retired);
}

Status RunTable::CheckCommit(const CommitRequest& request, std::optional<NameId> name_id) const {
  const std::string& name = request.object.name;
  const VersionMetadata& metadata = request.metadata;
  const RunRecord& record = GetStream(name).record;
  // See CheckProvisionalFence.
  if (rules_ >= ShardRules::kRelease5 && record.run.id == 0 && metadata.run == 0) return {};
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
        CheckStepExceeds(request, name_id, *run.resume_step, "the resume step of"));
  }
  const std::vector<int64_t>& complete_steps = GetStream(name).complete_steps;
  if (complete_steps.size() == kMaxCompleteStepCount && metadata.step < complete_steps.front()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "step {} of name {:?} is below the last {} complete steps of run {}; "
                     "name_count={} omits some of its names",
                     *metadata.step, name, kMaxCompleteStepCount, run.id, run.name_count);
  }
  const NameRow* row = name_id ? &catalog_.GetName(*name_id) : nullptr;
  if (row != nullptr && row->details->record_revision >= run.revision &&
      row->steps.GetProgressionCount() > 0) {
    ROSTRUM_RETURN_IF_ERROR(CheckStepExceeds(
        request, name_id, static_cast<int64_t>(row->steps.GetLastNumber()), "its last step in"));
  }
  // The excess names can still add their versions to the steps that have completed without them.
  if (run.observed_name_count != 0 && metadata.step > record.newest_complete_step) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "step {} of name {:?} is refused: run {} has name_count={}, but at least {} "
                     "names have put in it; call begin_run with the number of all names",
                     *metadata.step, name, run.id, run.name_count, run.observed_name_count);
  }
  // The count of a step is final once a higher step is complete.
  if (rules_ >= ShardRules::kRelease5 && metadata.step <= record.newest_complete_step &&
      !std::ranges::binary_search(complete_steps, *metadata.step)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "step {} of name {:?} is refused: the higher step {} of run {} is already "
                     "complete; each producer must put every step, in increasing order",
                     *metadata.step, name, record.newest_complete_step.value(), run.id);
  }
  if (metadata.step <= record.newest_complete_step || metadata.step > record.max_abandoned_step)
    return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "step {} of name {:?} must exceed {}, which was incomplete in run {} when the "
                   "stream was closed; put a higher step, or call begin_run",
                   *metadata.step, name, record.max_abandoned_step.value(), run.id);
}

Status RunTable::CheckStepExceeds(const CommitRequest& request, std::optional<NameId> name_id,
                                  int64_t bound, std::string_view bound_description) const {
  const std::string& name = request.object.name;
  const int64_t step = request.metadata.step.value();
  if (step > bound) return {};
  const RunDefinition& run = GetStream(name).record.run;
  // Callers take kAlreadyExists for success.
  if (rules_ >= ShardRules::kRelease3 && step > GetRollbackStep(name, run.revision) &&
      (!name_id || SelectPublishedSteps(*name_id, {step}).empty())) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        "step {} of name {:?} was rolled back, and run {} cannot repeat it; call begin_run", step,
        name, run.id);
  }
  return MakeError(step == bound ? ErrorCode::kAlreadyExists : ErrorCode::kInvalidArgument,
                   "step {} of name {:?} must exceed {}, {} run {}", step, name, bound,
                   bound_description, run.id);
}

Status RunTable::CheckProvisionalFence(const CommitRequest& request) const {
  if (!GetStream(request.object.name).record.is_fenced) return {};
  return MakeError(ErrorCode::kUnavailable,
                   "the put of {:?} waits for the result of its stream's first begin_run",
                   request.object.name);
}

// A put below the highest pending step is exempt, because it may complete a step.
Status RunTable::CheckPendingStepLimit(const CommitRequest& request,
                                       uint64_t memory_budget_bytes) const {
  const StreamRuns& runs = GetStream(request.object.name);
  const PendingSteps& pending = runs.pending_steps;
  if (pending.size() * kTreeNodeBytes <= memory_budget_bytes / kPendingStepBudgetDivisor ||
      request.metadata.step <= pending.rbegin()->first) {
    return {};
  }
  return MakeError(ErrorCode::kBackpressure,
                   "run {} of stream {:?} has {} incomplete steps, which fill their share of a "
                   "directory shard's memory budget; check that name_count={} names put each step",
                   runs.record.run.id, GetStreamName(request.object.name), pending.size(),
                   runs.record.run.name_count);
}

void RunTable::CountCommit(const CommitRequest& request, VersionId id) {
  const std::string_view stream = GetStreamName(request.object.name);
  if (IsDerived(request)) MarkStreamDerived(stream);
  const VersionRow& row = catalog_.GetVersion(id);
  const RunRecord& record = GetStream(stream).record;
  if (record.revision == 0 || row.step_state == StepState::kAbsent) return;
  const Revision previous_revision = std::exchange(
      catalog_.GetMutableName(row.name).details.GetMutableValue().record_revision, record.revision);
  if (record.run.id == 0) return;
  UpdateStream(stream, [&](StreamRuns& runs) {
    if (rules_ >= ShardRules::kRelease4)
      CountName(id, previous_revision >= record.run.revision, runs);
    if (row.step > record.newest_complete_step) {
      ++runs.pending_steps[row.step];
    } else if (!std::ranges::binary_search(runs.complete_steps, row.step)) {
      runs.incomplete_steps.insert(row.step);
      PruneIncompleteSteps(std::string(stream), runs.incomplete_steps);
    }
  });
}

void RunTable::CountName(VersionId id, bool has_earlier_step, StreamRuns& runs) {
  const VersionRow& row = catalog_.GetVersion(id);
  const RunDefinition& run = runs.record.run;
  RunId& recurring_run = catalog_.GetMutableName(row.name).details.GetMutableValue().recurring_run;
  if (has_earlier_step && std::exchange(recurring_run, run.id) != run.id)
    ++runs.name_statistics.recurring_name_count;
  // After a rollback or a recovery, the put may replace one that the step's completion has counted.
  if (std::ranges::binary_search(runs.complete_steps, row.step) &&
      row.step <= GetRollbackStep(catalog_.GetName(row.name).name(), run.revision) &&
      GetRecoveryGeneration(map_.epoch) <= GetRecoveryGeneration(run.revision)) {
    ++runs.name_statistics.late_counts[row.step];
  }
}

void RunTable::RecordAcknowledgedSteps(NameId name, const AckRequest& request) {
  constexpr size_t kMaxGroupCount = 64;
  const StreamRuns& current = GetStream(request.name);
  if (!current.records_acknowledged_steps) return;
  const auto known = current.acknowledged_steps.find(request.group);
  const bool is_known = known != current.acknowledged_steps.end();
  if (!is_known && current.acknowledged_steps.size() >= kMaxGroupCount &&
      std::ranges::count(map_.GetStream(request.name).options.until_consumed, request.group) == 0)
    return;
  const auto ids = catalog_.GetVersions(name, {request.first_version, request.last_version});
  const auto get_step = [this](VersionId id) { return catalog_.GetVersion(id).step; };
  const auto is_recorded = [&](VersionId id) {
    return is_known && std::ranges::binary_search(known->second, get_step(id));
  };
  // Most acknowledgements repeat the step of another name.
  if (std::ranges::all_of(ids, is_recorded)) return;
  UpdateStream(GetStreamName(request.name), [&](StreamRuns& runs) {
    std::vector<int64_t>& steps = runs.acknowledged_steps[request.group];
    for (const VersionId id : ids) {
      InsertStep(get_step(id), steps);
      if (request.covers_whole_step) continue;
      int64_t& max_step =
          runs.max_partly_acknowledged_steps.try_emplace(request.group, kMinStep).first->second;
      max_step = std::max(max_step, get_step(id));
    }
    // A group can also acknowledge pending and incomplete steps.
    KeepNewestSteps(2 * kMaxCompleteStepCount, steps);
  });
}

void RunTable::CountRollback(VersionId id) {
  const std::string_view stream = GetStreamName(catalog_.GetNameOf(id).name());
  const int64_t step = catalog_.GetVersion(id).step;
  if (!GetStream(stream).pending_steps.contains(step)) return;
  UpdateStream(stream, [&](StreamRuns& runs) {
    if (--runs.pending_steps[step] == 0) runs.pending_steps.erase(step);
  });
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
  const bool has_passed_step = name.steps.GetProgressionCount() > 0 &&
                               static_cast<int64_t>(name.steps.GetLastNumber()) >= step;
  return std::ranges::any_of(GetStream(name.name()).rollbacks, [&](const Rollback& rollback) {
    return step > rollback.step &&
           (name.details->record_revision < rollback.revision || !has_passed_step) &&
           std::ranges::any_of(rollback.patterns, [&](const std::string& pattern) {
             return MatchesPattern(pattern, name.name());
           });
  });
}

int64_t RunTable::GetRollbackStep(std::string_view name, Revision revision) const {
  const StreamRuns& runs = GetStream(name);
  const auto matches = [&](const std::string& pattern) { return MatchesPattern(pattern, name); };
  int64_t step = kMaxStep;
  for (auto rollback = std::ranges::upper_bound(runs.rollbacks, revision, {}, &Rollback::revision);
       rollback != runs.rollbacks.end(); ++rollback) {
    if (std::ranges::none_of(rollback->patterns, matches)) continue;
    if (!runs.IsMerged(*rollback)) {
      step = std::min(step, rollback->step.value_or(kMinStep));
      continue;
    }
    // Its own step can be that of a rollback before `revision`, or of other names.
    const auto& merged = rollback->merged_rollbacks;
    const auto first = std::ranges::upper_bound(merged, revision, {}, &MergedRollback::revision);
    if (first != merged.end()) step = std::min(step, first->step);
  }
  return step;
}

std::vector<int64_t> RunTable::SelectPublishedSteps(NameId name, std::vector<int64_t> steps,
                                                    std::vector<int64_t>* forgotten_steps) const {
  const NameRow& row = catalog_.GetName(name);
  const int64_t max_step = GetRollbackStep(row.name(), row.details->record_revision);
  const StepHistory history = row.GetValidSteps();
  std::erase_if(steps, [&](int64_t step) {
    if (HasLiveVersion(name, step)) return false;
    if (step > max_step) return true;
    if (!catalog_.IsStepForgotten(name, history, step)) return !history.Contains(step);
    if (forgotten_steps != nullptr) forgotten_steps->push_back(step);
    return false;
  });
  return steps;
}

std::optional<int64_t> RunTable::FindLowestPublishedStep(NameId name) const {
  std::vector<int64_t> steps;
  if (const auto step = catalog_.GetName(name).GetValidSteps().GetBounds().lowest)
    steps.push_back(*step);
  if (const auto ids = catalog_.GetVersionsByStep(name, kMaxStep); !ids.empty()) {
    steps.push_back(catalog_.GetVersion(ids.front()).step);
  }
  steps = SelectPublishedSteps(name, std::move(steps));
  return steps.empty() ? std::nullopt : std::optional(std::ranges::min(steps));
}

StepCompleteness RunTable::GetCompleteness(std::string_view name, int64_t step) const {
  const StreamRuns& runs = GetStream(name);
  if (runs.record.run.id == 0) return StepCompleteness::kUndefined;
  if (step <= runs.record.newest_complete_step) {
    if (runs.pending_steps.contains(step)) return StepCompleteness::kPending;
    return runs.incomplete_steps.contains(step) ? StepCompleteness::kIncomplete
                                                : StepCompleteness::kComplete;
  }
  const StreamEntry& entry = map_.GetStream(name);
  const bool is_final = runs.record.is_final && entry.state == StreamState::kClosed &&
                        entry.closure_epoch == runs.record.closure_epoch;
  return is_final ? StepCompleteness::kIncomplete : StepCompleteness::kPending;
}

}  // namespace rostrum
