#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <set>
#include <utility>

#include "base/ids.h"

namespace rostrum {

// For each client, the timestamp that its new puts must exceed: an upper bound on those of its puts
// that PutHistory has evicted. The clients with the highest bounds have their own, so a clock that
// is ahead affects no other client.
class ClientMinTimestamps {
 public:
  static constexpr size_t kMaxClientCount = 4096;
  static constexpr ClientId kUnknownClient{};

  struct Table {
    uint64_t floor = 0;  // Applies to every client.
    std::map<ClientId, uint64_t> min_timestamps;
  };

  ClientMinTimestamps() = default;
  explicit ClientMinTimestamps(Table table) : table_(std::move(table)) {
    for (const auto& [client, min_timestamp] : table_.min_timestamps)
      order_.emplace(min_timestamp, client);
  }

  const Table& table() const { return table_; }

  uint64_t GetMinTimestamp(ClientId client) const {
    const auto entry = table_.min_timestamps.find(client);
    return std::max(table_.floor, entry == table_.min_timestamps.end() ? 0 : entry->second);
  }

  void RaiseMinTimestamp(ClientId client, uint64_t timestamp) {
    if (timestamp <= GetMinTimestamp(client)) return;
    if (client == kUnknownClient) {
      table_.floor = timestamp;
      return;
    }
    order_.erase({std::exchange(table_.min_timestamps[client], timestamp), client});
    order_.emplace(timestamp, client);
    if (order_.size() <= kMaxClientCount) return;
    const auto [lowest_timestamp, evicted_client] = order_.extract(order_.begin()).value();
    table_.min_timestamps.erase(evicted_client);
    table_.floor = std::max(table_.floor, lowest_timestamp);
  }

 private:
  Table table_;
  std::set<std::pair<uint64_t, ClientId>> order_;
};

}  // namespace rostrum
