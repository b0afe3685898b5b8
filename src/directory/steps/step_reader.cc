#include "directory/steps/step_reader.h"

#include <algorithm>
#include <ranges>

#include "directory/state/shard_reader.h"
#include "directory/state/version_scan.h"

namespace rostrum {
namespace {

// Visits the live versions of a stream by step.
class StepWalker {
 public:
  StepWalker(const Catalog& catalog, const std::string& stream)
      : catalog_(catalog), steps_(catalog.steps().GetSteps(stream)) {
    // The index omits the name that equals its stream.
    if (const std::optional<NameId> name = catalog.FindName(stream)) {
      own_versions_ = catalog.GetVersionsByStep(*name, kMaxStep);
    }
  }

  // Returns the nearest step with a live version, from `step` on.
  std::optional<int64_t> FindStep(int64_t step, bool is_descending) const {
    std::optional<int64_t> found;
    if (is_descending) {
      const auto entry = steps_.upper_bound(step);
      if (entry != steps_.begin()) found = std::prev(entry)->first;
      const auto own = std::ranges::upper_bound(own_versions_, step, {}, GetStepFunction());
      if (own == own_versions_.begin()) return found;
      return std::max(found.value_or(kMinStep), GetStepFunction()(*std::prev(own)));
    }
    if (const auto entry = steps_.lower_bound(step); entry != steps_.end()) found = entry->first;
    const auto own = std::ranges::lower_bound(own_versions_, step, {}, GetStepFunction());
    if (own == own_versions_.end()) return found;
    return std::min(found.value_or(kMaxStep), GetStepFunction()(*own));
  }

  // In the order of their rows.
  std::vector<VersionId> ListVersions(int64_t step) const {
    std::vector<VersionId> ids;
    if (const auto entry = steps_.find(step); entry != steps_.end()) {
      ids.assign(entry->second.begin(), entry->second.end());
    }
    for (const VersionId id :
         std::ranges::equal_range(own_versions_, step, {}, GetStepFunction())) {
      ids.insert(std::ranges::lower_bound(ids, id), id);
    }
    return ids;
  }

 private:
  struct StepFunction {
    int64_t operator()(VersionId id) const { return catalog->GetVersion(id).step; }
    const Catalog* catalog;
  };

  StepFunction GetStepFunction() const { return {&catalog_}; }

