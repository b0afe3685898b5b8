#include "directory/state/name_rollback.h"

#include <algorithm>
#include <set>
#include <utility>
#include <vector>

#include "directory/state/sequences.h"

namespace rostrum {
namespace {

constexpr size_t kMaxRetiredRangeCount = 256;

std::optional<uint64_t> GetHighestInteger(const NameRow& name) {
  if (name.sequences.GetRunCount() == 0) return std::nullopt;
  return name.sequences.GetLastNumber();
}

std::optional<uint64_t> FindLowerInteger(const NameRow& name, uint64_t number) {
  if (GetHighestInteger(name) < number) return GetHighestInteger(name);
  const std::vector<NumberRun> runs = SubtractRange(name.sequences.ListRuns(), number, UINT64_MAX);
  return runs.empty() ? std::nullopt : std::optional(runs.back().last);
}

std::optional<uint64_t> GetInteger(const VersionRow& row) {
  if (row.sequence.size() == 0 || row.sequence->source.id != 0) return std::nullopt;
  return row.sequence->number;
}

// Call before each change of `name.sequences`.
SequenceSteps& PrepareSequenceSteps(NameRow& name) {
  SparseField<SequenceSteps>& field = name.details.GetMutableValue().sequence_steps;
  const bool is_new = field.size() == 0;
  SequenceSteps& steps = field.GetMutableValue();
  // An earlier release may have committed those sequences with steps.
  if (is_new && GetHighestInteger(name))
    steps.max_untracked_step = name.GetSteps().GetBounds().highest;
  if (is_new && !name.details->event_sequences->entries.empty())
    steps.max_untracked_event_step = steps.max_retired_event_step =
        name.GetSteps().GetBounds().highest;
  if (name.sequences.IsFull()) {
    steps.min_checkable_number = name.sequences.GetFirstNumber();
    // The change can evict the first run.
    if (steps.min_repeatable_number)
      steps.min_repeatable_number =
          std::max(*steps.min_repeatable_number, name.sequences.GetRun(1).first);
  }
  return steps;
}

// Call before `first` and higher integers are erased.
void AllowRepeats(NameRow& name, uint64_t first) {
  if (!GetHighestInteger(name)) return;
  std::optional<uint64_t>& min_number = PrepareSequenceSteps(name).min_repeatable_number;
  // The name may have forgotten the integers below its first, and the change can evict a run.
  first = std::max(first, name.sequences.GetRun(name.sequences.IsFull() ? 1 : 0).first);
  min_number = std::min(first, min_number.value_or(first));
}

void EraseIntegers(NameRow& name, uint64_t first, uint64_t last) {
  if (first > last) return;
  AllowRepeats(name, first);
  SequenceSteps& steps = PrepareSequenceSteps(name);
  steps.min_checkable_number = std::min(steps.min_checkable_number, first);
  name.sequences.EraseRange(first, last);
}

// `spared_ids` committed after the call of the rollback.
void EraseTrackedSequences(Catalog& catalog, NameId name, int64_t step,
                           std::span<const VersionId> spared_ids, ShardRules rules) {
  NameRow& row = catalog.GetMutableName(name);
  SequenceSteps& steps = PrepareSequenceSteps(row);
  std::vector<SequenceSteps::Run> runs = steps.ExtractAfterStep(step);
  // While NameRow::sequences is full, the erasure of a forgotten integer would be undone by the
  // next.
  if (rules >= ShardRules::kRelease4) std::ranges::reverse(runs);
  std::set<std::pair<uint64_t, uint64_t>> spared_sequences;
  for (const VersionId id : spared_ids) {
    const VersionRow& version = catalog.GetVersion(id);
    for (const auto& [number, source] : version.sequence) {
      spared_sequences.emplace(source.id, number);
      steps.Append({source, number}, version.step, number - 1);
    }
  }
  for (const SequenceSteps::Run& run : runs) {
    if (run.source_id != 0) {
      catalog.UpdateEventSequences(name, [&](EventSequenceSet& set) {
        for (uint64_t index = std::min(run.count, row.latest_version); index-- > 0;) {
          const uint64_t number = run.GetNumber(index);
          if (!spared_sequences.contains({run.source_id, number}))
            set.Erase({{run.source_id}, number});
        }
      });
      continue;
    }
    uint64_t last = run.GetNumber(run.count - 1);
    // The integers above a spared one committed even later.
    if (!spared_sequences.empty() && spared_sequences.begin()->first == 0) {
      if (spared_sequences.begin()->second <= run.first_number) continue;
      last = std::min(last, spared_sequences.begin()->second - 1);
    }
    EraseIntegers(row, run.first_number, last);
  }
}

// The repeat of a rolled-back sequence must not get kAlreadyExists, which callers take for success.
// So those whose step is unknown become too old to check.
void ForgetUntrackedEventSequences(Catalog& catalog, NameId name, int64_t step) {
  SequenceSteps& steps = PrepareSequenceSteps(catalog.GetMutableName(name));
  if (std::min(steps.max_untracked_event_step, steps.max_retired_event_step) <= step) return;
  steps.max_untracked_event_step = steps.max_retired_event_step = step;
  std::map<uint64_t, VersionSet> known_numbers;
  for (const SequenceSteps::Run& run : steps.runs) {
    if (run.source_id == 0) continue;
    const uint64_t last = run.GetNumber(run.count - 1);
    known_numbers[run.source_id].InsertRange(
        {run.number_stride == 1 ? run.first_number : last, last});
  }
  const std::span<const VersionId> ids = catalog.GetVersions(name);
  for (const VersionId id : ids.last(std::min(ids.size(), EventSequenceSet::kMaxSourceCount))) {
    for (const auto& [number, source] : catalog.GetVersion(id).sequence) {
      if (source.id != 0) known_numbers[source.id].InsertRange({number, number});
    }
  }
  catalog.UpdateEventSequences(name,
                               [&](EventSequenceSet& set) { set.ForgetOthers(known_numbers); });
}

SurvivingIntegers& GetSurvivors(NameRow& name) {
  return name.details.GetMutableValue().surviving_integers.GetMutableValue();
}

void RaiseBound(std::optional<SurvivingIntegers::Bound>& bound, SurvivingIntegers::Bound value) {
  if (bound) value.max_number = std::max(value.max_number, bound->max_number);
  bound = value;
}

// True if `steps` tracks integers, and each one equals its step.
bool TracksStepsAsIntegers(const SequenceSteps& steps) {
  const auto equals_steps = [](const SequenceSteps::Run& run) {
    return run.source_id == 0 && std::cmp_equal(run.first_number, run.first_step) &&
           (run.count == 1 || run.number_stride == run.step_stride);
  };
  return !steps.runs.empty() && std::ranges::all_of(steps.runs, equals_steps);
}

// The same for the integers of releases 0.1 and 0.2, which tracked none.
bool HasOnlyUntrackedStepsAsIntegers(const NameRow& name) {
  if (!name.details->sequence_steps->runs.empty() || !GetHighestInteger(name) ||
      name.steps.GetRunCount() == 0)
    return false;
  return name.sequences.GetFirstNumber() == name.steps.GetFirstNumber() &&
         std::ranges::all_of(name.sequences.ListRuns(), [&](const NumberRun& run) {
           return name.steps.Contains(run.first) && name.steps.Contains(run.last);
         });
}

// True if `number` or a higher integer is known to have survived the name's rollbacks, and
// SurvivingIntegers would not remember it once it is erased.
bool HasSurvivorFrom(const Catalog& catalog, NameId name, uint64_t number) {
  const NameDetails& details = catalog.GetName(name).details.GetValue();
  std::span<const VersionId> ids = catalog.GetVersions(name);
  if (!ids.empty()) {
    const std::optional<uint64_t> last = GetInteger(catalog.GetVersion(ids.back()));
    if (last && details.surviving_integers->stepless_numbers.Contains(*last))
      ids = catalog.GetVersionsByStep(name, kMaxStep);
  }
  return (!ids.empty() && GetInteger(catalog.GetVersion(ids.back())) >= number) ||
         std::ranges::any_of(details.sequence_steps->runs, [&](const SequenceSteps::Run& run) {
           return run.source_id == 0 && run.GetNumber(run.count - 1) >= number;
         });
}

}  // namespace

void RecordSteplessInteger(NameRow& name, const CommitRequest& request) {
  if (name.steps.GetRunCount() == 0) {
    // A name without steps has no rollback, and needs no details.
    if (!request.metadata.step || !GetHighestInteger(name)) return;
    GetSurvivors(name).max_forgotten_stepless_number = GetHighestInteger(name);
    PrepareSequenceSteps(name);
    return;
  }
  if (request.metadata.step || !request.sequence || request.sequence_source.id != 0) return;
  PrepareSequenceSteps(name);
  SurvivingIntegers& survivors = GetSurvivors(name);
  NumberHistory& numbers = survivors.stepless_numbers;
  // The insertion can add two runs.
  while (numbers.GetRunCount() + 2 > NumberHistory::kMaxRunCount) {
    survivors.max_forgotten_stepless_number = std::max(
        survivors.max_forgotten_stepless_number, std::optional(numbers.ExtractFirstRun().last));
  }
  numbers.InsertNumber(*request.sequence);
}

void RecordStep(NameRow& name, const CommitRequest& request, ShardRules rules) {
  if (request.sequence && request.sequence_source.id == 0 &&
      name.details->sequence_steps->min_repeatable_number) {
    PrepareSequenceSteps(name).min_repeatable_number = request.sequence < GetHighestInteger(name)
                                                           ? std::optional(*request.sequence + 1)
                                                           : std::nullopt;
  }
  // Also without a step, so that it is not taken for the sequence of an earlier release.
  if (request.sequence_source.id != 0) PrepareSequenceSteps(name);
  const std::optional<int64_t> step = request.metadata.step;
  if (!step) return;
  if (request.sequence) {
    PrepareSequenceSteps(name).Append({request.sequence_source, *request.sequence}, *step,
                                      FindLowerInteger(name, *request.sequence));
    PrepareSequenceSteps(name).EvictRuns(name.details->event_sequences->entries.size(),
                                         rules >= ShardRules::kRelease4);
  }
  // Most names need no details.
  if (name.details.size() == 0 && name.steps.GetRunCount() + 1 < NumberHistory::kMaxRunCount)
    return name.steps.Append(*step);
  NameDetails& details = name.details.GetMutableValue();
  AppendStep(name.steps, details.old_steps, *step);
  if (details.valid_steps.size() > 0)
    AppendStep(details.valid_steps.GetMutableValue(), details.old_valid_steps, *step);
}

void TrackRetirement(Catalog& catalog, VersionId id) {
  const VersionRow& row = catalog.GetVersion(id);
  const std::span<const VersionId> ids = catalog.GetVersions(row.name);
  const bool is_lowest = ids.front() == id;
  const NameDetails& details = catalog.GetName(row.name).details.GetValue();
  const bool can_be_rolled_back =
      row.step_state != StepState::kAbsent && !details.rolled_back_versions.Contains(row.version);
  const bool changes_ranges = is_lowest ? !details.retired_ranges.empty() : can_be_rolled_back;
  if (can_be_rolled_back && row.sequence->source.id != 0 &&
      row.step > details.sequence_steps->max_retired_event_step)
    PrepareSequenceSteps(catalog.GetMutableName(row.name)).max_retired_event_step = row.step;
  if (!changes_ranges) return;
  std::vector<RetiredRange>& ranges =
      catalog.GetMutableName(row.name).details.GetMutableValue().retired_ranges;
  const auto find_range = [&](Version version) {
    return std::ranges::lower_bound(ranges, version, {},
                                    [](const RetiredRange& range) { return range.versions.last; });
  };
  if (is_lowest) {
    ranges.erase(ranges.begin(),
                 ids.size() == 1 ? ranges.end() : find_range(catalog.GetVersion(ids[1]).version));
    return;
  }
  ranges.insert(find_range(row.version), {{row.version, row.version}, row.step, row.commit_time});
  if (ranges.size() <= kMaxRetiredRangeCount) return;
  // A rollback of any of them then covers all, so keep_last can only retain too much.
  ranges[1].versions.first = std::min(ranges[0].versions.first, ranges[1].versions.first);
  ranges[1].max_step = std::max(ranges[0].max_step, ranges[1].max_step);
  ranges[1].min_commit_time = std::min(ranges[0].min_commit_time, ranges[1].min_commit_time);
  ranges.erase(ranges.begin());
}

void TrackRollback(Catalog& catalog, VersionId id) {
  const VersionRow& row = catalog.GetVersion(id);
  if (const std::optional<uint64_t> number = GetInteger(row))
    AllowRepeats(catalog.GetMutableName(row.name), *number);
}

void RollBackRetiredVersions(Catalog& catalog, NameId name, const RetireAfterStepRequest& request) {
  if (catalog.GetName(name).details->retired_ranges.empty()) return;
  NameDetails& details = catalog.GetMutableName(name).details.GetMutableValue();
  const auto is_covered = [&](const RetiredRange& range) {
    return range.max_step > request.step && range.min_commit_time <= request.call_log_time;
  };
  for (const RetiredRange& range : details.retired_ranges) {
    if (!is_covered(range)) continue;
    details.rolled_back_versions.InsertRange(range.versions);
    for (const VersionId id : catalog.GetVersions(name, range.versions)) {
      details.rolled_back_versions.Erase(catalog.GetVersion(id).version);
    }
  }
  std::erase_if(details.retired_ranges, is_covered);
}

void RollBackHistory(Catalog& catalog, NameId name, int64_t step, ShardRules rules) {
  if (catalog.GetName(name).GetValidSteps().GetBounds().highest <= step &&
      catalog.GetName(name).details->sequence_steps->max_untracked_step <= step) {
    return;
  }
  NameRow& row = catalog.GetMutableName(name);
  const std::span<const VersionId> spared_ids =
      catalog.GetVersionsByStep(name, kMaxStep)
          .subspan(catalog.GetVersionsByStep(name, step).size());
  NameDetails& details = row.details.GetMutableValue();
  if (details.valid_steps.size() == 0) {
    details.valid_steps.GetMutableValue() = row.steps;
    details.old_valid_steps = details.old_steps;
  }
  NumberHistory& valid_steps = details.valid_steps.GetMutableValue();
  EraseStepsAfter(valid_steps, details.old_valid_steps, step);
  for (const VersionId id : spared_ids)
    AppendStep(valid_steps, details.old_valid_steps, catalog.GetVersion(id).step);
  if (row.details->sequence_steps.size() == 0 && !GetHighestInteger(row) &&
      row.details->event_sequences->entries.empty())
    return;
  const bool infers_steps = rules >= ShardRules::kRelease4 && HasOnlyUntrackedStepsAsIntegers(row);
  const bool uses_steps_as_integers =
      infers_steps || TracksStepsAsIntegers(row.details->sequence_steps.GetValue());
  EraseTrackedSequences(catalog, name, step, spared_ids, rules);
  ForgetUntrackedEventSequences(catalog, name, step);
  SequenceSteps& steps = PrepareSequenceSteps(row);
  steps.pending_rollback_step = std::min(step, steps.pending_rollback_step.value_or(step));
  std::optional<uint64_t> first_undone = steps.RollBackOldRuns(step);
  while (first_undone && IsKnownSurvivor(row, *first_undone)) ++*first_undone;
  // The rolled-back integers then begin right above `step`.
  if (!first_undone && rules >= ShardRules::kRelease3Revision3 && uses_steps_as_integers &&
      step >= 0)
    first_undone = step + 1;
  if (first_undone && steps.pending_rollback_step == step && steps.max_untracked_step > step) {
    // These rules take the put's integer for the first undone one.
    const CommitRequest first_repeat{.metadata = {.step = step + 1}, .sequence = first_undone};
    EraseUntrackedIntegers(catalog, name, first_repeat, ShardRules::kRelease3Revision3);
    // A counter can look like the steps. A repeat of a kept integer above `step` shows that it is.
    if (infers_steps && step >= 0) {
      std::optional<SurvivingIntegers::Bound>& retained = GetSurvivors(row).retained;
      RaiseBound(retained,
                 {static_cast<uint64_t>(step), std::min(step, retained ? retained->step : step)});
    }
  }
}

void EraseUntrackedIntegers(Catalog& catalog, NameId name, const CommitRequest& put,
                            ShardRules rules) {
  const std::optional<int64_t> step =
      catalog.GetName(name).details->sequence_steps->pending_rollback_step;
  if (!step || !put.sequence || put.sequence_source.id != 0) return;
  const bool protects_survivors = rules >= ShardRules::kRelease3Revision2;
  NameRow& row = catalog.GetMutableName(name);
  if (protects_survivors) {
    if (row.details->surviving_integers->erased) {
      int64_t& erased_step = GetSurvivors(row).erased.value().step;
      erased_step = std::min(erased_step, *step);
    }
    // The rollback has erased every integer that the name remembered.
    const SequenceSteps& steps = row.details->sequence_steps.GetValue();
    if (!GetHighestInteger(row) && steps.min_checkable_number > 0 &&
        steps.min_repeatable_number > 0) {
      RaiseBound(GetSurvivors(row).erased, {*steps.min_repeatable_number - 1, *step});
    }
    if (IsKnownSurvivor(row, *put.sequence)) return;
  }
  if (put.metadata.step <= step) return;
  SequenceSteps& steps = PrepareSequenceSteps(row);
  steps.pending_rollback_step.reset();
  const std::optional<uint64_t> highest = GetHighestInteger(row);
  // The put shows nothing about the step of an earlier put of its integer.
  const bool trusts_put = rules < ShardRules::kRelease4;
  if (steps.max_untracked_step <= step && (highest || !trusts_put)) return;
  steps.max_untracked_step = std::min(steps.max_untracked_step, step);
  const bool may_have_survived = !trusts_put || HasSurvivorFrom(catalog, name, *put.sequence);
  if (protects_survivors && highest && (!trusts_put || highest >= put.sequence)) {
    SurvivingIntegers& survivors = GetSurvivors(row);
    if (may_have_survived) {
      RaiseBound(
          survivors.retained,
          {*highest, std::min(*step, survivors.retained ? survivors.retained->step : *step)});
    } else {
      RaiseBound(survivors.erased, {*highest, *step});
    }
  }
  if (!may_have_survived) EraseIntegers(row, *put.sequence, UINT64_MAX);
}

}  // namespace rostrum
