#include "node/steps/step_poll.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/errors.h"
#include "node/steps/version_locations.h"

namespace rostrum {
namespace {

// A step of the largest size takes about a second. A client waits 2 s beyond its timeout.
constexpr Duration kMinListingTime = std::chrono::milliseconds(1500);
constexpr Duration kMaxListingTime = std::chrono::seconds(60);

}  // namespace

StepPoll::StepPoll(SessionContext& context, StepDirectory& directory,
                   session::PollStepRequest request)
    : context_(context),
      directory_(directory),
      request_(std::move(request)),
      wait_deadline_(context.loop.MakeDeadline(request_.wait_time)),
      deadline_(AddTimeout(wait_deadline_, 2 * context.view.settings().GetSuspicionTimeout())),
      listing_deadline_(
          std::max(deadline_, context.loop.MakeDeadline(
                                  std::clamp(request_.timeout, kMinListingTime, kMaxListingTime)))),
      reply_{request_.cursor} {}

Task<Result<session::PollStepRequest::Reply>> StepPoll::Run() {
  const TimePoint start_time = context_.loop.GetTime();
  while (!context_.loop.HasPassed(deadline_)) {
    Scan scan;
    Status status = co_await DiscardSteps();
    if (status.ok()) status = co_await ScanSteps(scan);
    // The client polls again, from the progress that the cursor has made.
    if (status.code() == ErrorCode::kUnavailable || status.code() == ErrorCode::kOutcomeUnknown) {
      break;
    }
    // The next scan finds that the stream was deleted.
    if (status.code() == ErrorCode::kNotFound) continue;
    ROSTRUM_CO_RETURN_IF_ERROR(status);
    // The client must have the report of a step before that is discarded.
    if (reply_.step || reply_.has_ended || !cursor_.discardable_steps.empty()) break;
    if (scan.may_be_deleted) {
      co_return MakeError(ErrorCode::kNotFound,
                          "stream {:?} was deleted, or was polled too long ago to check that; "
                          "subscribe again, and call create_stream to avoid this",
                          stream_);
    }
    if (scan.must_repeat) continue;

    // A member stays while it could inherit a step, unless the others may be waiting for its own.
    const bool may_inherit = scan.has_foreign_step && !scan.has_own_step;
    const bool awaits_decision =
        scan.is_undecided || (scan.has_pending_step && !scan.progress.is_fenced);
    reply_.has_ended = scan.progress.is_closed && !may_inherit && !awaits_decision;
    if (reply_.has_ended || context_.loop.HasPassed(wait_deadline_)) break;
    // The acknowledgements of other members change no record, so they are polled for.
    scan.watch.needs_polling |= scan.progress.is_closed || scan.is_undecided;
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
  scan.final_step = cursor_.decided_step;
  scan.visited_step = cursor_.passed_step;
  while (true) {
    request.start_epoch = cursor_.epoch;
    const Result<StreamSteps> page = co_await directory_.ReadSteps(request, deadline_);
    ROSTRUM_CO_RETURN_IF_ERROR(page);
    if (!ApplyProgress(*page, scan)) co_return Status();
    const Status status = co_await VisitPage(*page, scan);
    if (!status.ok() || IsScanFinished(scan) || !page->last_step) co_return status;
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
    scan.final_step = std::max(scan.final_step, page.progress.newest_complete_step);
  }
  reply_.has_ended = page.progress.known_deletion_epoch > cursor_.epoch;
  scan.may_be_deleted =
      page.progress.deletion_epoch > cursor_.epoch && !page.progress.has_existed_since_start;
  if (reply_.has_ended || scan.may_be_deleted) return false;
  cursor_.epoch = page.progress.applied_epoch;
  if (page.progress.rollback_revision == cursor_.rollback_revision) return true;

  cursor_.rollback_revision = page.progress.rollback_revision;
  const std::optional<int64_t> remaining_step =
      page.rollback_step == kMinStep ? std::nullopt : std::optional(page.rollback_step);
  cursor_.passed_step = std::min(cursor_.passed_step, remaining_step);
  cursor_.counted_step = std::min(cursor_.counted_step, remaining_step);
  cursor_.decided_step = std::min(cursor_.decided_step, remaining_step);
  std::erase_if(cursor_.foreign_steps, [&](int64_t step) { return step > remaining_step; });
  scan.must_repeat = true;
  return false;
}

Task<Status> StepPoll::VisitPage(const StreamSteps& page, Scan& scan) {
  std::map<int64_t, StepStatus> statuses;
  for (const auto& [step, summary] : page.steps) {
    if (step <= cursor_.passed_step) continue;
    const Result<StepStatus> status = page.GetStatus(stream_, step, request_.name_count);
    ROSTRUM_CO_RETURN_IF_ERROR(status);
    statuses[step] = *status;
    if (*status != StepStatus::kPending && step > cursor_.decided_step) cursor_.decided_step = step;
  }

  bool needs_new_scan = false;
  for (const auto& [step, status] : statuses) {
    const StepSummary& summary = page.steps.at(step);
    const bool is_consumed = summary.unacknowledged_count == 0;
    const bool may_gain_names = status == StepStatus::kLacksNames && !is_consumed &&
                                summary.run == page.progress.run && !scan.progress.is_closed;
    if (status == StepStatus::kPending || may_gain_names) {
      // A run decides on its steps in order. Without one, a later complete step passes this one.
      if (page.progress.run == 0) continue;
      scan.has_pending_step = true;
      break;
    }
    const bool is_adjacent = scan.visited_step && *scan.visited_step + 1 == step;
    needs_new_scan = step > scan.final_step && !is_adjacent;
    if (needs_new_scan) break;
    scan.visited_step = step;
    if (status == StepStatus::kComplete && !is_consumed) {
      const StepKey key{step, summary.generation};
      const bool is_held = std::ranges::binary_search(request_.held_steps, key);
      scan.has_open_step = true;
      scan.has_own_step |= is_held;
      if (!is_held) scan.candidates.push_back(key);
      if (!request_.shares_steps) break;
      continue;
    }
    if (NeedsReport(step, page)) {
      ROSTRUM_CO_RETURN_IF_ERROR(co_await DeliverStep(scan));  // The candidates are lower.
      if (reply_.step || scan.must_repeat || scan.is_undecided) co_return Status();
      ROSTRUM_CO_RETURN_IF_ERROR(co_await ReportStep(step, status, page, scan));
    } else {
      cursor_.foreign_steps.erase(step);
    }
    // A group needs no order, so it also receives a step that another producer completes late.
    scan.has_open_step |= request_.shares_steps && page.progress.run != 0 &&
                          step > scan.progress.newest_complete_step &&
                          status != StepStatus::kIncomplete;
    if (scan.has_open_step) continue;
    cursor_.passed_step = step;
    cursor_.foreign_steps.erase(cursor_.foreign_steps.begin(),
                                cursor_.foreign_steps.upper_bound(step));
  }
  const Status delivery = co_await DeliverStep(scan);
  scan.must_repeat |= needs_new_scan && !scan.is_undecided;
  co_return delivery;
}

bool StepPoll::IsScanFinished(const Scan& scan) const {
  constexpr size_t kMaxDiscardableStepCount = 4096;
  return reply_.step || scan.must_repeat || scan.has_pending_step || scan.is_undecided ||
         cursor_.discardable_steps.size() >= kMaxDiscardableStepCount;
}

bool StepPoll::NeedsReport(int64_t step, const StreamSteps& page) const {
  if (step <= cursor_.counted_step && !cursor_.foreign_steps.contains(step)) return false;
  const StepSummary& summary = page.steps.at(step);
  if (summary.unacknowledged_count > 0) return true;
  if (summary.was_acknowledged) return false;
  return page.progress.records_acknowledgements || !page.progress.retains_until_consumed;
}

Task<Status> StepPoll::ReportStep(int64_t step, StepStatus status, const StreamSteps& page,
                                  Scan& scan) {
  const StepSummary& summary = page.steps.at(step);
  const StepKey key{step, summary.generation};
  const bool has_rest = status == StepStatus::kRetired && summary.version_count > 0;
  const bool is_ack_unfinished =
      has_rest && summary.was_wholly_acknowledged && !summary.follows_rollback;
  if (request_.shares_steps && has_rest) {
    // Another member's acknowledgement may have reached only some shards so far.
    std::vector<StepKey> candidates(1, key);
    const auto lease = co_await RequestLease(std::move(candidates), /*is_query=*/true);
    ROSTRUM_CO_RETURN_IF_ERROR(lease);
    if (!lease->step) {
      scan.has_open_step = true;
      scan.has_foreign_step |= is_ack_unfinished;
      cursor_.foreign_steps.insert(step);
      co_return Status();
    }
  }
  if (is_ack_unfinished) {
    const Result<bool> is_finished = co_await FinishAck(key);
    ROSTRUM_CO_RETURN_IF_ERROR(is_finished);
    if (*is_finished) {
      MarkCounted(step);
      co_return Status();
    }
  }
  reply_.skipped_steps[step] = status != StepStatus::kRetired;
  MarkCounted(step);
  // Without a higher complete step, the cause may be a wrong name_count.
  if (status == StepStatus::kIncomplete && step < page.max_complete_step && !group_.empty())
    cursor_.discardable_steps.push_back(key);
  co_return Status();
}

Task<Result<bool>> StepPoll::FinishAck(StepKey key) {
  const auto lookup = co_await LookUpStep(key, StepStatus::kRetired);
  ROSTRUM_CO_RETURN_IF_ERROR(lookup);
  if (!*lookup) co_return true;
  // A name beyond name_count may have joined the step after its delivery. A stream can have too
  // many names to count in one poll, which must not block the subscription.
  const auto count = co_await directory_.CountPublishers(stream_, key.step, listing_deadline_);
  if (!count.ok() || *count != lookup->value().steps.at(key.step).run_name_count) co_return false;
  const Status status = co_await directory_.AckVersions(lookup->value(), group_, listing_deadline_);
  ROSTRUM_CO_RETURN_IF_ERROR(status);
  co_return true;
}

void StepPoll::MarkCounted(int64_t step) {
  cursor_.counted_step = std::max<std::optional<int64_t>>(cursor_.counted_step, step);
  cursor_.foreign_steps.erase(step);
}

Task<Status> StepPoll::DiscardSteps() {
  for (std::vector<StepKey>& keys = cursor_.discardable_steps; !keys.empty(); keys.pop_back()) {
    const auto lookup = co_await LookUpStep(keys.back(), StepStatus::kIncomplete);
    ROSTRUM_CO_RETURN_IF_ERROR(lookup);
    if (!*lookup) continue;
    ROSTRUM_CO_RETURN_IF_ERROR(co_await directory_.AckVersions(lookup->value(), group_, deadline_));
  }
  co_return Status();
}

Task<Status> StepPoll::DeliverStep(Scan& scan) {
  const std::vector<StepKey> candidates = std::exchange(scan.candidates, {});
  if (candidates.empty()) co_return Status();
  StepKey key = candidates.front();
  if (request_.shares_steps) {
    const auto lease = co_await RequestLease(candidates, /*is_query=*/false);
    ROSTRUM_CO_RETURN_IF_ERROR(lease);
    scan.is_undecided = lease->is_undecided;
    if (scan.is_undecided) co_return Status();
    for (const StepKey candidate : candidates) {
      if (candidate == lease->step) break;
      scan.has_foreign_step = true;
      cursor_.foreign_steps.insert(candidate.step);
    }
    if (!lease->step) co_return Status();
    key = *lease->step;
  }

  // The lookup follows the lease, so it sees the acknowledgement of an earlier holder.
  Result<std::optional<StreamSteps>> lookup = co_await LookUpStep(key, StepStatus::kComplete);
  ROSTRUM_CO_RETURN_IF_ERROR(lookup);
  scan.must_repeat = !*lookup || lookup->value().steps.at(key.step).unacknowledged_count == 0 ||
                     lookup->value().progress.rollback_revision != cursor_.rollback_revision;
  if (scan.must_repeat) co_return Status();
  if (!request_.shares_steps) cursor_.passed_step = key.step;
  MarkCounted(key.step);
  reply_.step = MakeStepReply(context_, key.step, std::move(lookup->value()));
  co_return Status();
}

Task<Result<LeaseStepsRequest::Reply>> StepPoll::RequestLease(std::vector<StepKey> candidates,
                                                              bool is_query) {
  const LeaseStepsRequest request{.shard = context_.view.map().GetShard(stream_),
                                  .epoch = cursor_.epoch,
                                  .member = request_.member,
                                  .candidates = std::move(candidates),
                                  .known_table_id = cursor_.table_id,
                                  .is_query = is_query};
  auto lease = co_await context_.leaders.Call(request.shard, request, deadline_);
  if (lease.ok()) cursor_.table_id = lease->table_id;
  co_return lease;
}

Task<Result<std::optional<StreamSteps>>> StepPoll::LookUpStep(StepKey key, StepStatus status) {
  Result<StreamSteps> lookup =
      co_await directory_.LookUpStep(stream_, key.step, group_, listing_deadline_);
  ROSTRUM_CO_RETURN_IF_ERROR(lookup);
  if (lookup->versions.empty() || lookup->progress.deletion_epoch > cursor_.epoch ||
      lookup->steps.at(key.step).generation != key.generation)
    co_return std::optional<StreamSteps>();
  const Result<StepStatus> current = lookup->GetStatus(stream_, key.step, request_.name_count);
  ROSTRUM_CO_RETURN_IF_ERROR(current);
  if (*current != status) co_return std::optional<StreamSteps>();
  co_return std::optional(std::move(*lookup));
}

}  // namespace rostrum
