#include "directory/runs/leader/step_search.h"

#include <algorithm>

#include "base/errors.h"
#include "cluster/broadcaster.h"
#include "cluster/membership_messages.h"
#include "directory/forwarded_call.h"

namespace rostrum {
namespace {

constexpr uint32_t kMinPageSize = 8;
constexpr uint32_t kMaxPageSize = 1024;
// Ranks are rarely further apart, so the first request usually ends the search.
constexpr uint32_t kExpectedIncompleteStepCount = 2;
constexpr int kMaxSearchCount = 4;

void AddCount(const StepCount& count, StepCount& total) {
  total.readable_count += count.readable_count;
  total.regenerable_count += count.regenerable_count;
  total.undecided_count += count.undecided_count;
  total.lost_count += count.lost_count;
  total.unassessed_count += count.unassessed_count;
  total.retired_count += count.retired_count;
  total.run_name_count = std::max(total.run_name_count, count.run_name_count);
  total.holders.insert(count.holders.begin(), count.holders.end());
  for (const auto& [node, objects] : count.lost_objects)
    std::ranges::copy(objects, std::back_inserter(total.lost_objects[node]));
  std::ranges::copy(count.names, std::back_inserter(total.names));
  total.inputs.insert(count.inputs.begin(), count.inputs.end());
  total.lost_output_inputs.insert(count.lost_output_inputs.begin(), count.lost_output_inputs.end());
  total.precedes_skipped_versions |= count.precedes_skipped_versions;
  total.precedes_recovery |= count.precedes_recovery;
}

LookupRequest MakeInputLookup(ObjectId input, const std::string& name) {
  return {.name = name, .pinned_input = input, .ignores_group_loss = true, .is_background = true};
}

}  // namespace

Task<Result<std::optional<int64_t>>> StepSearch::FindCompleteStep(FindCompleteStepRequest request) {
  const SearchKey key(request.pattern, request.name_count, request.loss_policy,
                      request.finds_newest_step_of_stream);
  const auto [entry, is_idle] = next_results_.try_emplace(key);
  if (!entry->second) entry->second.emplace(context_.loop());
  const SharedResult result = *entry->second;
  if (is_idle) tasks_.Spawn(RunSharedSearches(key));
  co_return co_await AwaitValue(result);
}

Task<> StepSearch::RunSharedSearches(SearchKey key) {
  Query query{.patterns = {std::get<std::string>(key)},
              .name_count = std::get<uint64_t>(key),
              .uses_run_name_counts = false,
              .counts_lost_versions = std::get<bool>(key),
              .loss_policy = std::get<LossPolicy>(key)};
  if (query.counts_lost_versions) query.patterns = MakeStreamPatterns(std::get<std::string>(key));
  while (next_results_.at(key)) {
    const SharedResult result = *std::exchange(next_results_.at(key), std::nullopt);
    const Result<ResumeStep> found = co_await FindUsableStep(query);
    if (!found.ok()) {
      result.SetValue(found.status());
    } else if (!found->loss_error.ok()) {
      result.SetValue(found->loss_error);  // The caller would retire the steps above the result.
    } else if (!found->step && found->lost_step) {
      // A caller that is told of no step starts again, and retires everything (I16).
      result.SetValue(MakeError(ErrorCode::kLost,
                                "every step that {} names of {:?} have has a lost version; the "
                                "newest is step {}",
                                query.name_count, query.patterns.front(), *found->lost_step));
    } else if (!found->recovery_error.ok() && !query.counts_lost_versions) {
      result.SetValue(found->recovery_error);
    } else {
      result.SetValue(found->step);
    }
  }
  next_results_.erase(key);
}

Task<Result<StepSearch::ResumeStep>> StepSearch::FindResumeStep(BeginRunRequest request,
                                                                bool is_fenced) {
  const Query query{.patterns = MakeStreamPatterns(request.stream),
                    .name_count = request.name_count,
                    .is_fenced = is_fenced,
                    .loss_policy = request.loss_policy};
  co_return co_await FindUsableStep(query);
}

Task<Result<std::vector<std::string>>> StepSearch::ListStepNames(std::string stream, int64_t step) {
  constexpr uint64_t kMaxNameCount = 16384;  // They fit in one message.
  CountStepsRequest request{.patterns = MakeStreamPatterns(stream), .max_step = step, .limit = 1};
  std::optional<int64_t> next_max_step;
  Result<StepCounts> counts = co_await CountSteps(request, next_max_step);
  ROSTRUM_CO_RETURN_IF_ERROR(counts);
  if ((*counts)[step].GetTotal() > kMaxNameCount) co_return std::vector<std::string>();
  request.assessed_step_count = 1;
  request.lists_names = true;
  counts = co_await CountSteps(request, next_max_step);
  ROSTRUM_CO_RETURN_IF_ERROR(counts);
  StepCount& live = (*counts)[step];
  if (live.names.size() < live.run_name_count) live.names.clear();
  co_return std::move(live.names);
}

Task<Result<StepSearch::Floor>> StepSearch::FindFloor(std::string stream,
                                                      int64_t newest_complete_step,
                                                      uint64_t keep_steps) {
  const Query query{.patterns = MakeStreamPatterns(stream),
                    .name_count = UINT64_MAX,
                    .max_step = newest_complete_step,
                    .step_count = keep_steps,
                    .requires_readable_step = true};
  const Result<Outcome> outcome = co_await SearchSteps(query);
  ROSTRUM_CO_RETURN_IF_ERROR(outcome);
  co_return Floor{outcome->step, outcome->skipped_step.has_value()};
}

Task<Result<std::vector<int64_t>>> StepSearch::FindIncompleteSteps(
    std::string stream, uint64_t name_count, std::optional<int64_t>& max_step) {
  const CountStepsRequest live_request{.patterns = MakeStreamPatterns(stream),
                                       .max_step = max_step.value(),
                                       .limit = kMaxPageSize,
                                       .lists_superseded_steps = true};
  const Result<StepCounts> live_counts = co_await CountSteps(live_request, max_step);
  ROSTRUM_CO_RETURN_IF_ERROR(live_counts);
  std::vector<int64_t> steps;
  for (const auto& [step, count] : *live_counts) {
    if (count.GetTotal() < name_count) steps.push_back(step);
  }
  if (steps.empty()) co_return steps;

  // The other versions of such a step may have been consumed.
  Result<PublisherCounts> total = co_await CountPublishers(MakeStreamPatterns(stream), steps);
  ROSTRUM_CO_RETURN_IF_ERROR(total);
  for (const int64_t step : steps) {
    const uint64_t count = total->name_counts[step];
    if (count < name_count || count - total->forgotten_counts[step] >= name_count) continue;
    co_return MakeError(
        ErrorCode::kRetired,
        "step {} of stream {:?} has live versions without a run, but its other "
        "versions, if it had any, retired too long ago to check that it was complete. "
        "Nothing was retired. Consume or retire the versions up to that step, and "
        "repeat the call",
        step, stream);
  }
  std::erase_if(steps, [&](int64_t step) { return total->name_counts[step] >= name_count; });
  co_return steps;
}

Task<Result<PublisherCounts>> StepSearch::CountPublishers(std::vector<std::string> patterns,
                                                          std::vector<int64_t> steps) {
  PublisherCounts total;
  std::vector<Task<Status>> tasks;
  const ClusterMap& map = context_.state().map();
  for (RaftGroupId shard{}; ToInteger(shard) < map.shards.size(); shard = GetSuccessor(shard)) {
    for (const std::string& pattern : patterns) {
      if (map.CanMatch(pattern, shard))
        tasks.push_back(AddPublishers({shard, pattern, steps}, total));
    }
  }
  auto all_tasks = RunAll(context_.loop(), std::move(tasks));
  const std::vector<Status> statuses = co_await all_tasks;
  for (const Status& status : statuses) ROSTRUM_CO_RETURN_IF_ERROR(status);
  co_return total;
}

Task<Status> StepSearch::AddPublishers(CountPublishersRequest request, PublisherCounts& total) {
  do {
    const TimePoint deadline = context_.loop().MakeDeadline(context_.GetFailureTimeout());
    const Result<PublisherCounts> page = co_await leaders_.Call(request.shard, request, deadline);
    ROSTRUM_CO_RETURN_IF_ERROR(page);
    for (const auto& [step, count] : page->name_counts) total.name_counts[step] += count;
    for (const auto& [step, count] : page->forgotten_counts) total.forgotten_counts[step] += count;
    total.max_forgotten_step = std::max(total.max_forgotten_step, page->max_forgotten_step);
    if (page->lowest_step)
      total.lowest_step = std::min(*page->lowest_step, total.lowest_step.value_or(kMaxStep));
    request.start_after = page->last_name;
  } while (!request.start_after.empty());
  co_return Status();
}

Task<Result<StepSearch::ResumeStep>> StepSearch::FindUsableStep(const Query& query) {
  const Result<Outcome> outcome = co_await SearchBesideRetention(query);
  ROSTRUM_CO_RETURN_IF_ERROR(outcome);
  if (const std::optional<RevocableLoss>& loss = outcome->revocable_loss) {
    // The stage that waits for this call may be the recipe's only worker.
    if (loss->needs_only_worker && query.loss_policy == LossPolicy::kWait)
      co_return ResumeStep{.step = loss->step};
    const bool is_refused =
        loss->error.code() == ErrorCode::kLost && query.loss_policy == LossPolicy::kFail;
    const Status error = MakeError(is_refused ? ErrorCode::kLost : ErrorCode::kUnavailable,
                                   "step {} of {:?} has lost versions, but {}", loss->step,
                                   query.patterns.front(), loss->error.message());
    if (is_refused) co_return ResumeStep{.loss_error = error};
    co_return error;
  }
  if (!outcome->is_decided) {
    // A lower step would be wrong too, because the caller retires the versions above it.
    co_return MakeError(ErrorCode::kUnavailable,
                        "step {} of {:?} has versions that are not lost, but no holder of them "
                        "returned before the timeout",
                        outcome->step.value(), query.patterns.front());
  }
  co_return ResumeStep{.step = outcome->step,
                       .lost_step = outcome->skipped_step,
                       .recovery_error = CheckRecoveryLostNoStep(query.patterns.front(), *outcome)};
}

// A version that was live when the search began is either counted by it, or has retired since.
Task<Result<StepSearch::Outcome>> StepSearch::SearchBesideRetention(Query query) {
  // No step completes behind a fence, so one that the search has missed is no longer complete.
  if (query.is_fenced) co_return co_await SearchVerifiedSteps(query);
  // The caller repeats the request, and must learn the cause before its timeout.
  const TimePoint end_time = context_.loop().MakeDeadline(context_.GetFailureTimeout() / 8);
  for (int count = 0; count < kMaxSearchCount && !context_.loop().HasPassed(end_time); ++count) {
    // Earlier times only add retirements, so a busy caller's searches share them.
    if (count > 0 || context_.loop().HasPassed(log_times_expiry_)) {
      ROSTRUM_CO_RETURN_IF_ERROR(co_await ReadLogTimes());
    }
    query.start_times = log_times_;
    Result<Outcome> outcome = co_await SearchVerifiedSteps(query);
    if (!outcome.ok() || !outcome->has_raced_retention) co_return outcome;
  }
  co_return MakeError(
      ErrorCode::kUnavailable,
      "a step of {:?} with name_count={} names may have retired between the answers of two shards",
      query.patterns.front(), query.name_count);
}

Task<Status> StepSearch::ReadLogTimes() {
  ReadClockRequest request;
  const TimePoint expiry = context_.loop().MakeDeadline(context_.GetRetryDelay());
  const TimePoint deadline = context_.loop().MakeDeadline(context_.GetFailureTimeout());
  const auto clocks = co_await leaders_.CallAllShards(request, deadline);
  std::vector<Duration> log_times;
  for (const Result<ShardClock>& clock : clocks) {
    ROSTRUM_CO_RETURN_IF_ERROR(clock);
    log_times.push_back(clock->log_time);
  }
  log_times_ = std::move(log_times);
  log_times_expiry_ = expiry;
  co_return Status();
}

// A stream without a step or a run from before the recovery counts as new, or no stage could start.
Status StepSearch::CheckRecoveryLostNoStep(std::string_view pattern, const Outcome& outcome) const {
  const ClusterMap& map = context_.view().map();
  if (map.epoch < context_.state().map().epoch) {
    return {ErrorCode::kUnavailable, "the shard's leader has not received the map"};
  }
  RecoveryGeneration generation{};
  for (RaftGroupId shard{}; ToInteger(shard) < map.shards.size(); shard = GetSuccessor(shard)) {
    if (map.CanMatch(pattern, shard))
      generation = std::max(generation, map.GetPlacement(shard).generation);
  }
  const bool was_recovered =
      GetRecoveryGeneration(map.GetStream(pattern).deletion_epoch) < generation;
  const bool has_earlier_run = context_.state().runs().GetStream(pattern).HasRunBeforeRecovery(
      was_recovered ? generation : RecoveryGeneration{});
  const bool may_lack_steps = outcome.precedes_skipped_versions || has_earlier_run ||
                              (was_recovered && outcome.precedes_recovery);
  if (outcome.step || !may_lack_steps) return {};
  return MakeError(
      ErrorCode::kLost,
      "the complete steps of {:?} are lost, if any existed: `rostrum recover` continued "
      "a shard from a log that may be incomplete",
      pattern);
}

Task<Result<StepSearch::Outcome>> StepSearch::SearchVerifiedSteps(Query query) {
  while (true) {
    Result<Outcome> outcome = co_await SearchSteps(query);
    ROSTRUM_CO_RETURN_IF_ERROR(outcome);
    ROSTRUM_CO_RETURN_IF_ERROR(co_await AddInputHolders(query, *outcome));
    if (!outcome->is_decided) co_return outcome;
    for (LostStep& step : outcome->lost_steps)
      ROSTRUM_CO_RETURN_IF_ERROR(co_await EraseUnregenerableOutputs(step));
    StepLossChecker loss_checker(context_);
    outcome->revocable_loss = co_await loss_checker.FindRevocableLoss(
        outcome->lost_steps, query.loss_policy == LossPolicy::kAccept);
    if (outcome->revocable_loss || outcome->holders.empty()) co_return outcome;
    std::set<NodeId> nodes = co_await FindUnresponsiveNodes(outcome->holders);
    if (nodes.empty()) co_return outcome;
    query.unresponsive_nodes.merge(nodes);
  }
}

Task<Status> StepSearch::EraseUnregenerableOutputs(LostStep& step) {
  for (auto output = step.output_inputs.begin(); output != step.output_inputs.end();) {
    const Result<bool> is_regenerable = co_await AreInputsAvailable(output->second);
    ROSTRUM_CO_RETURN_IF_ERROR(is_regenerable);
    output = *is_regenerable ? std::next(output) : step.output_inputs.erase(output);
  }
  co_return Status();
}

// An input that is lost for lack of a worker is available if its own inputs are.
Task<Result<bool>> StepSearch::AreInputsAvailable(std::map<ObjectId, std::string> inputs) {
  std::map<ObjectId, std::string> unchecked_inputs = inputs;
  while (!unchecked_inputs.empty()) {
    const auto input = unchecked_inputs.extract(unchecked_inputs.begin());
    LookupRequest lookup = MakeInputLookup(input.key(), input.mapped());
    const TimePoint deadline = context_.loop().MakeDeadline(context_.GetFailureTimeout());
    const Result<VersionRecord> record = co_await leaders_.CallShard(lookup, deadline);
    // Its pin has been released, so the output may have been regenerated since it was counted.
    if (record.ok() || record.code() == ErrorCode::kRetired) continue;
    if (record.code() != ErrorCode::kLost) co_return record.status();
    const ListPinnedInputsRequest request{lookup.shard, input.key(), /*ignores_failure=*/true};
    const auto own_inputs = co_await leaders_.Call(request.shard, request, deadline);
    ROSTRUM_CO_RETURN_IF_ERROR(own_inputs);
    if (!own_inputs->has_value()) co_return false;
    for (const auto& entry : own_inputs->value()) {
      if (inputs.insert(entry).second) unchecked_inputs.insert(entry);
    }
  }
  co_return true;
}

Task<Status> StepSearch::AddInputHolders(const Query& query, Outcome& outcome) {
  std::map<ObjectId, std::string> unchecked_inputs = outcome.inputs;
  while (outcome.is_decided && !unchecked_inputs.empty()) {
    const auto input = unchecked_inputs.extract(unchecked_inputs.begin());
    LookupRequest lookup = MakeInputLookup(input.key(), input.mapped());
    const TimePoint deadline = context_.loop().MakeDeadline(context_.GetFailureTimeout());
    const Result<VersionRecord> record = co_await leaders_.CallShard(lookup, deadline);
    if (record.code() == ErrorCode::kLost || record.code() == ErrorCode::kRetired) {
      outcome.is_decided = false;  // The output is about to be lost, or has been regenerated.
      break;
    }
    ROSTRUM_CO_RETURN_IF_ERROR(record);
    const auto holder = std::ranges::find_if(record->replicas, [&](const ReplicaId& replica) {
      return context_.view().map().IsLive(replica.node, replica.incarnation) &&
             !query.unresponsive_nodes.contains(replica.node);
    });
    if (holder != record->replicas.end()) {
      outcome.holders.insert(holder->node);
      continue;
    }
    const ListPinnedInputsRequest request{lookup.shard, record->object.id};
    const auto inputs = co_await leaders_.Call(request.shard, request, deadline);
    ROSTRUM_CO_RETURN_IF_ERROR(inputs);
    outcome.is_decided = inputs->has_value();
    if (!outcome.is_decided) break;
    for (const auto& entry : inputs->value()) {
      if (outcome.inputs.insert(entry).second) unchecked_inputs.insert(entry);
    }
  }
  co_return Status();
}

Task<std::set<NodeId>> StepSearch::FindUnresponsiveNodes(const std::set<NodeId>& nodes) {
  std::vector<BroadcastTarget> targets;
  targets.reserve(nodes.size());
  for (const NodeId node : nodes)
    targets.push_back({.node = node, .payload = Encode(ProbeRequest{})});
  const BroadcastOptions options{.timeout = context_.GetFailureTimeout() / 4,
                                 .skips_suspects = true};
  auto replies = co_await Broadcast<ProbeRequest>(context_.rpc(), std::move(targets), options);

  // Nobody suspects a node whose only fault is a cut link to this node or to a broadcast relay.
  const TimePoint deadline = context_.loop().MakeDeadline(options.timeout);
  std::vector<size_t> retried_indexes;
  std::vector<Task<Result<ProcessId>>> retries;
  for (size_t index = 0; const NodeId node : nodes) {
    if (!replies[index].ok() && context_.view().IsResponsive(node)) {
      retried_indexes.push_back(index);
      retries.push_back(ProbeNode(context_, node, ProbeRequest{}, deadline));
    }
    ++index;
  }
  auto all_retries = RunAll(context_.loop(), std::move(retries));
  const std::vector<Result<ProcessId>> retry_replies = co_await all_retries;
  for (size_t index = 0; index < retry_replies.size(); ++index)
    replies[retried_indexes[index]] = retry_replies[index];

  std::set<NodeId> unresponsive_nodes;
  for (size_t index = 0; const NodeId node : nodes) {
    const Result<ProcessId>& process = replies[index++];
    const NodeEntry* entry = context_.view().map().FindNode(node);
    // A restarted process does not have the replicas of its predecessor's RAM.
    if (!process.ok() || entry == nullptr || entry->process != *process)
      unresponsive_nodes.insert(node);
  }
  co_return unresponsive_nodes;
}

Task<Result<StepSearch::Outcome>> StepSearch::SearchSteps(const Query& query) {
  CountStepsRequest request{
      .patterns = query.patterns,
      .limit = kMinPageSize,
      .lists_holders = !query.requires_readable_step && !query.counts_lost_versions,
      .start_times = query.start_times};
  request.suspects.assign(query.unresponsive_nodes.begin(), query.unresponsive_nodes.end());
  Outcome outcome;
  uint64_t remaining_count = query.step_count;
  for (std::optional<int64_t> max_step = query.max_step; max_step;) {
    request.max_step = *max_step;
    request.assessed_step_count =
        std::min<uint64_t>(remaining_count, kMaxPageSize) + kExpectedIncompleteStepCount;
    if (query.counts_lost_versions) request.assessed_step_count = 0;
    request.limit = std::max(request.limit, request.assessed_step_count);
    const Result<StepCounts> totals = co_await CountSteps(request, max_step);
    ROSTRUM_CO_RETURN_IF_ERROR(totals);
    request.limit = std::min(4 * request.limit, kMaxPageSize);

    for (const auto& [step, total] : *totals) {
      outcome.precedes_skipped_versions |= total.precedes_skipped_versions;
      outcome.precedes_recovery |= total.precedes_recovery;
      const bool has_run = query.uses_run_name_counts && total.run_name_count != 0;
      const uint64_t name_count = has_run ? total.run_name_count : query.name_count;
      const uint64_t intact_count =
          total.GetTotal() - (query.counts_lost_versions ? 0 : total.lost_count);
      outcome.has_raced_retention |=
          intact_count < name_count && intact_count + total.retired_count >= name_count;
      if (total.GetTotal() < name_count) continue;
      if (query.counts_lost_versions) {
        outcome.step = step;
        co_return outcome;
      }
      if (total.unassessed_count > 0) {
        max_step = step;
        break;
      }
      const uint64_t usable_count =
          query.requires_readable_step ? total.readable_count : intact_count;
      if (usable_count < name_count) {
        outcome.skipped_step = outcome.skipped_step.value_or(step);
        if (!total.lost_objects.empty() || !total.lost_output_inputs.empty()) {
          outcome.lost_steps.push_back(
              {step, name_count - usable_count, total.lost_objects, total.lost_output_inputs});
        }
      } else if (--remaining_count == 0) {
        outcome.step = step;
        outcome.holders = total.holders;
        if (total.readable_count < name_count) outcome.inputs = total.inputs;
        outcome.is_decided = total.readable_count + total.regenerable_count >= name_count;
        co_return outcome;
      }
    }
  }
  co_return outcome;
}

Task<Result<StepCounts>> StepSearch::CountSteps(CountStepsRequest request,
                                                std::optional<int64_t>& next_max_step) {
  const ClusterSnapshot& snapshot = context_.view().snapshot();
  request.epoch = std::max(snapshot.map->epoch, context_.state().map().epoch);
  request.suspects.insert(request.suspects.end(), snapshot.suspects.begin(),
                          snapshot.suspects.end());
  std::ranges::sort(request.suspects);
  const TimePoint deadline = context_.loop().MakeDeadline(context_.GetFailureTimeout());
  const auto pages = co_await leaders_.CallAllShards(request, deadline);

  StepCounts totals;
  int64_t min_counted_step = kMinStep;  // Every shard has counted down to here.
  for (const Result<StepCounts>& page : pages) {
    ROSTRUM_CO_RETURN_IF_ERROR(page);
    for (const auto& [step, count] : *page) AddCount(count, totals[step]);
    if (page->size() == request.limit) {
      min_counted_step = std::max(min_counted_step, page->rbegin()->first);
    }
  }
  totals.erase(totals.upper_bound(min_counted_step), totals.end());
  next_max_step.reset();
  if (min_counted_step != kMinStep) next_max_step = min_counted_step - 1;
  co_return totals;
}

}  // namespace rostrum
