#include "node/steps/step_poll.h"

#include <algorithm>

#include "base/errors.h"
#include "node/steps/version_locations.h"

namespace rostrum {

StepPoll::StepPoll(SessionContext& context, StepDirectory& directory,
                   session::PollStepRequest request)
    : context_(context),
      directory_(directory),
      request_(std::move(request)),
      wait_deadline_(context.loop.MakeDeadline(request_.wait_time)),
      deadline_(AddTimeout(wait_deadline_, 2 * context.view.settings().GetSuspicionTimeout())),
      reply_{request_.cursor} {}

Task<Result<session::PollStepRequest::Reply>> StepPoll::Run() {
  const TimePoint start_time = context_.loop.GetTime();
  while (!context_.loop.HasPassed(deadline_)) {
    Scan scan;
    const Status status = co_await ScanSteps(scan);
    // The client polls again, from the progress that the cursor has made.
    if (status.code() == ErrorCode::kUnavailable || status.code() == ErrorCode::kOutcomeUnknown) {
      break;
    }
    // The next scan finds that the stream was deleted.
    if (status.code() == ErrorCode::kNotFound) continue;
    ROSTRUM_CO_RETURN_IF_ERROR(status);
    if (reply_.step || reply_.has_ended) break;
    if (scan.must_repeat) continue;

    // A member stays while it could inherit a step, unless the others may be waiting for its own.
    const bool may_inherit = scan.has_foreign_step && request_.held_steps.empty();
    const bool awaits_decision = scan.has_pending_step && !scan.progress.is_fenced;
    reply_.has_ended = scan.progress.is_closed && !may_inherit && !awaits_decision;
    if (reply_.has_ended || context_.loop.HasPassed(wait_deadline_)) break;
    // The acknowledgements of other members change no record, so they are polled for.
    scan.watch.needs_polling |= scan.progress.is_closed;
    co_await directory_.AwaitChange(stream_, scan.watch, start_time, wait_deadline_);
  }
  co_return std::move(reply_);
}

Task<Status> StepPoll::ScanSteps(Scan& scan) {
  constexpr uint32_t kFirstPageSize = 8;
  constexpr uint32_t kMaxPageSize = 512;
  ReadStepsRequest request{.stream = stream_,
                           .epoch = cursor_.epoch,
                           .min_step = cursor_.passed_step.value_or(kMinStep),
                           .max_step_count = kFirstPageSize,
                           .group = group_,
                           .known_rollback_revision = cursor_.rollback_revision};
  while (true) {
    const Result<StreamSteps> page = co_await directory_.ReadSteps(request, deadline_);
    ROSTRUM_CO_RETURN_IF_ERROR(page);
    if (!ApplyProgress(*page, scan)) co_return Status();
    const Status status = co_await VisitPage(*page, scan);
    if (!status.ok() || reply_.step || scan.must_repeat || scan.has_pending_step ||
        !page->last_step)
      co_return status;
    request.min_step = *page->last_step + 1;
    request.max_step_count = std::min(4 * request.max_step_count, kMaxPageSize);
  }
}

bool StepPoll::ApplyProgress(const StreamSteps& page, Scan& scan) {
  // An earlier page may lack steps that completed before the closure.
  const bool is_first_page = scan.progress.applied_epoch == Epoch{};
  if (is_first_page) {
    scan.progress = page.progress;
    scan.watch = page.GetWatch(request_.name_count);
  }
  reply_.has_ended = page.progress.deletion_epoch > cursor_.epoch;
  if (reply_.has_ended) return false;
  cursor_.epoch = page.progress.applied_epoch;
  if (page.progress.rollback_revision == cursor_.rollback_revision) return true;

  cursor_.rollback_revision = page.progress.rollback_revision;
  const std::optional<int64_t> remaining_step =
      page.rollback_step == kMinStep ? std::nullopt : std::optional(page.rollback_step);
  cursor_.passed_step = std::min(cursor_.passed_step, remaining_step);
  cursor_.counted_step = std::min(cursor_.counted_step, remaining_step);
  scan.must_repeat = true;
  return false;
}

Task<Status> StepPoll::VisitPage(const StreamSteps& page, Scan& scan) {
  std::vector<StepKey> candidates;
  for (const auto& [step, summary] : page.steps) {
    if (step <= cursor_.passed_step) continue;
    const Result<StepStatus> status = page.GetStatus(stream_, step, request_.name_count);
    ROSTRUM_CO_RETURN_IF_ERROR(status);
    const StepKey key{step, summary.generation};
    const bool is_consumed = summary.unacknowledged_count == 0;
    const bool may_gain_names = *status == StepStatus::kLacksNames && !is_consumed &&
                                summary.run == page.progress.run && !scan.progress.is_closed;
    if (*status == StepStatus::kPending || may_gain_names) {
      // A run decides on its steps in order. Without one, a later complete step passes this one.
      if (page.progress.run == 0) continue;
      scan.has_pending_step = true;
      break;
    }
    if (*status == StepStatus::kComplete && !is_consumed) {
      scan.has_open_step = true;
      if (!std::ranges::binary_search(request_.held_steps, key)) candidates.push_back(key);
      if (!request_.shares_steps) break;
      continue;
    }
    if (!candidates.empty()) continue;  // The next poll visits it in order.

    // A wrong name_count must not retire a step that nobody has read.
    const bool is_discardable =
        *status == StepStatus::kRetired || *status == StepStatus::kIncomplete;
    if (is_discardable && !is_consumed && !group_.empty()) {
      const Status discard = co_await DiscardStep(key, scan);
      if (!discard.ok() || scan.must_repeat) co_return discard;
    }
    if (*status == StepStatus::kRetired && step > cursor_.counted_step &&
        !page.progress.retains_until_consumed) {
      cursor_.counted_step = step;
      ++cursor_.retired_count;
    }
    if (!scan.has_open_step) cursor_.passed_step = step;
  }
  if (candidates.empty()) co_return Status();
  co_return co_await DeliverStep(std::move(candidates), scan);
}

Task<Status> StepPoll::DiscardStep(StepKey key, Scan& scan) {
  const Result<std::optional<StreamSteps>> lookup = co_await LookUpStep(key, scan);
  if (!lookup.ok() || !*lookup) co_return lookup.status();
  const StreamSteps& steps = lookup->value();
  const Result<StepStatus> status = steps.GetStatus(stream_, key.step, request_.name_count);
  ROSTRUM_CO_RETURN_IF_ERROR(status);
  scan.must_repeat = *status != StepStatus::kRetired && *status != StepStatus::kIncomplete;
  if (scan.must_repeat) co_return Status();
  const LostNames lost_names;
  co_return co_await directory_.AckVersions(steps, group_, lost_names, deadline_);
}

Task<Status> StepPoll::DeliverStep(std::vector<StepKey> candidates, Scan& scan) {
  StepKey key = candidates.front();
  if (request_.shares_steps) {
    const LeaseStepsRequest request{.shard = context_.view.map().GetShard(stream_),
                                    .epoch = cursor_.epoch,
                                    .member = request_.member,
                                    .candidates = std::move(candidates),
                                    .known_table_id = cursor_.table_id};
    const auto lease = co_await context_.leaders.Call(request.shard, request, deadline_);
    ROSTRUM_CO_RETURN_IF_ERROR(lease);
    cursor_.table_id = lease->table_id;
    scan.has_foreign_step |= !lease->step;
    if (!lease->step) co_return Status();
    key = *lease->step;
  }

  // The lookup follows the lease, so it sees the acknowledgement of an earlier holder.
  Result<std::optional<StreamSteps>> lookup = co_await LookUpStep(key, scan);
  if (!lookup.ok() || !*lookup) co_return lookup.status();
  StreamSteps& steps = lookup->value();
  const Result<StepStatus> status = steps.GetStatus(stream_, key.step, request_.name_count);
  ROSTRUM_CO_RETURN_IF_ERROR(status);
  scan.must_repeat =
      *status != StepStatus::kComplete || steps.steps.at(key.step).unacknowledged_count == 0;
  if (scan.must_repeat) co_return Status();
  if (!request_.shares_steps) cursor_.passed_step = key.step;
  cursor_.counted_step = std::max<std::optional<int64_t>>(cursor_.counted_step, key.step);
  reply_.step = MakeStepReply(context_, key.step, std::move(steps));
  co_return Status();
}

Task<Result<std::optional<StreamSteps>>> StepPoll::LookUpStep(StepKey key, Scan& scan) {
  Result<StreamSteps> lookup = co_await directory_.LookUpStep(stream_, key.step, group_, deadline_);
  ROSTRUM_CO_RETURN_IF_ERROR(lookup);
  scan.must_repeat = lookup->versions.empty() || lookup->progress.deletion_epoch > cursor_.epoch ||
                     lookup->progress.rollback_revision != cursor_.rollback_revision;
  co_return scan.must_repeat ? std::nullopt : std::optional(std::move(*lookup));
}

}  // namespace rostrum
