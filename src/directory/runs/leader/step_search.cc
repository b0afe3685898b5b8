#include "directory/runs/leader/step_search.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/errors.h"
#include "cluster/broadcaster.h"
#include "cluster/membership_messages.h"
#include "directory/forwarded_call.h"
#include "protocol/replica_messages.h"

namespace rostrum {
namespace {

constexpr uint32_t kMinPageSize = 8;
constexpr uint32_t kMaxPageSize = 1024;
// A search of more steps outlasts a producer's step, so its repeats would never have equal peaks.
constexpr uint64_t kMaxSkewedStepCount = 256;
// Ranks are rarely further apart, so the first request usually ends the search.
constexpr uint32_t kExpectedIncompleteStepCount = 2;
constexpr int kMaxSearchCount = 4;

void AppendObjects(const std::map<NodeId, std::vector<ObjectId>>& source,
                   std::map<NodeId, std::vector<ObjectId>>& target) {
  for (const auto& [node, objects] : source)
    std::ranges::copy(objects, std::back_inserter(target[node]));
}

void AddCount(const StepCount& count, StepCount& total) {
  total.readable_count += count.readable_count;
  total.regenerable_count += count.regenerable_count;
  total.undecided_count += count.undecided_count;
  total.lost_count += count.lost_count;
  total.unassessed_count += count.unassessed_count;
  total.run_name_count = std::max(total.run_name_count, count.run_name_count);
  total.holders.insert(count.holders.begin(), count.holders.end());
  AppendObjects(count.lost_objects, total.lost_objects);
  total.inputs.insert(count.inputs.begin(), count.inputs.end());
  total.precedes_skipped_versions |= count.precedes_skipped_versions;
  total.precedes_recovery |= count.precedes_recovery;
}

// Returns the end of an error message, which is empty if no dead node is expected to return.
std::string DescribeStoppedNodes(const ClusterMap& map) {
  constexpr size_t kMaxNameCount = 16;
  std::vector<std::string> names;
  for (const auto& [node, entry] : map.nodes) {
    if (entry.state == NodeState::kDead && entry.IsExpectedToReturn())
      names.push_back(entry.contact.name);
  }
  if (names.empty()) return {};
  std::ranges::sort(names);
  names.resize(std::min(names.size(), kMaxNameCount));
  return fmt::format(
      ". Nodes have flushed their replicas and stopped, including {}; start them, or run `rostrum "
      "node-remove` for those that will not return",
      names);
}

}  // namespace

Task<Result<std::optional<int64_t>>> StepSearch::FindCompleteStep(FindCompleteStepRequest request) {
  const SearchKey key(request.pattern, request.name_count);
  const auto [entry, is_idle] = next_results_.try_emplace(key);
  if (!entry->second) entry->second.emplace(context_.loop());
  const SharedResult result = *entry->second;
  if (is_idle) tasks_.Spawn(RunSharedSearches(key));
  co_return co_await AwaitValue(result);
}

Task<> StepSearch::RunSharedSearches(SearchKey key) {
  const Query query{
      .patterns = {key.first}, .name_count = key.second, .uses_run_name_counts = false};
  while (next_results_.at(key)) {
    const SharedResult result = *std::exchange(next_results_.at(key), std::nullopt);
    const Result<ResumeStep> found = co_await FindUsableStep(query);
    if (!found.ok()) {
      result.SetValue(found.status());
    } else if (!found->step && found->lost_step) {
      // A caller that is told of no step starts again, and retires everything (I16).
      result.SetValue(MakeError(ErrorCode::kLost,
                                "every step that {} names of {:?} have has a lost version; the "
                                "newest is step {}",
                                key.second, key.first, *found->lost_step));
    } else if (!found->recovery_error.ok()) {
      result.SetValue(found->recovery_error);
    } else {
      result.SetValue(found->step);
    }
  }
  next_results_.erase(key);
}

Task<Result<StepSearch::ResumeStep>> StepSearch::FindResumeStep(std::string stream,
                                                                uint64_t name_count,
                                                                bool is_fenced) {
  const Query query{
      .patterns = MakeStreamPatterns(stream), .name_count = name_count, .is_fenced = is_fenced};
  co_return co_await FindUsableStep(query);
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
  Result<PublisherCounts> total = co_await CountPublishers(stream, steps);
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

Task<Result<PublisherCounts>> StepSearch::CountPublishers(std::string stream,
                                                          std::vector<int64_t> steps) {
  PublisherCounts total;
  std::vector<Task<Status>> tasks;
  const std::vector<std::string> patterns = MakeStreamPatterns(stream);
  const ClusterMap& map = context_.state().map();
  for (GroupId shard{}; ToInteger(shard) < map.shards.size(); shard = GetSuccessor(shard)) {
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
  Result<Outcome> outcome = co_await SearchVerifiedSteps(query);
  bool has_stable_counts = false;
  // A candidate usually retires because a higher step has completed, which the search had passed.
  for (int count = 1; count < kMaxSearchCount && outcome.ok() && outcome->has_raced_retention;
       ++count) {
    const PeakCounts previous_counts = std::move(outcome->peak_counts);
    outcome = co_await SearchVerifiedSteps(query);
    has_stable_counts |= outcome.ok() && outcome->peak_counts == previous_counts;
  }
  ROSTRUM_CO_RETURN_IF_ERROR(outcome);
  uint64_t peak_total = 0;
  for (const auto& [count, step] : outcome->peak_counts) peak_total += count;
  // The shards have enough names for a complete step, and advanced between all the searches.
  const bool may_be_skewed = outcome->has_raced_retention && !query.is_fenced && !has_stable_counts;
  if (!outcome->step && may_be_skewed && peak_total >= query.name_count &&
      outcome->searched_step_count <= kMaxSkewedStepCount) {
    co_return MakeError(ErrorCode::kUnavailable,
                        "no step of {:?} had name_count={} names in {} searches, but its producers "
                        "advanced during each, so a complete step may have retired between the "
                        "answers of two shards",
                        query.patterns.front(), query.name_count, kMaxSearchCount);
  }
  if (!outcome->is_decided) {
    // A lower step would be wrong too, because the caller retires the versions above it.
    co_return MakeError(ErrorCode::kUnavailable,
                        "step {} of {:?} has versions that are not lost, but no holder of them "
                        "returned before the timeout{}",
                        outcome->step.value(), query.patterns.front(),
                        DescribeStoppedNodes(context_.view().map()));
  }
  co_return ResumeStep{outcome->step, outcome->skipped_step,
                       CheckRecoveryLostNoStep(query.patterns.front(), *outcome)};
}

// A stream without a step or a run from before the recovery counts as new, or no stage could start.
Status StepSearch::CheckRecoveryLostNoStep(std::string_view pattern, const Outcome& outcome) const {
  const ClusterMap& map = context_.view().map();
  if (map.epoch < context_.state().map().epoch) {
    return {ErrorCode::kUnavailable, "the shard's leader has not received the map"};
  }
  RecoveryGeneration generation{};
  for (GroupId shard{}; ToInteger(shard) < map.shards.size(); shard = GetSuccessor(shard)) {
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
    const std::optional<int64_t> returning_step = co_await FindReturningStep(outcome->lost_steps);
    if (returning_step) co_return Outcome{.step = returning_step, .is_decided = false};
    if (outcome->holders.empty()) co_return outcome;
    std::set<NodeId> nodes = co_await FindUnresponsiveNodes(outcome->holders);
    if (nodes.empty()) co_return outcome;
    query.unresponsive_nodes.merge(nodes);
  }
}

Task<Status> StepSearch::AddInputHolders(const Query& query, Outcome& outcome) {
  std::map<ObjectId, std::string> unchecked_inputs = outcome.inputs;
  while (outcome.is_decided && !unchecked_inputs.empty()) {
    const auto input = unchecked_inputs.extract(unchecked_inputs.begin());
    LookupRequest lookup{.name = input.mapped(),
                         .pinned_input = input.key(),
                         .ignores_group_loss = true,
                         .is_background = true};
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

Task<std::optional<int64_t>> StepSearch::FindReturningStep(const std::vector<LostStep>& steps) {
  std::map<NodeId, std::vector<ObjectId>> objects_by_holder;
  for (const LostStep& step : steps) AppendObjects(step.objects, objects_by_holder);
  std::vector<Task<std::vector<ObjectId>>> probes;
  probes.reserve(objects_by_holder.size());
  for (auto& [node, objects] : objects_by_holder)
    probes.push_back(ProbeCopies(node, std::move(objects)));
  auto all_probes = RunAll(context_.loop(), std::move(probes));
  const std::vector<std::vector<ObjectId>> replies = co_await all_probes;

  std::set<ObjectId> copies;
  for (const std::vector<ObjectId>& objects : replies)
    copies.insert(objects.begin(), objects.end());
  for (const LostStep& step : steps) {
    uint64_t copy_count = 0;
    for (const auto& [node, objects] : step.objects) {
      for (const ObjectId object : objects) copy_count += copies.erase(object);
    }
    if (copy_count >= step.missing_count) co_return step.step;
  }
  co_return std::nullopt;
}

Task<std::vector<ObjectId>> StepSearch::ProbeCopies(NodeId node, std::vector<ObjectId> objects) {
  const ProbeCopiesRequest request{std::move(objects)};
  const TimePoint deadline = context_.loop().MakeDeadline(context_.GetFailureTimeout() / 4);
  Result<std::vector<ObjectId>> reply = co_await ProbeNode(context_, node, request, deadline);
  if (reply.ok()) co_return std::move(*reply);
  // A node that is not dead will either answer or be declared dead. One that has flushed has the
  // copies on its disk, and the caller would retire them.
  const NodeEntry* entry = context_.view().map().FindNode(node);
  if (entry != nullptr && (entry->state != NodeState::kDead || entry->IsExpectedToReturn()))
    co_return request.objects;
  co_return std::vector<ObjectId>();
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
  CountStepsRequest request{.patterns = query.patterns,
                            .limit = kMinPageSize,
                            .lists_holders = !query.requires_readable_step};
  request.suspects.assign(query.unresponsive_nodes.begin(), query.unresponsive_nodes.end());
  Outcome outcome;
  uint64_t remaining_count = query.step_count;
  std::optional<int64_t> candidate;  // It had enough versions, which were not assessed.
  for (std::optional<int64_t> max_step = query.max_step; max_step;) {
    request.max_step = *max_step;
    request.assessed_step_count =
        std::min<uint64_t>(remaining_count, kMaxPageSize) + kExpectedIncompleteStepCount;
    request.limit = std::max(request.limit, request.assessed_step_count);
    const Result<StepCounts> totals = co_await CountSteps(request, max_step, &outcome.peak_counts);
    ROSTRUM_CO_RETURN_IF_ERROR(totals);
    request.limit = std::min(4 * request.limit, kMaxPageSize);
    outcome.searched_step_count += totals->size();

    for (const auto& [step, total] : *totals) {
      outcome.precedes_skipped_versions |= total.precedes_skipped_versions;
      outcome.precedes_recovery |= total.precedes_recovery;
      const bool has_run = query.uses_run_name_counts && total.run_name_count != 0;
      const uint64_t name_count = has_run ? total.run_name_count : query.name_count;
      if (total.GetTotal() < name_count) continue;
      outcome.has_raced_retention |= std::exchange(candidate, std::nullopt).value_or(step) != step;
      if (total.unassessed_count > 0) {
        max_step = candidate = step;
        break;
      }
      const uint64_t usable_count =
          query.requires_readable_step ? total.readable_count : total.GetTotal() - total.lost_count;
      if (usable_count < name_count) {
        outcome.skipped_step = outcome.skipped_step.value_or(step);
        if (!total.lost_objects.empty()) {
          outcome.lost_steps.push_back({step, name_count - usable_count, total.lost_objects});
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
  // A shard that answers late may have retired every step that an earlier answer has.
  const bool may_be_skewed = outcome.searched_step_count > 0 && !query.is_fenced;
  outcome.has_raced_retention |= candidate.has_value() || may_be_skewed;
  co_return outcome;
}

Task<Result<StepCounts>> StepSearch::CountSteps(CountStepsRequest request,
                                                std::optional<int64_t>& next_max_step,
                                                PeakCounts* peak_counts) {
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
  if (peak_counts != nullptr) {
    peak_counts->resize(pages.size());
    for (size_t shard = 0; auto& peak : *peak_counts) {
      for (const auto& [step, count] : *pages[shard++])
        peak = std::max(peak, {count.GetTotal(), step});
    }
  }
  totals.erase(totals.upper_bound(min_counted_step), totals.end());
  next_max_step.reset();
  if (min_counted_step != kMinStep) next_max_step = min_counted_step - 1;
  co_return totals;
}

}  // namespace rostrum
