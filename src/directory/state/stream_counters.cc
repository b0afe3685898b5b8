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
      status.unacknowledged[group] = {status.live.version_count - acknowledged.version_count,
                                      status.live.byte_count - acknowledged.byte_count};
    }
  }
  return result;
}

uint64_t StreamCounters::CountLiveVersions(std::string_view name) const {
  const auto count_declared_stream = [this](std::string_view stream) -> uint64_t {
    const auto entry = totals_.find(stream);
    return entry == totals_.end() ? 0 : entry->second.status.live.version_count;
  };
  if (map_.streams.contains(GetStreamName(name))) return count_declared_stream(GetStreamName(name));
  uint64_t version_count = catalog_.versions().GetRowCount();
  for (const auto& [stream, entry] : map_.streams) version_count -= count_declared_stream(stream);
  return version_count;
}

void StreamCounters::DeclareStream(const std::string& stream,
                                   const std::function<Health(VersionId)>& get_health) {
  if (totals_.contains(stream)) return;
  std::vector<VersionId> ids;
  for (const NameId name : catalog_.ListStreamNames(stream)) {
    std::ranges::copy(catalog_.GetVersions(name), std::back_inserter(ids));
  }
  for (const VersionId id : ids) SubtractVersion(id, get_health(id));
  totals_.try_emplace(stream);
  for (const VersionId id : ids) AddVersion(id, get_health(id));
}

void StreamCounters::ChangeHealth(VersionId id, Health old_health, Health new_health) {
  if (old_health == new_health || catalog_.IsDetached(id)) return;
  StreamStatus& status = GetStreamTotals(catalog_.GetNameOf(id).name()).status;
  CountHealth(status, old_health, -1);
  CountHealth(status, new_health, 1);
}

void StreamCounters::CountAcknowledgement(NameId name, const std::string& group,
                                          VersionRange range) {
  const NameRow& name_row = catalog_.GetName(name);
  const VersionSet& acknowledged = name_row.GetAcknowledgements(group);
  StreamUsage& usage = GetStreamTotals(name_row.name()).acknowledged[group];
  for (const VersionId id : catalog_.GetVersions(name, range)) {
    const VersionRow& row = catalog_.GetVersion(id);
    if (!acknowledged.Contains(row.version)) CountUsage(usage, row, 1);
  }
}

StreamCounters::Totals& StreamCounters::GetStreamTotals(std::string_view name) {
  const std::string_view stream = GetStreamName(name);
  if (const auto entry = totals_.find(stream); entry != totals_.end()) return entry->second;
  // Entries are never erased, so a version is subtracted from the entry that it was added to.
  const bool has_own_entry = totals_.size() < kMaxStreamCount || map_.streams.contains(stream);
  return totals_[std::string(has_own_entry ? stream : kOtherStreams)];
}

void StreamCounters::CountVersion(VersionId id, Health health, int64_t delta) {
  const VersionRow& row = catalog_.GetVersion(id);
  const NameRow& name = catalog_.GetName(row.name);
  if (name.details->is_detached) return;
  Totals& totals = GetStreamTotals(name.name());
  CountUsage(totals.status.live, row, delta);
  CountHealth(totals.status, health, delta);
  for (const auto& [group, acknowledged] : name.details->acknowledgements) {
    if (acknowledged.Contains(row.version)) CountUsage(totals.acknowledged[group], row, delta);
  }
}

}  // namespace rostrum
