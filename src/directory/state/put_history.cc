#include "directory/state/put_history.h"

#include <algorithm>

namespace rostrum {
namespace {

uint64_t MakeKey(std::string_view name, ClientId client) {
  return HashText(name) ^ ToInteger(client);
}

uint64_t MakeCancellationKey(std::string_view name, PutId put) {
  return MakeKey(name, put.client) ^ (MixBits(put.timestamp) | 1);
}

}  // namespace

const PutHistory::Row* PutHistory::FindPut(std::string_view name, PutId put) const {
  // A client's timestamps increase in log order, so a new put visits one row.
  std::optional<RowId> id = newest_rows_.FindId(MakeKey(name, put.client));
  while (id && rows_.Contains(*id)) {
    const Row& row = rows_.GetRow(*id);
    if (row.timestamp == put.timestamp) return &row;
    if (row.timestamp < put.timestamp || row.predecessor_distance == 0) break;
    id = RowId{ToInteger(*id) - row.predecessor_distance};
  }
  return nullptr;
}

uint64_t PutHistory::GetMinTimestamp(std::string_view name, std::optional<NameId> name_id,
                                     ClientId client) const {
  uint64_t min_timestamp = header_.shared_min_timestamp;
  if (name_id)
    min_timestamp = std::max(min_timestamp, catalog_.GetName(*name_id).min_put_timestamp);
  // An evicted put is within both min timestamps. That of its name follows the fastest client's
  // clock.
  min_timestamp = std::min(min_timestamp, client_min_timestamps_.GetMinTimestamp(client));
  if (const std::optional<RowId> id = newest_rows_.FindId(MakeKey(name, client))) {
    min_timestamp = std::max(min_timestamp, rows_.GetRow(*id).timestamp);
  }
  return min_timestamp + 1;
}

void PutHistory::AddPut(PutId put, const VersionRow& version) {
  AppendRow({.key = MakeKey(catalog_.GetName(version.name).name(), put.client),
             .timestamp = put.timestamp,
             .version = version.version,
             .name = version.name},
            put.client, version.commit_time);
}

void PutHistory::AddRefusal(PutId put, std::string_view name, std::optional<NameId> name_id,
                            ErrorCode refusal, Duration now) {
  AppendRow({.key = MakeKey(name, put.client),
             .timestamp = put.timestamp,
             .name = name_id.value_or(kNoName),
             .refusal = refusal},
            put.client, now);
}

// The row's eviction makes the id expire, as that of a decision does.
void PutHistory::AddCancellation(PutId put, std::string_view name, std::optional<NameId> name_id,
                                 Duration now) {
  AppendRow({.key = MakeCancellationKey(name, put),
             .timestamp = put.timestamp,
             .name = name_id.value_or(kNoName),
             .refusal = ErrorCode::kCancelled},
            put.client, now);
}

bool PutHistory::IsCancelled(std::string_view name, PutId put) const {
  const std::optional<RowId> id = newest_rows_.FindId(MakeCancellationKey(name, put));
  return id && rows_.GetRow(*id).timestamp == put.timestamp;
}

void PutHistory::AppendRow(Row row, ClientId client, Duration now) {
  if (rules_ >= ShardRules::kRelease2) row.client = client;
  if (row.name != kNoName) row.reclaim_count = catalog_.GetName(row.name).reclaim_count;
  header_.newest_time_ms = now / std::chrono::milliseconds(1);
  row.time_ms = static_cast<uint32_t>(header_.newest_time_ms);
  const RowId id = rows_.GetEndId();
  if (const std::optional<RowId> predecessor = newest_rows_.FindId(row.key)) {
    row.predecessor_distance = ToInteger(id) - ToInteger(*predecessor);
  }
  rows_.PushRow(row);
  newest_rows_.ReplaceId(id);
}

void PutHistory::ShareMinTimestamps() {
  header_.shared_min_timestamp = header_.highest_min_timestamp;
  header_.put_count_at_deletion = header_.evicted_count + rows_.size();
}

void PutHistory::ShareMinTimestamp(NameId name) {
  header_.shared_min_timestamp =
      std::max(header_.shared_min_timestamp, catalog_.GetName(name).min_put_timestamp);
}

std::optional<Duration> PutHistory::GetNextEvictionTime() const {
  if (rows_.size() <= kMinPutCount) return std::nullopt;
  // An age above 49 days wraps around, which can only delay the eviction, by at most kMinAge.
  const uint32_t age_ms =
      static_cast<uint32_t>(header_.newest_time_ms) - rows_.GetRow(rows_.front_id()).time_ms;
  const Duration put_time = std::chrono::milliseconds(header_.newest_time_ms - age_ms);
  return rows_.size() > kMaxPutCount ? put_time : put_time + kMinAge;
}

void PutHistory::EvictPuts(Duration now, size_t max_count) {
  for (size_t count = 0; count < max_count; ++count) {
    if (GetNextEvictionTime().value_or(Duration::max()) > now) return;
    const RowId id = rows_.front_id();
    if (newest_rows_.FindId(rows_.GetRow(id).key) == id) newest_rows_.EraseId(id);
    const Row row = rows_.PopRow();
    const bool has_valid_name = header_.evicted_count >= header_.put_count_at_deletion &&
                                catalog_.names().Contains(row.name) &&
                                catalog_.GetName(row.name).reclaim_count == row.reclaim_count;
    uint64_t& min_timestamp = has_valid_name ? catalog_.GetMutableName(row.name).min_put_timestamp
                                             : header_.shared_min_timestamp;
    min_timestamp = std::max(min_timestamp, row.timestamp);
    header_.highest_min_timestamp = std::max(header_.highest_min_timestamp, min_timestamp);
    client_min_timestamps_.RaiseMinTimestamp(row.client, row.timestamp);
    ++header_.evicted_count;
  }
}

void PutHistory::RestoreHeader(const Header& header,
                               std::optional<ClientMinTimestamps::Table> client_min_timestamps) {
  client_min_timestamps_ = ClientMinTimestamps(
      std::move(client_min_timestamps)
          .value_or(ClientMinTimestamps::Table{.floor = header.highest_min_timestamp}));
  header_ = header;
  rows_ = Queue(static_cast<RowId>(header.evicted_count));
}

bool PutHistory::RestoreRow(RowId id, const Row& row) {
  if (id != rows_.GetEndId()) return false;
  rows_.PushRow(row);
  newest_rows_.ReplaceId(id);
  return true;
}

}  // namespace rostrum
