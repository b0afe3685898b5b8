#include "directory/state/retention.h"

#include <algorithm>

#include "directory/state/name_rollback.h"
#include "protocol/names.h"

namespace rostrum {
namespace {

auto& SelectEarlierHeap(auto& first, auto& second) {
  return first.empty() || (!second.empty() && second.top() < first.top()) ? second : first;
}

}  // namespace

bool HasRetentionCondition(const StreamOptions& options) {
  return !options.until_consumed.empty() || options.keep_last || options.min_age ||
         options.keep_steps;
}

bool Retention::AllowsRetirement(VersionId id, Duration now) const {
  const StreamOptions* options = FindOptions(catalog_.GetVersion(id).name);
  return options != nullptr && AllowsRetirement(id, *options, now) && !IsExempt(id);
}

bool Retention::AllowsRetirement(VersionId id, const StreamOptions& options, Duration now) const {
  const VersionRow& row = catalog_.GetVersion(id);
  const NameRow& name = catalog_.GetName(row.name);
  if (!HasRetentionCondition(options)) return false;
  if (options.keep_steps && !runs_.IsBelowFloor(id, *options.keep_steps)) return false;
  if (options.keep_last && row.version > name.FindVersionFromEnd(*options.keep_last)) return false;
  if (options.min_age && now - row.commit_time < *options.min_age) return false;
  return std::ranges::all_of(options.until_consumed, [&](const std::string& group) {
    return name.HasConsumed(group, row.version);
  });
}

void Retention::RetireVersion(VersionId id) {
  if (rules_ >= ShardRules::kRelease3Revision2) ApplyDeferredRollbacks(id);
  if (rules_ >= ShardRules::kRelease3) TrackRetirement(catalog_, id);
  const ObjectId object = catalog_.GetVersion(id).object;
  if (lineage_.GetPinnedReplicaCount(object) == 0) {
    replicas_.RemoveVersion(id);
    catalog_.RemoveVersion(id);
    lineage_.EraseOutput(object);
  } else if (!catalog_.IsDetached(id)) {
    replicas_.DetachVersion(id);
  }
}

void Retention::RetireAllowedVersions(NameId name, VersionRange range, Duration now) {
  const StreamOptions* options = FindOptions(name);
  if (options == nullptr) return;
  boost::container::small_vector<VersionId, 8> ids;
  std::ranges::copy_if(catalog_.GetVersions(name, range), std::back_inserter(ids),
                       [&](VersionId id) { return AllowsRetirement(id, *options, now); });
  for (const VersionId id : ids) RetireVersion(id);
}

RetireAfterStepRequest::Reply Retention::RetireAfterStep(const RetireAfterStepRequest& request) {
  std::vector<VersionId> retired_ids;
  size_t visit_count = 0;
  RetireAfterStepRequest::Reply next_cursor;
  // Newest first, so that each removal is at the end of its name's indexes.
  const auto visit_name = [&](NameId name, Version max_version) {
    if (rules_ >= ShardRules::kRelease3) {
      visit_count += catalog_.GetName(name).details->retired_ranges.size();
      RollBackRetiredVersions(catalog_, name, request);
    }
    std::span<const VersionId> ids = catalog_.GetVersions(name, {.last = max_version});
    for (; ++visit_count < kMaxVisitCount && retired_ids.size() < kMaxRetirementCount;
         ids = ids.first(ids.size() - 1)) {
      if (ids.empty()) return true;
      const VersionRow& row = catalog_.GetVersion(ids.back());
      if (row.commit_time <= request.call_log_time && row.step_state != StepState::kAbsent &&
          row.step > request.step) {
        retired_ids.push_back(ids.back());
      }
      max_version = row.version - 1;
    }
    next_cursor = {std::string(catalog_.GetName(name).name()), max_version};
    return false;
  };
  const std::optional<NameId> first_name = catalog_.FindName(request.cursor.name);
  if (!first_name || visit_name(*first_name, request.cursor.max_version)) {
    catalog_.VisitNames(request.pattern, request.cursor.name,
                        [&](NameId name) { return visit_name(name, kMaxVersion); });
  }
  for (const VersionId id : retired_ids) {
    if (rules_ >= ShardRules::kRelease2) RecordRollback(id);
    RetireVersion(id);
  }
  return next_cursor;
}

void Retention::RecordRollback(VersionId id) {
  runs_.CountRollback(id);
  if (rules_ >= ShardRules::kRelease3) TrackRollback(catalog_, id);
  catalog_.ForgetSequence(id);
  const VersionRow& row = catalog_.GetVersion(id);
  const Version lowest_live = catalog_.GetVersion(catalog_.GetVersions(row.name).front()).version;
  VersionSet& versions =
      catalog_.GetMutableName(row.name).details.GetMutableValue().rolled_back_versions;
  versions.ranges.erase(
      versions.ranges.begin(),
      std::ranges::lower_bound(versions.ranges, lowest_live, {}, &VersionRange::last));
  versions.InsertRange({row.version, row.version});
}

// A rollback otherwise reaches the name's history at its next put, when only the live versions show
// what committed after the call.
void Retention::ApplyDeferredRollbacks(VersionId id) {
  const VersionRow& row = catalog_.GetVersion(id);
  if (row.sequence.size() == 0 || row.step_state == StepState::kAbsent) return;
  const NameId name = row.name;
  const NameRow& name_row = catalog_.GetName(name);
  const RunRecord& record = runs_.GetStream(name_row.name()).record;
  const Revision revision = name_row.details->record_revision;
  // A name's revision also shows whether it has put in the current run.
  const bool precedes_run = record.run.revision > revision;
  if (record.rollback.revision <= revision ||
      (precedes_run && rules_ < ShardRules::kRelease3Revision3) || FindOptions(name) == nullptr ||
      name_row.details->rolled_back_versions.Contains(row.version)) {
    return;
  }
  const int64_t step = runs_.GetRollbackStep(name_row.name(), revision);
  if (row.step <= step) return;
  RollBackHistory(catalog_, name, step, rules_);
  catalog_.GetMutableName(name).details.GetMutableValue().record_revision =
      precedes_run ? record.run.revision - 1 : record.revision;
}

void Retention::ExemptVersions(const std::string& stream, Duration now) {
  if (catalog_.CountVersions(stream) > 0) exemption_times_[stream] = now;
}

bool Retention::IsExempt(VersionId id) const {
  if (exemption_times_.empty()) return false;
  const auto entry = exemption_times_.find(GetStreamName(catalog_.GetNameOf(id).name()));
  return entry != exemption_times_.end() && catalog_.GetVersion(id).commit_time <= entry->second;
}

// Compaction moves the heap aside, and each later call takes a few of its valid entries back.
void Retention::ScheduleAgeCheck(VersionId id) {
  constexpr size_t kMinCompactionSize = 65536;
  constexpr int kCompactionStepSize = 4;
  const std::optional<Duration> time = GetMinAgeTime(id);
  if (time && *time > age_check_time_) age_checks_.emplace(*time, id);
  if (uncompacted_checks_.empty() &&
      age_checks_.size() >= kMinCompactionSize + 2 * catalog_.versions().GetRowCount()) {
    std::swap(age_checks_, uncompacted_checks_);
  }
  for (int count = 0; count < kCompactionStepSize && !uncompacted_checks_.empty(); ++count) {
    const AgeCheck check = uncompacted_checks_.top();
    uncompacted_checks_.pop();
    const bool is_repeated = !uncompacted_checks_.empty() && uncompacted_checks_.top() == check;
    if (!is_repeated && IsValid(check)) age_checks_.push(check);
  }
}

std::optional<Duration> Retention::GetNextAgeCheckTime() const {
  const AgeCheckHeap& checks = SelectEarlierHeap(age_checks_, uncompacted_checks_);
  return checks.empty() ? std::nullopt : std::optional(checks.top().first);
}

// Obsolete and repeated entries, and the order of equal times, differ between replicas. So the
// limit counts the distinct times of the valid entries.
void Retention::RunAgeChecks(Duration now) {
  size_t time_count = 0;
  while (GetNextAgeCheckTime().value_or(Duration::max()) <= now) {
    AgeCheckHeap& checks = SelectEarlierHeap(age_checks_, uncompacted_checks_);
    if (IsValid(checks.top())) {
      const auto [time, id] = checks.top();
      if (time > age_check_time_ && ++time_count > kMaxRetirementCount) return;
      age_check_time_ = time;
      if (AllowsRetirement(id, now)) RetireVersion(id);
    }
    checks.pop();
  }
  age_check_time_ = now;
}

const StreamOptions* Retention::FindOptions(NameId name) const {
  const NameRow& row = catalog_.GetName(name);
  if (row.details->is_detached || catalog_.IsNameDeleted(name)) return nullptr;
  return &map_.GetStream(row.name()).options;
}

std::optional<Duration> Retention::GetMinAgeTime(VersionId id) const {
  const VersionRow& row = catalog_.GetVersion(id);
  const StreamOptions* options = FindOptions(row.name);
  const std::optional<Duration> min_age = options == nullptr ? std::nullopt : options->min_age;
  if (!min_age || *min_age >= Duration::max() - row.commit_time) return std::nullopt;
  return row.commit_time + *min_age;
}

bool Retention::IsValid(const AgeCheck& check) const {
  return catalog_.versions().Contains(check.second) && GetMinAgeTime(check.second) == check.first;
}

}  // namespace rostrum
