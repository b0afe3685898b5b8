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

NameLag GetNameLag(const ShardState& state, std::string_view name) {
  const Catalog& catalog = state.catalog();
  const StreamOptions& options = state.map().GetStream(name).options;
  const RunRecord& record = state.runs().GetStream(name).record;
  const std::optional<NameId> id = catalog.FindName(name);
  const auto has_acknowledged = [&](const std::string& group) {
    return !id || HasAcknowledgedLiveVersions(catalog, *id, group);
  };
  const auto ids = id ? catalog.GetVersionsByStep(*id, kMaxStep) : std::span<const VersionId>();
  NameLag lag{.may_lag = options.until_consumed.empty()
                             ? record.run.id != 0 && options.keep_steps
                             : std::ranges::any_of(options.until_consumed, has_acknowledged),
              .has_live_step = !ids.empty()};
  if (record.run.id == 0 || record.newest_complete_step == kMaxStep) return lag;
  lag.min_pending_step = record.newest_complete_step.value_or(kMinStep) + 1;
  if (lag.has_live_step && catalog.GetVersion(ids.back()).step >= lag.min_pending_step)
    lag.last_pending_step = catalog.GetVersion(ids.back()).step;
  return lag;
}

std::optional<int64_t> SkipOmittedSteps(const Catalog& catalog,
                                        const SkipOmittedStepsRequest& request) {
  constexpr size_t kMaxNameCount = 8192;
  std::optional<int64_t> step;
  size_t name_count = 0;
  const auto get_step = [&](VersionId id) { return catalog.GetVersion(id).step; };
  for (const std::string& pattern : MakeStreamPatterns(request.stream)) {
    catalog.VisitNames(pattern, "", [&](NameId name) {
      const std::span<const VersionId> ids = catalog.GetVersionsByStep(name, kMaxStep);
      const auto id = std::ranges::lower_bound(ids, request.min_step, {}, get_step);
      if (id != ids.end()) step = std::max(step, std::optional(get_step(*id)));
      return ++name_count <= kMaxNameCount;
    });
  }
  return name_count > kMaxNameCount ? kMaxStep : step;
}

bool IsNameLagging(const ShardState& state, std::string_view name) {
  const NameLag lag = GetNameLag(state, name);
  return lag.may_lag && !lag.last_pending_step;
}

}  // namespace rostrum
