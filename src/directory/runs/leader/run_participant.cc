#include "directory/runs/leader/run_participant.h"

#include <chrono>
#include <utility>

#include "base/errors.h"
#include "directory/runs/leader/stream_resumer.h"
#include "directory/runs/state/step_counter.h"

namespace rostrum {
namespace {

constexpr Duration kMinReportInterval = std::chrono::milliseconds(5);

}  // namespace

RunParticipant::RunParticipant(const LeaderContext& context, LeaderClient& leaders)
    : context_(context), leaders_(leaders) {
  // The previous leader may have failed before its last report.
  tasks_.Spawn(ResumeStreams(
      context, [](const StreamRuns& runs) { return runs.record.run.id != 0; },
      [this](const std::string& stream) { ScheduleReport(stream); }));
}

Task<Result<SyncRunRecordReply>> RunParticipant::SyncRecord(SyncRunRecordRequest request) {
  const RunTable& table = context_.state().runs();
  // The record announces the rollback to subscriptions, so the versions retire first.
  if (request.record.rollback.revision > table.GetStream(request.stream).record.revision) {
    ROSTRUM_CO_RETURN_IF_ERROR(co_await RetireRolledBackVersions(request.record.rollback));
  }
  if (request.record.revision > table.GetStream(request.stream).record.revision) {
    auto proposal =
        context_.Propose(ApplyRunRecordCommand{request.stream, request.epoch, request.record});
    ROSTRUM_CO_RETURN_IF_ERROR(co_await proposal);
  } else {
    // A deposed leader would omit commits that its successor has reported.
    ROSTRUM_CO_RETURN_IF_ERROR(co_await context_.group().AwaitReadBarrier());
  }

  const StreamRuns& runs = table.GetStream(request.stream);
  SyncRunRecordReply reply{
      .log_time = context_.state().time(),
      .has_versions = context_.state().catalog().CountVersions(request.stream) > 0,
      .is_derived = table.IsStreamDerived(request.stream),
      .last_deleted_run = table.GetLastDeletedRun(request.stream),
      .name_statistics = runs.name_statistics};
  if (runs.record.revision > request.record.revision) reply.newer_record = runs.record;
  const StreamEntry& settings = context_.state().map().GetStream(request.stream);
  if (settings.state == StreamState::kClosed) reply.closure_epoch = settings.closure_epoch;
  if (!runs.pending_steps.empty()) reply.max_pending_step = runs.pending_steps.rbegin()->first;
  for (auto entry = runs.pending_steps.upper_bound(request.start_after_step);
       entry != runs.pending_steps.end() &&
       reply.pending_steps.size() < SyncRunRecordReply::kMaxStepCount;
       ++entry) {
    reply.pending_steps.insert(reply.pending_steps.end(), *entry);
  }
  co_return reply;
}

Task<Status> RunParticipant::RetireRolledBackVersions(const Rollback& rollback) {
  const RaftGroupId shard = context_.shard();
  for (const std::string& pattern : rollback.patterns) {
    RetireAfterStepRequest request{shard, pattern, rollback.step.value_or(kMinStep),
                                   rollback.log_times.at(ToInteger(shard))};
    while (true) {
      auto proposal = context_.Propose(request);
      Result<RetireAfterStepRequest::Reply> cursor = co_await proposal;
      ROSTRUM_CO_RETURN_IF_ERROR(cursor);
      if (!*cursor) break;
      request.cursor = std::move(**cursor);
    }
  }
  co_return Status();
}

Task<Result<StepCounts>> RunParticipant::CountSteps(CountStepsRequest request) {
  ROSTRUM_CO_RETURN_IF_ERROR(co_await context_.group().AwaitReadBarrier());
  StepCounter counter(context_.state(), request);
  while (counter.CountNextSlice()) co_await Sleep(context_.loop(), Duration::zero());
  StepCounts counts = counter.counts();
  if (const size_t index = ToInteger(request.shard); index < request.start_times.size()) {
    const auto retired_counts =
        retirements_.CountRetirementsAfter(request.start_times[index], request.patterns);
    if (!retired_counts) {
      co_return Status(ErrorCode::kUnavailable,
                       "too many versions retired during the search, or a shard's leader changed");
    }
    for (const auto& [step, count] : *retired_counts) {
      if (step <= request.max_step) counts[step].retired_count = count;
      if (counts.size() > request.limit) counts.erase(std::prev(counts.end()));
    }
  }
  co_return counts;
}

Task<Result<CountPublishersRequest::Reply>> RunParticipant::CountPublishers(
    CountPublishersRequest request) {
  ROSTRUM_CO_RETURN_IF_ERROR(co_await context_.group().AwaitReadBarrier());
  constexpr size_t kNameVisitCost = 8;  // A reclaimed name must be decoded.
  const ShardState& state = context_.state();
  PublisherCounts counts;
  size_t visit_count = 0;
  state.catalog().VisitAllNames(request.pattern, request.start_after, [&](std::string_view text) {
    const NameId name = state.catalog().ReadName(text).value();
    const NameRow& row = state.catalog().GetName(name);
    std::vector<int64_t> forgotten_steps;
    const std::vector<int64_t> steps =
        state.runs().SelectPublishedSteps(name, request.steps, &forgotten_steps);
    for (const int64_t step : steps) ++counts.name_counts[step];
    if (request.lists_names && !steps.empty()) counts.names.emplace_back(text);
    for (const int64_t step : forgotten_steps) ++counts.forgotten_counts[step];
    counts.max_forgotten_step =
        std::max(counts.max_forgotten_step, row.GetValidSteps().GetForgottenRange().highest);
    if (const std::optional<int64_t> step = state.runs().FindLowestPublishedStep(name)) {
      counts.lowest_step = std::min(*step, counts.lowest_step.value_or(kMaxStep));
    }
    visit_count +=
        (kNameVisitCost + request.steps.size()) *
        (1 + row.details->old_steps->progression_count / NumberHistory::kMaxProgressionCount);
    if (visit_count >= StepCounter::kSliceSize) counts.last_name = text;
    return counts.last_name.empty();
  });
  co_return counts;
}

void RunParticipant::RecordRetirements() {
  retirements_.AppendEntries(context_.state().effects().retired_steps, context_.state().time());
}

void RunParticipant::ScheduleReport(std::string_view stream) {
  if (const auto entry = due_reports_.find(stream); entry != due_reports_.end()) {
    entry->second = true;
    return;
  }
  due_reports_.emplace(stream, true);
  tasks_.Spawn(SendReports(std::string(stream)));
}

Task<> RunParticipant::SendReports(std::string stream) {
  const ReportStepsRequest request{context_.state().map().GetShard(stream), stream};
  bool& is_due = due_reports_.at(stream);
  co_await Sleep(context_.loop(), Duration::zero());  // The caller may be applying a log entry.
  while (std::exchange(is_due, false)) {
    const Result<EmptyReply> reply = co_await leaders_.Call(request.shard, request, kNoDeadline);
    is_due |= !reply.ok();
    co_await Sleep(context_.loop(), reply.ok() ? kMinReportInterval : context_.GetFailureTimeout());
  }
  due_reports_.erase(stream);
}

}  // namespace rostrum
