#include "directory/stream_counters.h"

#include <algorithm>

#include "protocol/names.h"

namespace rostrum {
namespace {

void CountUsage(StreamUsage& usage, const VersionRow& row, int64_t delta) {
  usage.version_count += delta;
  usage.byte_count += delta * row.size;
}

void CountHealth(StreamStatus& totals, Health health, int64_t delta) {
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
    if (totals.live.version_count > 0) result.emplace(stream, totals);
  }
  return result;
}

uint64_t StreamCounters::CountLiveVersions(std::string_view name) const {
  const std::string_view stream = GetStreamName(name);
  if (!map_.streams.contains(stream)) return undeclared_version_count_;
  const auto entry = totals_.find(stream);
  return entry == totals_.end() ? 0 : entry->second.live.version_count;
}

void StreamCounters::ChangeHealth(VersionId id, Health old_health, Health new_health) {
  if (old_health == new_health) return;
  StreamStatus& totals = GetStreamTotals(catalog_.GetNameOf(id).name);
  CountHealth(totals, old_health, -1);
  CountHealth(totals, new_health, 1);
}

void StreamCounters::CountAcknowledgement(NameId name, const std::string& group,
                                          VersionRange range) {
  const NameRow& name_row = catalog_.GetName(name);
  if (std::ranges::count(map_.GetStream(name_row.name).options.until_consumed, group) == 0) return;
  const VersionSet& acknowledged = name_row.GetAcknowledgements(group);
  StreamUsage& usage = GetStreamTotals(name_row.name).unacknowledged[group];
  for (const VersionId id : catalog_.GetVersions(name, range)) {
    const VersionRow& row = catalog_.GetVersion(id);
    if (!acknowledged.Contains(row.version)) CountUsage(usage, row, -1);
  }
}

StreamStatus& StreamCounters::GetStreamTotals(std::string_view name) {
  const std::string_view stream = GetStreamName(name);
  if (const auto entry = totals_.find(stream); entry != totals_.end()) return entry->second;
  // Entries are never erased, so a version is subtracted from the entry that it was added to.
  const bool has_own_entry = totals_.size() < kMaxStreamCount || map_.streams.contains(stream);
  return totals_[std::string(has_own_entry ? stream : kOtherStreams)];
}

void StreamCounters::CountVersion(VersionId id, Health health, int64_t delta) {
  const VersionRow& row = catalog_.GetVersion(id);
  const NameRow& name = catalog_.GetName(row.name);
  StreamStatus& totals = GetStreamTotals(name.name);
  CountUsage(totals.live, row, delta);
  CountHealth(totals, health, delta);
  if (!map_.streams.contains(GetStreamName(name.name))) undeclared_version_count_ += delta;
  for (const std::string& group : map_.GetStream(name.name).options.until_consumed) {
    if (!name.GetAcknowledgements(group).Contains(row.version)) {
      CountUsage(totals.unacknowledged[group], row, delta);
    }
  }
  if (totals.live.version_count == 0) totals.unacknowledged.clear();
}

}  // namespace rostrum
