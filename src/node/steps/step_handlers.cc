#include "node/steps/step_handlers.h"

#include <algorithm>

#include "base/errors.h"
#include "node/get/batch_lookup.h"
#include "node/steps/step_poll.h"
#include "node/steps/version_locations.h"

namespace rostrum {

StepHandlers::StepHandlers(SessionContext& context)
    : context_(context), handlers_(context.dispatcher) {
  handlers_.Register(this, &StepHandlers::GetStep);
  handlers_.Register(this, &StepHandlers::LocateKeys);
  handlers_.Register(this, &StepHandlers::BeginSteps);
  handlers_.Register(this, &StepHandlers::PollStep);
  handlers_.Register(this, &StepHandlers::LeaseSteps);
  handlers_.Register(this, &StepHandlers::ReportReader);
}

Task<Result<session::StepReply>> StepHandlers::GetStep(session::GetStepRequest request) {
  const TimePoint start_time = context_.loop.GetTime();
  const TimePoint wait_deadline = context_.loop.MakeDeadline(request.wait_time);
  // A wait that lasts until the timeout must still end with the shards' "not found".
  const TimePoint deadline =
      std::max(MakeDeadline(request.timeout),
               AddTimeout(wait_deadline, context_.view.settings().GetSuspicionTimeout()));
  for (std::optional<int64_t> failed_step;;) {
    StepWatch watch;
    Result<int64_t> step = request.step.value_or(0);
    if (!request.step) step = co_await FindNewestStep(request, deadline, watch);
    const Revision search_revision = watch.known_revision;
    Result<session::StepReply> reply = step.status();
    if (step.ok()) reply = co_await LookUpCompleteStep(request, *step, deadline, watch);

    const bool is_absent = reply.code() == ErrorCode::kNotFound;
    if (!is_absent && (request.step || reply.code() != ErrorCode::kRetired)) co_return reply;
    // The newest step may have retired or been rolled back since the search.
    const bool may_be_rolled_back = is_absent && watch.known_revision != search_revision;
    if (!request.step && step.ok() &&
        (std::exchange(failed_step, *step) != *step || may_be_rolled_back)) {
      continue;
    }
    if (context_.loop.HasPassed(wait_deadline)) co_return reply;
    co_await directory_.AwaitChange(request.stream, watch, start_time, wait_deadline);
  }
}

// Like the latest version, the newest complete step does not fall back when it has retired.
Task<Result<int64_t>> StepHandlers::FindNewestStep(const session::GetStepRequest& request,
                                                   TimePoint deadline, StepWatch& watch) {
  constexpr uint32_t kFirstPageSize = 8;
  constexpr uint32_t kMaxPageSize = 512;
  ReadStepsRequest read{
      .stream = request.stream, .is_descending = true, .max_step_count = kFirstPageSize};
  while (true) {
    const Result<StreamSteps> page = co_await directory_.ReadSteps(read, deadline);
    ROSTRUM_CO_RETURN_IF_ERROR(page);
    watch = page->GetWatch(request.name_count);
    if (page->progress.run == 0 && request.name_count > 0) {
      // Steps can complete and retire between the shards' answers, and no record has the newest.
      const auto step =
          co_await directory_.FindNewestStep(request.stream, request.name_count, deadline);
      ROSTRUM_CO_RETURN_IF_ERROR(step);
      if (*step) co_return step->value();
      break;
    }
    for (auto entry = page->steps.rbegin();
         entry != page->steps.rend() && entry->first > page->max_complete_step; ++entry) {
      const auto status = page->GetStatus(request.stream, entry->first, request.name_count);
      ROSTRUM_CO_RETURN_IF_ERROR(status);
      if (*status == StepStatus::kComplete) co_return entry->first;
    }
    if (page->last_step > page->max_complete_step) {
      read.max_step = page->last_step.value() - 1;
      read.max_step_count = std::min(4 * read.max_step_count, kMaxPageSize);
    } else if (page->max_complete_step) {
      co_return *page->max_complete_step;
    } else {
      break;
    }
  }
  co_return MakeError(ErrorCode::kNotFound, "stream {:?} has no complete step", request.stream);
}

Task<Result<session::StepReply>> StepHandlers::LookUpCompleteStep(
    const session::GetStepRequest& request, int64_t step, TimePoint deadline, StepWatch& watch) {
  for (bool was_published = false;;) {
    Result<StreamSteps> lookup = co_await directory_.LookUpStep(request.stream, step, "", deadline);
    ROSTRUM_CO_RETURN_IF_ERROR(lookup);
    watch = lookup->GetWatch(request.name_count);
    const Result<StepStatus> status = lookup->GetStatus(request.stream, step, request.name_count);
    ROSTRUM_CO_RETURN_IF_ERROR(status);
    if (*status == StepStatus::kComplete) {
      co_return MakeStepReply(context_, step, std::move(*lookup));
    }
    // Only the names remember an older step. They are counted before the last lookup, so that a
    // step which completes in between is not taken for a retired one.
    const bool has_run = lookup->progress.run != 0;
    const bool lacks_names = *status == StepStatus::kLacksNames;
    const bool may_be_retired =
        lacks_names ||
        (*status == StepStatus::kPending &&
         (has_run ? step <= lookup->progress.newest_complete_step : request.name_count > 0));
    if (*status == StepStatus::kRetired || (may_be_retired && was_published)) {
      co_return MakeError(ErrorCode::kRetired,
                          "step {} of stream {:?} has been retired; {} of its versions remain",
                          step, request.stream, lookup->versions.size());
    }
    if (may_be_retired) {
      const auto count = co_await directory_.CountPublishers(request.stream, step, deadline);
      ROSTRUM_CO_RETURN_IF_ERROR(count);
      const uint64_t min_count = has_run ? 1 : request.name_count;
      was_published = *count >= (lacks_names ? lookup->steps.at(step).run_name_count : min_count);
      if (was_published) continue;
    }
    co_return MakeError(ErrorCode::kNotFound,
                        "step {} of stream {:?} is not complete: {} names have it", step,
                        request.stream, lookup->versions.size());
  }
}

Task<Result<session::LocatedVersions>> StepHandlers::LocateKeys(
    session::LocateVersionsRequest request) {
  std::vector<LookupResult> lookups = co_await LookUpVersions(
      context_.loop, context_.view, context_.leaders, std::move(request.keys), request.start_epoch,
      MakeDeadline(request.timeout));
  co_return LocateVersions(context_, std::move(lookups));
}

Task<Result<session::StepCursor>> StepHandlers::BeginSteps(session::BeginStepsRequest request) {
  const ReadStepsRequest read{.stream = request.stream, .max_step = kMinStep};
  const Result<StreamSteps> steps =
      co_await directory_.ReadSteps(read, MakeDeadline(request.timeout));
  ROSTRUM_CO_RETURN_IF_ERROR(steps);
  co_return session::StepCursor{steps->progress.applied_epoch, steps->progress.rollback_revision};
}

Task<Result<session::PollStepRequest::Reply>> StepHandlers::PollStep(
    session::PollStepRequest request) {
  StepPoll poll(context_, directory_, std::move(request));
  co_return co_await poll.Run();
}

Task<Result<LeaseStepsRequest::Reply>> StepHandlers::LeaseSteps(
    session::LeaseStepsRequest request) {
  LeaseStepsRequest& lease = request.shard_request;
  lease.shard = context_.view.map().GetShard(lease.member.stream);
  return context_.leaders.Call(lease.shard, lease, MakeDeadline(request.timeout));
}

Task<Result<ReportReaderRequest::Reply>> StepHandlers::ReportReader(
    session::ReportReaderRequest request) {
  ReportReaderRequest& report = request.shard_request;
  report.shard = context_.view.map().GetShard(report.member.stream);
  return context_.leaders.Call(report.shard, report, MakeDeadline(request.timeout));
}

TimePoint StepHandlers::MakeDeadline(Duration timeout) const {
  return context_.loop.MakeDeadline(
      std::max(timeout, context_.view.settings().GetSuspicionTimeout()));
}

}  // namespace rostrum
