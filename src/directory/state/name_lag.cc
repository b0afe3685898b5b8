#include "directory/state/name_lag.h"

#include <algorithm>

namespace rostrum {
namespace {

bool HasAcknowledgedLiveVersions(const Catalog& catalog, NameId name, const std::string& group) {
  const VersionSet& acknowledged = catalog.GetName(name).GetAcknowledgements(group);
  for (auto ids = catalog.GetVersions(name); !ids.empty();) {
    const Version version = catalog.GetVersion(ids.front()).version;
    const Version unacknowledged = acknowledged.FindNextGap(version).first;
    if (unacknowledged == version) return false;
    ids = catalog.GetVersions(name, {.first = unacknowledged});
  }
  return !catalog.returned_versions().FindNext(name, group, 0);
}

}  // namespace

bool IsNameLagging(const ShardState& state, std::string_view name) {
  const Catalog& catalog = state.catalog();
  const StreamOptions& options = state.map().GetStream(name).options;
  const RunRecord& record = state.runs().GetStream(name).record;
  const std::optional<NameId> id = catalog.FindName(name);
  if (id && record.run.id != 0) {
    const std::span<const VersionId> ids = catalog.GetVersionsByStep(*id, kMaxStep);
    if (!ids.empty() && catalog.GetVersion(ids.back()).step > record.newest_complete_step)
      return false;
  }
  if (options.until_consumed.empty()) return record.run.id != 0 && options.keep_steps;
  return !id || std::ranges::any_of(options.until_consumed, [&](const std::string& group) {
    return HasAcknowledgedLiveVersions(catalog, *id, group);
  });
}

}  // namespace rostrum
