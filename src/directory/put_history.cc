#include "directory/put_history.h"

#include <algorithm>
#include <limits>

namespace rostrum {

std::optional<Version> PutHistory::FindCommittedVersion(std::string_view name, PutId put) const {
  const auto entry = versions_.find({HashText(name), put});
  return entry == versions_.end() ? std::nullopt : std::optional(entry->second);
}

uint64_t PutHistory::GetMinTimestamp(std::string_view name, std::optional<NameId> name_id,
                                     ClientId client) const {
  uint64_t horizon = header_.shared_horizon;
  if (name_id) horizon = std::max(horizon, catalog_.GetName(*name_id).put_horizon);
  const Key last_key{HashText(name), {client, std::numeric_limits<uint64_t>::max()}};
  if (const auto next = versions_.upper_bound(last_key); next != versions_.begin()) {
    const auto& [name_hash, put] = std::prev(next)->first;
    if (name_hash == last_key.first && put.client == client) {
      horizon = std::max(horizon, put.timestamp);
    }
  }
  return horizon + 1;
}

void PutHistory::AddPut(PutId put, const VersionRow& version) {
  const Row row{.serial_number = header_.evicted_count + commit_order_.size(),
                .name_hash = HashText(catalog_.GetName(version.name).name),
                .put = put,
                .version = version.version,
                .commit_time = version.commit_time,
                .name = version.name};
  versions_.emplace(Key{row.name_hash, put}, row.version);
  commit_order_.push_back(table_.InsertRow(row));
}

void PutHistory::InheritHorizon(const NameRow& name) {
  header_.shared_horizon = std::max(header_.shared_horizon, name.put_horizon);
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
    versions_.erase({row.name_hash, row.put});
    const bool is_after_deletion = row.serial_number >= header_.put_count_at_deletion;
    uint64_t& horizon =
        is_after_deletion ? catalog_.GetMutableName(row.name).put_horizon : header_.shared_horizon;
    horizon = std::max(horizon, row.put.timestamp);
    ++header_.evicted_count;
  }
}

bool PutHistory::RestoreRow(RowId id, const Row& row) {
  const uint64_t index = row.serial_number - header_.evicted_count;
  if (index > kMaxPutCount || !table_.RestoreRow(id, row)) return false;
  commit_order_.resize(std::max(commit_order_.size(), index + 1));
  commit_order_[index] = id;
  return versions_.emplace(Key{row.name_hash, row.put}, row.version).second;
}

}  // namespace rostrum
