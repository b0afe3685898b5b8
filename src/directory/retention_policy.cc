#include "directory/retention_policy.h"

#include <algorithm>

namespace rostrum {

bool RetentionPolicy::AllowsRetirement(VersionId id, Duration now) const {
  const VersionRow& row = catalog_.GetVersion(id);
  const NameRow& name = catalog_.GetName(row.name);
  const StreamOptions& options = map_.GetStream(name.name).options;
  if (options.until_consumed.empty() && !options.keep_last && !options.min_age) return false;
  if (options.keep_last && name.latest_version - row.version < *options.keep_last) return false;
  if (options.min_age && now - row.commit_time < *options.min_age) return false;
  return std::ranges::all_of(options.until_consumed, [&](const std::string& group) {
    return name.GetAcknowledgements(group).Contains(row.version);
  });
}

void RetentionPolicy::ScheduleAgeCheck(VersionId id, Duration now) {
  constexpr size_t kMinCompactionSize = 65536;
  PushAgeCheck(id, now);
  if (age_checks_.size() < kMinCompactionSize + 2 * catalog_.versions().GetRowCount()) return;
  age_checks_ = {};
  for (const NameId name : catalog_.ListNames("*")) {
    for (const VersionId version : catalog_.GetVersions(name)) PushAgeCheck(version, now);
  }
}

std::optional<Duration> RetentionPolicy::GetNextAgeCheckTime() const {
  return age_checks_.empty() ? std::nullopt : std::optional(age_checks_.top().first);
}

std::optional<VersionId> RetentionPolicy::TakeAgedVersion(Duration now) {
  while (!age_checks_.empty() && age_checks_.top().first <= now) {
    const VersionId id = age_checks_.top().second;
    age_checks_.pop();
    if (catalog_.versions().Contains(id)) return id;
  }
  return std::nullopt;
}

void RetentionPolicy::PushAgeCheck(VersionId id, Duration now) {
  const std::optional<Duration> min_age =
      map_.GetStream(catalog_.GetNameOf(id).name).options.min_age;
  const Duration commit_time = catalog_.GetVersion(id).commit_time;
  if (min_age && now - commit_time < *min_age && *min_age < Duration::max() - commit_time) {
    age_checks_.emplace(commit_time + *min_age, id);
  }
}

}  // namespace rostrum
