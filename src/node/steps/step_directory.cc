#include "node/steps/step_directory.h"

#include <algorithm>
#include <set>

#include "base/errors.h"
#include "node/steps/shared_step_reads.h"
#include "protocol/ack_messages.h"

namespace rostrum {
namespace {

bool HaveSameHistory(const StreamProgress& first, const StreamProgress& second) {
  return first.deletion_epoch == second.deletion_epoch &&
         first.rollback_revision == second.rollback_revision && !first.is_rolling_back &&
         !second.is_rolling_back;
}

// Returns false if the reply describes another history of the stream than the earlier ones.
bool MergeReply(ReadStepsReply& reply, bool is_descending, StreamSteps& total) {
  StreamProgress& progress = total.progress;
  progress.applied_epoch = std::max(progress.applied_epoch, reply.progress.applied_epoch);
  if (!HaveSameHistory(progress, reply.progress)) return false;
  progress.run = std::max(progress.run, reply.progress.run);
  progress.newest_complete_step =
      std::min(progress.newest_complete_step, reply.progress.newest_complete_step);
  progress.is_closed &= reply.progress.is_closed;
  progress.records_acknowledgements &= reply.progress.records_acknowledgements;
  progress.has_existed_since_start |= reply.progress.has_existed_since_start;
  progress.is_fenced |= reply.progress.is_fenced;
  total.has_lagging_shard |= reply.progress.record_revision != progress.record_revision;
  total.max_complete_step = std::max(total.max_complete_step, reply.progress.newest_complete_step);
  total.rollback_step = std::min(total.rollback_step, reply.rollback_step);
  if (reply.last_step &&
      (!total.last_step || (reply.last_step > total.last_step) == is_descending)) {
    total.last_step = reply.last_step;
  }
  for (const auto& [step, summary] : reply.steps) {
    StepSummary& sum = total.steps[step];
    sum.is_incomplete |= summary.is_incomplete;
    sum.is_undecided |= summary.is_undecided;
    sum.was_wholly_acknowledged |= summary.was_wholly_acknowledged;
    sum.follows_rollback |= summary.follows_rollback;
    sum.was_acknowledged |= summary.was_acknowledged;
    if (summary.version_count == 0) continue;
    if (sum.version_count > 0 && sum.run != summary.run) return false;
    sum.version_count += summary.version_count;
    sum.unacknowledged_count += summary.unacknowledged_count;
    sum.run_name_count = std::max(sum.run_name_count, summary.run_name_count);
    sum.run = summary.run;
    sum.generation = std::max(sum.generation, summary.generation);
    sum.has_excess_names |= summary.has_excess_names;
  }
  std::ranges::move(reply.versions, std::back_inserter(total.versions));
  return true;
}

}  // namespace

Result<StepStatus> StreamSteps::GetStatus(std::string_view stream, int64_t step,
                                          uint64_t name_count) const {
  const auto entry = steps.find(step);
  if (entry == steps.end()) return StepStatus::kPending;
  const StepSummary& summary = entry->second;
  if (progress.run != 0) name_count = summary.run_name_count;
  // The count comes first, because earlier releases have marked complete steps as incomplete.
  if (name_count > 0 && summary.version_count >= name_count) return StepStatus::kComplete;
  if (summary.is_incomplete) return StepStatus::kIncomplete;
  // Every shard had found the step or a higher one complete, so none has answered before one of its
  // commits.
  if (step <= progress.newest_complete_step && !summary.is_undecided) {
    return summary.has_excess_names ? StepStatus::kLacksNames : StepStatus::kRetired;
  }
  if (name_count > 0 || progress.run != 0 || progress.is_fenced) return StepStatus::kPending;
  return MakeError(ErrorCode::kInvalidArgument,
                   "stream {:?} has had no run, so name_count must give the number of names in a "
                   "complete step",
                   stream);
}

Task<Result<StreamSteps>> StepDirectory::ReadSteps(ReadStepsRequest request, TimePoint deadline) {
  request.epoch = std::max(request.epoch, view_.map().epoch);
  return shared_reads_.Read(
      request, [this, request, deadline] { return ReadAllShards(request, deadline); }, deadline);
}

Task<Result<StreamSteps>> StepDirectory::ReadAllShards(ReadStepsRequest request,
                                                       TimePoint deadline) {
  const size_t home_index = ToInteger(view_.map().GetShard(request.stream));
  for (Duration delay = std::chrono::milliseconds(1);; delay *= 2) {
    std::vector<Task<Result<std::optional<ReadStepsReply>>>> calls;
    for (uint32_t index = 0; index < view_.map().shards.size(); ++index) {
      request.shard = RaftGroupId{index};
      calls.push_back(ReadShard(request, deadline));
    }
    auto replies = co_await RunAll(loop_, std::move(calls));
    for (const auto& reply : replies) ROSTRUM_CO_RETURN_IF_ERROR(reply);

    StreamSteps total;
    if (*replies[home_index]) total.progress = replies[home_index]->value().progress;
    bool is_consistent = true;
    for (auto& reply : replies) {
      is_consistent &= *reply && MergeReply(reply->value(), request.is_descending, total);
    }
    if (is_consistent) {
      // Some shard has not counted the steps beyond the last one.
      std::erase_if(total.steps, [&](const auto& entry) {
        return total.last_step && entry.first != total.last_step &&
               (entry.first < total.last_step) == request.is_descending;
      });
      co_return total;
    }
    request.epoch = std::max(request.epoch, total.progress.applied_epoch);
    delay =
        std::min({delay, view_.settings().GetSuspicionTimeout() / 8, loop_.GetTimeUntil(deadline)});
    co_await Sleep(loop_, delay);
    if (loop_.HasPassed(deadline)) {
      co_return MakeError(ErrorCode::kUnavailable,
                          "a rollback or deletion of stream {:?} had not finished at the timeout",
                          request.stream);
    }
  }
}

Task<Result<std::optional<ReadStepsReply>>> StepDirectory::ReadShard(ReadStepsRequest request,
                                                                     TimePoint deadline) {
  Result<ReadStepsReply> reply = co_await leaders_.Call(request.shard, request, deadline);
  ROSTRUM_CO_RETURN_IF_ERROR(reply);
  if (!reply->next_row) co_return std::optional(std::move(*reply));
  while (reply->next_row) {
    request.first_row = *reply->next_row;
    Result<ReadStepsReply> page = co_await leaders_.Call(request.shard, request, deadline);
    ROSTRUM_CO_RETURN_IF_ERROR(page);
    if (!HaveSameHistory(reply->progress, page->progress))
      co_return std::optional<ReadStepsReply>();
    std::ranges::move(page->versions, std::back_inserter(reply->versions));
    reply->next_row = page->next_row;
  }
  std::set<std::string_view> names;
  for (const LookupResult& version : reply->versions) names.insert(version.record.object.name);
  const bool is_unchanged = names.size() == reply->versions.size() &&
                            names.size() == reply->steps[request.min_step].version_count;
  co_return is_unchanged ? std::optional(std::move(*reply)) : std::nullopt;
}

Task<Result<StreamSteps>> StepDirectory::LookUpStep(std::string stream, int64_t step,
                                                    std::string group, TimePoint deadline) {
  return ReadSteps({.stream = std::move(stream),
                    .min_step = step,
                    .max_step = step,
                    .group = std::move(group),
                    .lists_versions = true},
                   deadline);
}

Task<Status> StepDirectory::AckVersions(const StreamSteps& steps, const std::string& group,
                                        TimePoint deadline) {
  std::map<RaftGroupId, AckBatchRequest> requests;
  std::vector<Task<Result<std::vector<Status>>>> calls;
  const auto send_request = [&](RaftGroupId shard, AckBatchRequest& request) {
    request.shard = shard;
    calls.push_back(leaders_.Call(shard, request, deadline));
    request.acknowledgements.clear();
  };
  for (const LookupResult& version : steps.versions) {
    if (!version.status.ok()) continue;
    const RaftGroupId shard = view_.map().GetShard(version.record.object.name);
    AckBatchRequest& request = requests[shard];
    if (request.acknowledgements.size() == kMaxAcksPerBatch) send_request(shard, request);
    request.acknowledgements.push_back({.shard = shard,
                                        .name = version.record.object.name,
                                        .group = group,
                                        .first_version = version.record.version,
                                        .last_version = version.record.version,
                                        .call_epoch = steps.progress.applied_epoch});
  }
  for (auto& [shard, request] : requests) send_request(shard, request);
  const auto replies = co_await RunAll(loop_, std::move(calls));
  for (const Result<std::vector<Status>>& reply : replies) {
    ROSTRUM_CO_RETURN_IF_ERROR(reply);
    for (const Status& status : *reply) ROSTRUM_CO_RETURN_IF_ERROR(status);
  }
  co_return Status();
}

Task<Result<std::optional<int64_t>>> StepDirectory::FindNewestStep(std::string stream,
                                                                   uint64_t name_count,
                                                                   TimePoint deadline) {
  const FindCompleteStepRequest request{.shard = view_.map().GetShard(stream),
                                        .pattern = stream,
                                        .name_count = name_count,
                                        .epoch = view_.map().epoch,
                                        .finds_newest_step_of_stream = true};
  for (Status error;;) {
    auto step = co_await leaders_.Call(request.shard, request, deadline);
    // An attempt that the deadline has interrupted does not state the cause.
    if (step.code() == ErrorCode::kOutcomeUnknown && !error.ok()) co_return error;
    if (step.code() != ErrorCode::kUnavailable) co_return step;
    error = step.status();
    co_await Sleep(
        loop_, std::min(view_.settings().GetSuspicionTimeout() / 8, loop_.GetTimeUntil(deadline)));
    if (loop_.HasPassed(deadline)) co_return error;
  }
}

Task<Result<uint64_t>> StepDirectory::CountPublishers(std::string stream, int64_t step,
                                                      TimePoint deadline) {
  std::vector<Task<Result<uint64_t>>> calls;
  for (const std::string& pattern : MakeStreamPatterns(stream)) {
    for (uint32_t index = 0; index < view_.map().shards.size(); ++index) {
      if (!view_.map().CanMatch(pattern, RaftGroupId{index})) continue;
      calls.push_back(CountShardPublishers({RaftGroupId{index}, pattern, {step}}, deadline));
    }
  }
  const std::vector<Result<uint64_t>> counts = co_await RunAll(loop_, std::move(calls));
  uint64_t total_count = 0;
  for (const Result<uint64_t>& count : counts) {
    ROSTRUM_CO_RETURN_IF_ERROR(count);
    total_count += *count;
  }
  co_return total_count;
}

Task<Result<uint64_t>> StepDirectory::CountShardPublishers(CountPublishersRequest request,
                                                           TimePoint deadline) {
  uint64_t count = 0;
  do {
    Result<PublisherCounts> page = co_await leaders_.Call(request.shard, request, deadline);
    ROSTRUM_CO_RETURN_IF_ERROR(page);
    count += page->name_counts[request.steps.front()];
    request.start_after = std::move(page->last_name);
  } while (!request.start_after.empty());
  co_return count;
}

Task<> StepDirectory::AwaitChange(std::string stream, StepWatch watch, TimePoint start_time,
                                  TimePoint deadline) {
  // A lease's expiry and a deletion change no record, and are noticed after this time.
  const Duration max_wait_time = view_.settings().GetSuspicionTimeout();
  // Polling adds at most an eighth to the time that the caller has waited.
  const Duration poll_interval =
      std::min(max_wait_time / 4, max_wait_time / 200 + (loop_.GetTime() - start_time) / 8);
  const Duration wait_time =
      std::min(watch.needs_polling ? poll_interval : max_wait_time, loop_.GetTimeUntil(deadline));
  const AwaitStepsRequest request{view_.map().GetShard(stream), stream, watch.known_revision,
                                  wait_time};
  const TimePoint end_time = loop_.MakeDeadline(wait_time);
  const Result<EmptyReply> reply =
      co_await leaders_.Call(request.shard, request, end_time + max_wait_time / 4);
  if (!reply.ok()) co_await Sleep(loop_, loop_.GetTimeUntil(end_time));
}

}  // namespace rostrum
