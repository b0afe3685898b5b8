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
  if (name.sequences.GetProgressionCount() == 0) return std::nullopt;
  return name.sequences.GetLastNumber();
}

std::optional<uint64_t> FindLowerInteger(const NameRow& name, uint64_t number) {
  if (GetHighestInteger(name) < number) return GetHighestInteger(name);
  const std::vector<Progression> progressions =
      SubtractRange(name.sequences.ListProgressions(), number, UINT64_MAX);
  return progressions.empty() ? std::nullopt : std::optional(progressions.back().last);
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
    // The change can evict the first progression.
    if (steps.min_repeatable_number)
      steps.min_repeatable_number =
          std::max(*steps.min_repeatable_number, name.sequences.GetProgression(1).first);
  }
  return steps;
}

// Call before `first` and higher integers are erased.
void AllowRepeats(NameRow& name, uint64_t first) {
  if (!GetHighestInteger(name)) return;
  std::optional<uint64_t>& min_number = PrepareSequenceSteps(name).min_repeatable_number;
  // The name may have forgotten the integers below its first, and the change can evict a
  // progression.
  first = std::max(first, name.sequences.GetProgression(name.sequences.IsFull() ? 1 : 0).first);
  min_number = std::min(first, min_number.value_or(first));
}

void EraseIntegers(NameRow& name, uint64_t first, uint64_t last) {
  if (first > last) return;
  AllowRepeats(name, first);
  SequenceSteps& steps = PrepareSequenceSteps(name);
  steps.min_checkable_number = std::min(steps.min_checkable_number, first);
  name.sequences.EraseRange(first, last);
}

// `exempt_ids` committed after the call of the rollback.
void EraseTrackedSequences(Catalog& catalog, NameId name, int64_t step,
                           std::span<const VersionId> exempt_ids, ShardRules rules) {
  NameRow& row = catalog.GetMutableName(name);
  SequenceSteps& steps = PrepareSequenceSteps(row);
  std::vector<SequenceSteps::Progression> progressions = steps.ExtractAfterStep(step);
  // While NameRow::sequences is full, the erasure of a forgotten integer would be undone by the
  // next.
  if (rules >= ShardRules::kRelease4) std::ranges::reverse(progressions);
  std::set<std::pair<uint64_t, uint64_t>> exempt_sequences;
  for (const VersionId id : exempt_ids) {
    const VersionRow& version = catalog.GetVersion(id);
    for (const auto& [number, source] : version.sequence) {
      exempt_sequences.emplace(source.id, number);
      steps.Append({source, number}, version.step, number - 1);
    }
  }
  for (const SequenceSteps::Progression& progression : progressions) {
    if (progression.source_id != 0) {
      catalog.UpdateEventSequences(name, [&](EventSequenceSet& set) {
        for (uint64_t index = std::min(progression.count, row.latest_version); index-- > 0;) {
          const uint64_t number = progression.GetNumber(index);
          if (!exempt_sequences.contains({progression.source_id, number}))
            set.Erase({{progression.source_id}, number});
        }
      });
      continue;
    }
    uint64_t last = progression.GetNumber(progression.count - 1);
    // The integers above an exempt one committed even later.
    if (!exempt_sequences.empty() && exempt_sequences.begin()->first == 0) {
      if (exempt_sequences.begin()->second <= progression.first_number) continue;
      last = std::min(last, exempt_sequences.begin()->second - 1);
    }
    EraseIntegers(row, progression.first_number, last);
  }
}

