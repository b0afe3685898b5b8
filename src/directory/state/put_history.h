#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <chrono>
#include <cstdint>
#include <deque>
#include <optional>
#include <string_view>
#include <utility>

#include "directory/state/catalog.h"

namespace rostrum {

// The bounded window of recent commits and refusals. It makes the first decision on a put final
// (I2), also after the deletion of the put's stream has removed the reason for a refusal.
class PutHistory {
 public:
  // A put is evicted once it is older than kMinAge and not among the newest kMinPutCount.
  static constexpr size_t kMinPutCount = 16384;
  static constexpr Duration kMinAge = std::chrono::seconds(20);
  // 10 s at 50,000 commits per second, which is ten failovers, in about 30 MB.
  static constexpr size_t kMaxPutCount = 500'000;

  enum class RowId : uint32_t {};

  struct Row {
    uint64_t serial_number = 0;
    // Identifies the name after the deletion of its stream, when `name` is stale.
    uint64_t name_hash = 0;
    PutId put;
    Version version = 0;
    Duration commit_time{};
    std::optional<NameId> name;  // Empty if the put was refused and its name did not exist.
    // The distance, in serial numbers, to the client's previous put of the name. 0 without one.
    uint32_t predecessor_distance = 0;
    ErrorCode refusal = ErrorCode::kOk;  // kOk if the put has committed as `version`.
  };
  using Table = SnapshotTable<RowId, Row>;

  struct Header {
    uint64_t evicted_count = 0;
    // The horizon of deleted names, and of the puts before the last deletion, whose NameId may be
    // stale. It applies to every name.
    uint64_t shared_horizon = 0;
    uint64_t put_count_at_deletion = 0;
    uint64_t max_horizon = 0;  // Of all names.
  };

  explicit PutHistory(Catalog& catalog) : catalog_(catalog) {}

  const Header& header() const { return header_; }
  const Table& table() const { return table_; }

  // Returns null if the put is undecided, or has been evicted.
  const Row* FindPut(std::string_view name, PutId put) const;
  // Returns the lowest timestamp that is new for certain, and follows the decided puts of `client`.
  uint64_t GetMinTimestamp(std::string_view name, std::optional<NameId> name_id,
                           ClientId client) const;

  void AddPut(PutId put, const VersionRow& version);
  void AddRefusal(PutId put, std::string_view name, std::optional<NameId> name_id,
                  ErrorCode refusal, Duration now);
  // Call when names are deleted, because their horizons are.
  void ShareHorizons();

  std::optional<Duration> GetNextEvictionTime() const;
  void EvictPuts(Duration now);

  void RestoreHeader(const Header& header) { header_ = header; }
  bool RestoreRow(RowId id, const Row& row);

 private:
  using Key = std::pair<uint64_t, ClientId>;  // The name's hash comes first.

  void AppendRow(Row row);
  // These return null if there is no such put, or it has been evicted.
  const Row* FindRow(uint64_t serial_number) const;
  const Row* FindNewestPut(const Key& key) const;

  Catalog& catalog_;
  Header header_;
  Table table_;
  std::deque<RowId> commit_order_;
  boost::unordered_flat_map<Key, uint64_t> newest_serial_numbers_;
};

}  // namespace rostrum
