#pragma once

#include <map>
#include <string>
#include <tuple>
#include <vector>

#include "directory/state/catalog.h"
#include "protocol/parking_messages.h"

namespace rostrum {

// The versions that groups have parked, so that the shard's next leader does not deliver them. An
// entry expires when its version retires or is acknowledged, and is erased when the table is full.
class ParkedVersions {
 public:
  struct Entry {
    Duration commit_time{};  // Distinguishes the version from one of a recreated stream.
    uint32_t delivery_count = 0;
  };
  using Key = std::tuple<std::string, std::string, Version>;  // Group, name and version.
  using Table = std::map<Key, Entry>;

  explicit ParkedVersions(const Catalog& catalog) : catalog_(catalog) {}

  const Table& table() const { return table_; }
  void RestoreTable(Table table) { table_ = std::move(table); }

  Result<EmptyReply> Apply(const ParkVersionRequest& request, const ClusterMap& map);
  Result<uint64_t> Apply(const RetryParkedRequest& request);
  std::vector<ParkedVersion> ListVersions() const;

 private:
  // Returns no value unless the version is live and unacknowledged.
  std::optional<Duration> FindCommitTime(const Key& key) const;
  bool IsCurrent(const Table::value_type& entry) const {
    return FindCommitTime(entry.first) == entry.second.commit_time;
  }

  const Catalog& catalog_;
  Table table_;
};

}  // namespace rostrum
