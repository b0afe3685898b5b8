#include "directory/state/put_history.h"

#include <algorithm>

namespace rostrum {

const PutHistory::Row* PutHistory::FindPut(std::string_view name, PutId put) const {
  // A client's timestamps increase in commit order, so a new put visits one row.
  const Row* row = FindNewestPut({HashText(name), put.client});
  while (row != nullptr && row->put.timestamp > put.timestamp && row->predecessor_distance > 0) {
    row = FindRow(row->serial_number - row->predecessor_distance);
  }
  return row != nullptr && row->put == put ? row : nullptr;
}

uint64_t PutHistory::GetMinTimestamp(std::string_view name, std::optional<NameId> name_id,
                                     ClientId client) const {
  uint64_t horizon = header_.shared_horizon;
  if (name_id) horizon = std::max(horizon, catalog_.GetName(*name_id).put_horizon);
  if (const Row* row = FindNewestPut({HashText(name), client})) {
    horizon = std::max(horizon, row->put.timestamp);
  }
  return horizon + 1;
}

void PutHistory::AddPut(PutId put, const VersionRow& version) {
  AppendRow({.name_hash = HashText(catalog_.GetName(version.name).name),
             .put = put,
             .version = version.version,
             .commit_time = version.commit_time,
             .name = version.name});
}

void PutHistory::AddRefusal(PutId put, std::string_view name, std::optional<NameId> name_id,
                            ErrorCode refusal, Duration now) {
  AppendRow({.name_hash = HashText(name),
             .put = put,
             .commit_time = now,
             .name = name_id,
             .refusal = refusal});
}

void PutHistory::AppendRow(Row row) {
  row.serial_number = header_.evicted_count + commit_order_.size();
  const auto newest =
      newest_serial_numbers_.try_emplace({row.name_hash, row.put.client}, row.serial_number).first;
  row.predecessor_distance = row.serial_number - std::exchange(newest->second, row.serial_number);
  commit_order_.push_back(table_.InsertRow(row));
}

void PutHistory::ShareHorizons() {
  header_.shared_horizon = header_.max_horizon;
  header_.put_count_at_deletion = header_.evicted_count + commit_order_.size();
}

std::optional<Duration> PutHistory::GetNextEvictionTime() const {
  if (commit_order_.size() <= kMinPutCount) return std::nullopt;
  const Duration commit_time = table_.GetRow(commit_order_.front()).commit_time;
  return commit_order_.size() > kMaxPutCount ? commit_time : commit_time + kMinAge;
}

void PutHistory::EvictPuts(Duration now) {
  while (GetNextEvictionTime().value_or(Duration::max()) <= now) {
    const Row row = table_.EraseRow(commit_order_.front());
    commit_order_.pop_front();
    const auto newest = newest_serial_numbers_.find({row.name_hash, row.put.client});
    if (newest->second == row.serial_number) newest_serial_numbers_.erase(newest);
    const bool has_valid_name = row.name && row.serial_number >= header_.put_count_at_deletion;
    uint64_t& horizon =
        has_valid_name ? catalog_.GetMutableName(*row.name).put_horizon : header_.shared_horizon;
    horizon = std::max(horizon, row.put.timestamp);
    header_.max_horizon = std::max(header_.max_horizon, horizon);
    ++header_.evicted_count;
  }
}

bool PutHistory::RestoreRow(RowId id, const Row& row) {
  const uint64_t index = row.serial_number - header_.evicted_count;
  if (index > kMaxPutCount || !table_.RestoreRow(id, row)) return false;
  commit_order_.resize(std::max(commit_order_.size(), index + 1));
  commit_order_[index] = id;
  uint64_t& newest = newest_serial_numbers_[{row.name_hash, row.put.client}];
  newest = std::max(newest, row.serial_number);
  return true;
}

const PutHistory::Row* PutHistory::FindRow(uint64_t serial_number) const {
  if (serial_number < header_.evicted_count) return nullptr;
  return &table_.GetRow(commit_order_[serial_number - header_.evicted_count]);
}

const PutHistory::Row* PutHistory::FindNewestPut(const Key& key) const {
  const auto entry = newest_serial_numbers_.find(key);
  return entry == newest_serial_numbers_.end() ? nullptr : FindRow(entry->second);
}

}  // namespace rostrum
