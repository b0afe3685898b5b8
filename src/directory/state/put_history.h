#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string_view>

#include "directory/state/catalog.h"
#include "directory/state/client_min_timestamps.h"
#include "directory/state/shard_commands.h"
#include "directory/state/snapshot_queue.h"

namespace rostrum {

// The bounded window of recent commits and refusals. It makes the first decision on a put final
// (I2), also after the deletion of the put's stream has removed the reason for a refusal.
class PutHistory {
 public:
  // A put is evicted once it is older than kMinAge and not among the newest kMinPutCount.
  static constexpr size_t kMinPutCount = 16384;
  static constexpr Duration kMinAge = std::chrono::seconds(20);
  // 10 s at 50,000 commits per second, which is ten failovers, in about 35 MB.
  static constexpr size_t kMaxPutCount = 500'000;
  // The puts of a burst expire together, and must not delay the few requests that follow it.
  static constexpr size_t kMaxEvictionsPerRequest = 16;

  enum class RowId : uint32_t {};

  static constexpr NameId kNoName{UINT32_MAX};

  struct Row {
    // The hash of the name and the client. It outlives the deletion of the stream, unlike `name`.
    // That of a cancellation includes the timestamp.
    uint64_t key = 0;
    uint64_t timestamp = 0;  // Of the PutId.
    Version version = 0;
    uint32_t time_ms = 0;   // The low bits of the log time of the decision.
    NameId name = kNoName;  // kNoName if the put was refused and its name did not exist.
    // The distance, in row ids, to the previous put with the same key. 0 without one.
    uint32_t predecessor_distance = 0;
    ErrorCode refusal = ErrorCode::kOk;  // kOk if the put has committed as `version`.
    ClientId client = ClientMinTimestamps::kUnknownClient;
    uint32_t reclaim_count = 0;  // Of the row `name`.
  };
  using Queue = SnapshotQueue<RowId, Row>;

  struct Header {
    uint64_t evicted_count = 0;
    // The min timestamp of deleted and reclaimed names, and of the puts before the last deletion,
    // whose NameId may be stale. It applies to every name.
    uint64_t shared_min_timestamp = 0;
    uint64_t put_count_at_deletion = 0;
    uint64_t highest_min_timestamp = 0;  // Of all names.
    uint64_t newest_time_ms = 0;         // The log time of the newest row.
  };

  PutHistory(Catalog& catalog, const ShardRules& rules) : catalog_(catalog), rules_(rules) {}

  const Header& header() const { return header_; }
  const ClientMinTimestamps& client_min_timestamps() const { return client_min_timestamps_; }
  const Queue& rows() const { return rows_; }

  // Returns null if the put is undecided, or has been evicted.
  const Row* FindPut(std::string_view name, PutId put) const;
  // Returns the lowest timestamp that is new for certain, and follows the decided puts of `client`.
  uint64_t GetMinTimestamp(std::string_view name, std::optional<NameId> name_id,
                           ClientId client) const;

  void AddPut(PutId put, const VersionRow& version);
  void AddRefusal(PutId put, std::string_view name, std::optional<NameId> name_id,
                  ErrorCode refusal, Duration now);
  // A cancellation decides nothing. It turns the put's later decision into a refusal.
  void AddCancellation(PutId put, std::string_view name, std::optional<NameId> name_id,
                       Duration now);
  bool IsCancelled(std::string_view name, PutId put) const;
  // Call when names are deleted, because their min timestamps are.
  void ShareMinTimestamps();
  // Call before the name is reclaimed.
  void ShareMinTimestamp(NameId name);

  std::optional<Duration> GetNextEvictionTime() const;
  void EvictPuts(Duration now, size_t max_count);

  void RestoreHeader(const Header& header,
                     std::optional<ClientMinTimestamps::Table> client_min_timestamps);
  bool RestoreRow(RowId id, const Row& row);

 private:
  struct RowKey {
    uint64_t operator()(RowId id) const { return rows->GetRow(id).key; }

    const Queue* rows;
  };

  void AppendRow(Row row, ClientId client, Duration now);

  Catalog& catalog_;
  const ShardRules& rules_;
  Header header_;
  ClientMinTimestamps client_min_timestamps_;
  Queue rows_;  // In log order. The first id is the low bits of `header_.evicted_count`.
  HashIndex<RowId, RowKey> newest_rows_{RowKey{&rows_}};
};

}  // namespace rostrum
