#include "directory/state/acknowledgements.h"

#include <algorithm>

#include "base/errors.h"

namespace rostrum {
namespace {

// A group that samples a stream leaves a gap for each version that retires unacknowledged.
// Forgetting its oldest acknowledgements of retired versions bounds memory, and only extends the
// `retired` events of those gaps. Earlier rules close the gaps instead, which omits their events.
void CompactAcknowledgements(const Catalog& catalog, NameId name, VersionSet& acknowledged,
                             ShardRules rules) {
  const size_t range_count = acknowledged.ranges.size();
  if (range_count <= kMaxRetiredAckRangeCount + 2 * catalog.GetVersions(name).size()) return;
  VersionSet compacted{.floor = acknowledged.floor};
  Version gap_start = acknowledged.floor + 1;
  for (size_t index = 0; index < range_count; ++index) {
    VersionRange range = acknowledged.ranges[index];
    const bool is_old = index < range_count - kMaxRetiredAckRangeCount / 2;
    if (rules >= ShardRules::kRelease3) {
      if (is_old && catalog.GetVersions(name, range).empty()) continue;
    } else if (is_old && catalog.GetVersions(name, {gap_start, range.first - 1}).empty()) {
      range.first = gap_start;
    }
    compacted.InsertRange(range);
    gap_start = range.last + 1;
  }
  acknowledged = std::move(compacted);
}

}  // namespace

Status RecordAcknowledgement(Catalog& catalog, StreamCounters& counters, const ClusterMap& map,
                             NameId name, const AckRequest& request, ShardRules rules) {
  NameRow& row = catalog.GetMutableName(name);
  auto& acknowledgements = row.details.GetMutableValue().acknowledgements;
  if (!request.is_restored && acknowledgements.size() >= kMaxGroupsPerName &&
      !acknowledgements.contains(request.group) &&
      std::ranges::count(map.GetStream(request.name).options.until_consumed, request.group) == 0) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "group {:?} exceeds the limit of {} groups that acknowledge name {:?}",
                     request.group, kMaxGroupsPerName, request.name);
  }
  const VersionRange range{request.first_version, request.last_version};
  counters.CountAcknowledgement(name, request.group, range);
  for (const VersionId id : catalog.GetVersions(name, range)) {
    // Skipping a lost version must not retire it, because a returning holder makes it readable.
    const VersionRow& version = catalog.GetVersion(id);
    const bool was_read =
        request.is_data_event || (rules >= ShardRules::kRelease3 && request.read_object &&
                                  catalog.FindObject(*request.read_object) == id);
    const bool is_skipped = (request.is_lost_event || version.is_lost) && !was_read &&
                            !row.HasConsumed(request.group, version.version);
    catalog.SetAcknowledgedAsLost(id, request.group, is_skipped);
  }
  VersionSet& acknowledged = acknowledgements[request.group];
  acknowledged.InsertRange(range);
  CompactAcknowledgements(catalog, name, acknowledged, rules);
  return {};
}

std::map<std::string, VersionSet> ListConsumedVersions(const NameRow& name) {
  std::map<std::string, VersionSet> consumed(name.details->acknowledgements.begin(),
                                             name.details->acknowledgements.end());
  for (const auto& [version, groups] : name.details->lost_acknowledgements) {
    for (const std::string& group : groups) consumed[group].Erase(version);
  }
  return consumed;
}

}  // namespace rostrum
