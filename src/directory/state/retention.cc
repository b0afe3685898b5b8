#include "directory/state/retention.h"

#include <algorithm>

namespace rostrum {

bool Retention::AllowsRetirement(VersionId id, Duration now) const {
  const VersionRow& row = catalog_.GetVersion(id);
  const NameRow& name = catalog_.GetName(row.name);
  if (name.details->is_detached) return false;
  const StreamOptions& options = map_.GetStream(name.name).options;
  if (options.until_consumed.empty() && !options.keep_last && !options.min_age) return false;
  if (options.keep_last && name.latest_version - row.version < *options.keep_last) return false;
  if (options.min_age && now - row.commit_time < *options.min_age) return false;
  return std::ranges::all_of(options.until_consumed, [&](const std::string& group) {
    return name.HasConsumed(group, row.version);
  });
}

void Retention::RetireVersion(VersionId id) {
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
  boost::container::small_vector<VersionId, 8> ids;
  std::ranges::copy_if(catalog_.GetVersions(name, range), std::back_inserter(ids),
                       [&](VersionId id) { return AllowsRetirement(id, now); });
  for (const VersionId id : ids) RetireVersion(id);
}

void Retention::ScheduleAgeCheck(VersionId id, Duration now) {
  constexpr size_t kMinCompactionSize = 65536;
  PushAgeCheck(id, now);
  if (age_checks_.size() < kMinCompactionSize + 2 * catalog_.versions().GetRowCount()) return;
  age_checks_ = {};
  for (const NameId name : catalog_.ListNames("*")) {
    for (const VersionId version : catalog_.GetVersions(name)) PushAgeCheck(version, now);
  }
}

std::optional<Duration> Retention::GetNextAgeCheckTime() const {
  return age_checks_.empty() ? std::nullopt : std::optional(age_checks_.top().first);
}

void Retention::RunAgeChecks(Duration now) {
  while (!age_checks_.empty() && age_checks_.top().first <= now) {
    const VersionId id = age_checks_.top().second;
    age_checks_.pop();
    if (catalog_.versions().Contains(id) && AllowsRetirement(id, now)) RetireVersion(id);
  }
}

void Retention::PushAgeCheck(VersionId id, Duration now) {
  const std::optional<Duration> min_age =
      map_.GetStream(catalog_.GetNameOf(id).name).options.min_age;
  const Duration commit_time = catalog_.GetVersion(id).commit_time;
  if (min_age && now - commit_time < *min_age && *min_age < Duration::max() - commit_time) {
    age_checks_.emplace(commit_time + *min_age, id);
  }
}

}  // namespace rostrum
