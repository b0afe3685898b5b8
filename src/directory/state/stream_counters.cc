#include "directory/state/stream_counters.h"

#include <algorithm>
#include <vector>

#include "protocol/names.h"

namespace rostrum {
namespace {

void CountUsage(StreamUsage& usage, const VersionRow& row, int64_t delta) {
  usage.version_count += delta;
  usage.byte_count += delta * row.size;
}

void CountHealth(StreamStatus& totals, Health health, int64_t delta) {
  if (health == Health::kUnavailable) totals.unavailable_count += delta;
  if (health == Health::kUnderProtected || health == Health::kUnavailable) {
    totals.under_protected_count += delta;
  } else if (health == Health::kLost) {
    totals.lost_count += delta;
  }
}

}  // namespace

std::map<std::string, StreamStatus> StreamCounters::GetTotals() const {
  std::map<std::string, StreamStatus> result;
  for (const auto& [stream, totals] : totals_) {
    if (totals.status.live.version_count == 0) continue;
    StreamStatus& status = result[stream] = totals.status;
    for (const std::string& group : map_.GetStream(stream).options.until_consumed) {
      const auto entry = totals.acknowledged.find(group);
      const StreamUsage acknowledged =
          entry == totals.acknowledged.end() ? StreamUsage() : entry->second;
      const StreamUsage returned = catalog_.returned_versions().GetUsage(stream, group);
      if (returned.version_count > 0) status.returned_counts[group] = returned.version_count;
      status.unacknowledged[group] = {
          status.live.version_count - acknowledged.version_count + returned.version_count,
          status.live.byte_count - acknowledged.byte_count + returned.byte_count};
    }
  }
  return result;
}

void StreamCounters::AddVersion(VersionId id, Health health) {
  const std::string_view stream = GetStreamName(catalog_.GetNameOf(id).name());
  has_own_entry_.resize(std::max<size_t>(has_own_entry_.size(), ToInteger(id) + 1));
  has_own_entry_[ToInteger(id)] =
      totals_.size() < kMaxStreamCount || totals_.contains(stream) || map_.streams.contains(stream);
  CountVersion(id, health, 1);
}

void StreamCounters::RecountVersion(VersionId id, Health health) {
  if (has_own_entry_[ToInteger(id)]) return;
  SubtractVersion(id, health);
  AddVersion(id, health);
}

void StreamCounters::ChangeHealth(VersionId id, Health old_health, Health new_health) {
  if (old_health == new_health || catalog_.IsDetached(id)) return;
  StreamStatus& status = GetStreamTotals(id).status;
  CountHealth(status, old_health, -1);
  CountHealth(status, new_health, 1);
}

void StreamCounters::CountAcknowledgement(NameId name, const std::string& group,
                                          VersionRange range) {
  const NameRow& name_row = catalog_.GetName(name);
  const VersionSet& acknowledged = name_row.GetAcknowledgements(group);
  for (const VersionId id : catalog_.GetVersions(name, range)) {
    const VersionRow& row = catalog_.GetVersion(id);
    if (acknowledged.Contains(row.version)) continue;
    CountUsage(GetStreamTotals(id).acknowledged[group], row, 1);
  }
}

std::string_view StreamCounters::GetStreamKey(VersionId id) const {
  return has_own_entry_[ToInteger(id)] ? GetStreamName(catalog_.GetNameOf(id).name())
                                       : kOtherStreams;
}

StreamCounters::Totals& StreamCounters::GetStreamTotals(VersionId id) {
  const std::string_view key = GetStreamKey(id);
  const auto entry = totals_.find(key);
  return entry != totals_.end() ? entry->second : totals_[std::string(key)];
}

void StreamCounters::CountVersion(VersionId id, Health health, int64_t delta) {
  const VersionRow& row = catalog_.GetVersion(id);
  const NameRow& name = catalog_.GetName(row.name);
  if (name.details->is_detached) return;
  Totals& totals = GetStreamTotals(id);
  CountUsage(totals.status.live, row, delta);
  CountHealth(totals.status, health, delta);
  for (const auto& [group, acknowledged] : name.details->acknowledgements) {
    if (acknowledged.Contains(row.version)) CountUsage(totals.acknowledged[group], row, delta);
  }
  if (totals.status.live.version_count == 0) totals_.erase(totals_.find(GetStreamKey(id)));
}

}  // namespace rostrum