  const Catalog& catalog_;
  const StepIndex::StepMap& steps_;
  std::span<const VersionId> own_versions_;
};

bool HasExistedSinceStart(const ShardState& state, const ReadStepsRequest& request) {
  if (!request.start_epoch || !state.map().MayBeDeletedAfter(request.stream, *request.start_epoch))
    return false;
  bool has_existed = false;
  for (const std::string& pattern : MakeStreamPatterns(request.stream)) {
    size_t name_count = 0;
    state.catalog().VisitAllNames(pattern, "", [&](std::string_view name) {
      has_existed |= state.HasExistedSince(name, *request.start_epoch);
      return !has_existed && ++name_count < kScanStepSize;
    });
  }
  return has_existed;
}

StreamProgress GetProgress(const ShardState& state, const ReadStepsRequest& request) {
  const StreamRuns& runs = state.runs().GetStream(request.stream);
  const RunRecord& record = runs.record;
  // During an import, a step that lacks versions has not retired.
  const bool tracks_steps = record.run.id != 0 && !runs.import_renewal_time;
  const StreamEntry& stream = state.map().GetStream(request.stream);
  return {.applied_epoch = state.map().epoch,
          .deletion_epoch = state.map().GetDeletionEpochBound(request.stream),
          .known_deletion_epoch = stream.deletion_epoch,
          .has_existed_since_start = HasExistedSinceStart(state, request),
          .record_revision = record.revision,
          .rollback_revision = record.rollback.revision,
          .is_rolling_back = record.prepared_rollback.has_value(),
          .run = record.run.id,
          .newest_complete_step = tracks_steps ? record.newest_complete_step : std::nullopt,
          .is_closed = stream.state == StreamState::kClosed,
          .is_fenced = record.is_fenced,
          .retains_until_consumed =
              std::ranges::count(stream.options.until_consumed, request.group) > 0,
          .records_acknowledgements = runs.records_acknowledged_steps};
}

StepSummary SummarizeStep(const ShardState& state, const ReadStepsRequest& request, int64_t step,
                          std::span<const VersionId> ids) {
  const RunDefinition run = state.runs().GetRunOf(ids.front());
  const auto is_unacknowledged = [&](VersionId id) {
    return request.group.empty() || !state.catalog()
                                         .GetNameOf(id)
                                         .GetAcknowledgements(request.group)
                                         .Contains(state.catalog().GetVersion(id).version);
  };
  const Revision generation =
      GetStepGeneration(state.runs().GetStream(request.stream).rollbacks, step);
  return {
      .version_count = ids.size(),
      .unacknowledged_count = static_cast<uint64_t>(std::ranges::count_if(ids, is_unacknowledged)),
      .run_name_count = run.GetRequiredNameCount(),
      .run = run.id,
      .generation = generation,
      .has_excess_names = run.GetRequiredNameCount() > run.name_count,
      .follows_rollback = generation > run.revision};
}

void ListStepVersions(const ShardState& state, std::span<const VersionId> ids, uint32_t first_row,
                      ReadStepsReply& reply) {
  constexpr uint64_t kMaxReplyBytes = 256 * kKiB;
  const ShardReader reader(state);
  uint64_t reply_bytes = 0;
  for (auto id = std::ranges::lower_bound(ids, VersionId{first_row}); id != ids.end(); ++id) {
    if (reply_bytes >= kMaxReplyBytes) {
      reply.next_row = ToInteger(*id);
      return;
    }
    const LookupRequest lookup{.name = std::string(state.catalog().GetNameOf(*id).name()),
                               .selector = {.version = state.catalog().GetVersion(*id).version}};
    Result<VersionRecord> record = reader.Read(lookup);
    LookupResult& result = reply.versions.emplace_back();
    result.status = record.status();
    result.record = record.ok() ? *std::move(record)
                                : VersionRecord{.object = {.name = lookup.name},
                                                .version = lookup.selector.version.value(),
                                                .metadata = {.run = state.runs().GetRunOf(*id).id}};
    reply_bytes += result.record.EstimateSize();
  }
}

// Ends the page after `max_step_count` complete steps, also in a shard that has none of their
// versions. A subscription would otherwise receive its whole backlog with each poll.
void LimitCompleteSteps(const StreamRuns& runs, const ReadStepsRequest& request,
                        ReadStepsReply& reply) {
  const std::span<const int64_t> steps(
      std::ranges::lower_bound(runs.complete_steps, request.min_step), runs.complete_steps.end());
  const size_t max_count = std::max<size_t>(request.max_step_count, 1);
  if (steps.size() <= max_count || steps[max_count] > reply.last_step.value_or(request.max_step))
    return;
  reply.last_step = steps[max_count - 1];
  reply.steps.erase(reply.steps.upper_bound(steps[max_count - 1]), reply.steps.end());
}

bool IsStepAcknowledged(const StreamRuns& runs, const std::string& group, int64_t step) {
  const auto entry = runs.acknowledged_steps.find(group);
  return entry != runs.acknowledged_steps.end() && std::ranges::binary_search(entry->second, step);
}

// Adds the steps whose versions have all retired, so that a subscription can count them.
void AddRetiredSteps(const StreamRuns& runs, const ReadStepsRequest& request,
                     ReadStepsReply& reply) {
  const int64_t min_step = request.min_step;
  const int64_t max_step = reply.last_step.value_or(request.max_step);
  for (auto step = std::ranges::lower_bound(runs.complete_steps, min_step);
       step != runs.complete_steps.end() && *step <= max_step; ++step) {
    reply.steps.try_emplace(*step);
  }
  if (request.lists_versions) return;
  // An undeliverable step of the group cannot be told from a consumed one.
  if (reply.progress.retains_until_consumed && !runs.records_acknowledged_steps) return;
  // Versions can retire before the run has decided on their step. A scan stops at such a step.
  for (auto entry = runs.pending_steps.lower_bound(min_step);
       entry != runs.pending_steps.end() && entry->first <= max_step; ++entry) {
    if (IsStepAcknowledged(runs, request.group, entry->first)) continue;
    if (reply.steps.try_emplace(entry->first).second && entry->first > min_step) break;
  }
}

}  // namespace

Revision GetStepGeneration(std::span<const Rollback> rollbacks, int64_t step) {
  Revision generation = 0;
  for (const Rollback& rollback : std::views::reverse(rollbacks)) {
    if (rollback.revision <= generation) break;
    if (rollback.step >= step) continue;
    const std::vector<MergedRollback>& merged = rollback.merged_rollbacks;
    if (merged.empty()) return rollback.revision;
    const auto next = std::ranges::lower_bound(merged, step, {}, &MergedRollback::step);
    if (next != merged.begin()) generation = std::max(generation, std::prev(next)->revision);
  }
  return generation;
}

ReadStepsReply ReadSteps(const ShardState& state, const ReadStepsRequest& request) {
  constexpr size_t kMaxVisitCount = 8 * kScanStepSize;
  const StreamRuns& runs = state.runs().GetStream(request.stream);
  ReadStepsReply reply{.progress = GetProgress(state, request)};
  for (const Rollback& rollback : std::views::reverse(runs.rollbacks)) {
    if (rollback.revision <= request.known_rollback_revision) break;
    reply.rollback_step = std::min(reply.rollback_step, rollback.step.value_or(kMinStep));
  }

  const StepWalker walker(state.catalog(), request.stream);
  const int64_t final_step = request.is_descending ? request.min_step : request.max_step;
  size_t visit_count = 0;
  std::optional<int64_t> step = walker.FindStep(
      request.is_descending ? request.max_step : request.min_step, request.is_descending);
  while (step && *step >= request.min_step && *step <= request.max_step) {
    const std::vector<VersionId> ids = walker.ListVersions(*step);
    if (request.first_row == 0) reply.steps[*step] = SummarizeStep(state, request, *step, ids);
    if (request.lists_versions) ListStepVersions(state, ids, request.first_row, reply);
    if (*step == final_step || request.lists_versions) break;
    visit_count += ids.size() + runs.rollbacks.size() / 16;
    const std::optional<int64_t> next_step =
        walker.FindStep(*step + (request.is_descending ? -1 : 1), request.is_descending);
    if (next_step &&
        (reply.steps.size() >= request.max_step_count || visit_count >= kMaxVisitCount)) {
      reply.last_step = step;
      break;
    }
    step = next_step;
  }

  if (!request.is_descending && request.first_row == 0) {
    LimitCompleteSteps(runs, request, reply);
    AddRetiredSteps(runs, request, reply);
  }
  for (auto& [number, summary] : reply.steps) {
    const StepCompleteness completeness = state.runs().GetCompleteness(request.stream, number);
    summary.is_incomplete = completeness == StepCompleteness::kIncomplete;
    summary.is_undecided = completeness == StepCompleteness::kPending;
    summary.was_acknowledged = summary.unacknowledged_count < summary.version_count ||
                               IsStepAcknowledged(runs, request.group, number);
    const auto partial = runs.max_partly_acknowledged_steps.find(request.group);
    summary.was_wholly_acknowledged =
        IsStepAcknowledged(runs, request.group, number) &&
        (partial == runs.max_partly_acknowledged_steps.end() || number > partial->second);
  }
  return reply;
}

}  // namespace rostrum