// The repeat of a rolled-back sequence must not get kAlreadyExists, which callers take for success.
// So those whose step is unknown become too old to check.
void ForgetUntrackedEventSequences(Catalog& catalog, NameId name, int64_t step) {
  SequenceSteps& steps = PrepareSequenceSteps(catalog.GetMutableName(name));
  if (std::min(steps.max_untracked_event_step, steps.max_retired_event_step) <= step) return;
  steps.max_untracked_event_step = steps.max_retired_event_step = step;
  std::map<uint64_t, VersionSet> known_numbers;
  for (const SequenceSteps::Progression& progression : steps.progressions) {
    if (progression.source_id == 0) continue;
    const uint64_t last = progression.GetNumber(progression.count - 1);
    known_numbers[progression.source_id].InsertRange(
        {progression.number_stride == 1 ? progression.first_number : last, last});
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

RetainedSequences& GetSurvivors(NameRow& name) {
  return name.details.GetMutableValue().retained_sequences.GetMutableValue();
}

void RaiseBound(std::optional<RetainedSequences::Bound>& bound, RetainedSequences::Bound value) {
  if (bound) value.max_number = std::max(value.max_number, bound->max_number);
  bound = value;
}

// True if `steps` tracks integers, and each one equals its step.
bool TracksStepsAsIntegers(const SequenceSteps& steps) {
  const auto equals_steps = [](const SequenceSteps::Progression& progression) {
    return progression.source_id == 0 &&
           std::cmp_equal(progression.first_number, progression.first_step) &&
           (progression.count == 1 || progression.number_stride == progression.step_stride);
  };
  return !steps.progressions.empty() && std::ranges::all_of(steps.progressions, equals_steps);
}

// The same for the integers of releases 0.1 and 0.2, which tracked none.
bool HasOnlyUntrackedStepsAsIntegers(const NameRow& name) {
  if (!name.details->sequence_steps->progressions.empty() || !GetHighestInteger(name) ||
      name.steps.GetProgressionCount() == 0)
    return false;
  return name.sequences.GetFirstNumber() == name.steps.GetFirstNumber() &&
         std::ranges::all_of(name.sequences.ListProgressions(),
                             [&](const Progression& progression) {
                               return name.steps.Contains(progression.first) &&
                                      name.steps.Contains(progression.last);
                             });
}

// True if `number` or a higher integer is known to have survived the name's rollbacks, and
// RetainedSequences would not remember it once it is erased.
bool HasSurvivorFrom(const Catalog& catalog, NameId name, uint64_t number) {
  const NameDetails& details = catalog.GetName(name).details.GetValue();
  std::span<const VersionId> ids = catalog.GetVersions(name);
  if (!ids.empty()) {
    const std::optional<uint64_t> last = GetInteger(catalog.GetVersion(ids.back()));
    if (last && details.retained_sequences->stepless_numbers.Contains(*last))
      ids = catalog.GetVersionsByStep(name, kMaxStep);
  }
  return (!ids.empty() && GetInteger(catalog.GetVersion(ids.back())) >= number) ||
         std::ranges::any_of(details.sequence_steps->progressions,
                             [&](const SequenceSteps::Progression& progression) {
                               return progression.source_id == 0 &&
                                      progression.GetNumber(progression.count - 1) >= number;
                             });
}

}  // namespace

void RecordSteplessInteger(NameRow& name, const CommitRequest& request) {
  if (name.steps.GetProgressionCount() == 0) {
    // A name without steps has no rollback, and needs no details.
    if (!request.metadata.step || !GetHighestInteger(name)) return;
    GetSurvivors(name).max_forgotten_stepless_number = GetHighestInteger(name);
    PrepareSequenceSteps(name);
    return;
  }
  if (request.metadata.step || !request.sequence || request.sequence_source.id != 0) return;
  PrepareSequenceSteps(name);
  RetainedSequences& survivors = GetSurvivors(name);
  NumberHistory& numbers = survivors.stepless_numbers;
  // The insertion can add two progressions.
  while (numbers.GetProgressionCount() + 2 > NumberHistory::kMaxProgressionCount) {
    survivors.max_forgotten_stepless_number =
        std::max(survivors.max_forgotten_stepless_number,
                 std::optional(numbers.ExtractFirstProgression().last));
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
    PrepareSequenceSteps(name).EvictProgressions(name.details->event_sequences->entries.size(),
                                                 rules >= ShardRules::kRelease4);
  }
  // Most names need no details.
  if (name.details.size() == 0 &&
      name.steps.GetProgressionCount() + 1 < NumberHistory::kMaxProgressionCount)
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
  const std::span<const VersionId> exempt_ids =
      catalog.GetVersionsByStep(name, kMaxStep)
          .subspan(catalog.GetVersionsByStep(name, step).size());
  NameDetails& details = row.details.GetMutableValue();
  if (details.valid_steps.size() == 0) {
    details.valid_steps.GetMutableValue() = row.steps;
    details.old_valid_steps = details.old_steps;
  }
  NumberHistory& valid_steps = details.valid_steps.GetMutableValue();
  EraseStepsAfter(valid_steps, details.old_valid_steps, step);
  for (const VersionId id : exempt_ids)
    AppendStep(valid_steps, details.old_valid_steps, catalog.GetVersion(id).step);
  if (row.details->sequence_steps.size() == 0 && !GetHighestInteger(row) &&
      row.details->event_sequences->entries.empty())
    return;
  const bool infers_steps = rules >= ShardRules::kRelease4 && HasOnlyUntrackedStepsAsIntegers(row);
  const bool uses_steps_as_integers =
      infers_steps || TracksStepsAsIntegers(row.details->sequence_steps.GetValue());
  EraseTrackedSequences(catalog, name, step, exempt_ids, rules);
  ForgetUntrackedEventSequences(catalog, name, step);
  SequenceSteps& steps = PrepareSequenceSteps(row);
  steps.pending_rollback_step = std::min(step, steps.pending_rollback_step.value_or(step));
  std::optional<uint64_t> first_undone = steps.RollBackOldProgressions(step);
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
      std::optional<RetainedSequences::Bound>& retained = GetSurvivors(row).retained;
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
    if (row.details->retained_sequences->erased) {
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
    RetainedSequences& survivors = GetSurvivors(row);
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
