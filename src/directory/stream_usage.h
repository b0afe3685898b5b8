// What each stream holds in the whole space, which is a sum over the shards.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "cluster/leader_client.h"
#include "protocol/directory_messages.h"

namespace rostrum {

// Adds the counts of one shard to those of the space.
void AddStreamStatuses(const ShardStatus& shard, std::map<std::string, StreamStatus>& totals);

// Names the size of the stream and the groups that lag, for a kBackpressure error.
std::string DescribeStreamUsage(std::string_view stream, const StreamStatus& status);

// Explains the sum of ShardUsage::retired_input_bytes, which no stream counts.
std::string DescribeRetiredInputs(uint64_t byte_count);

struct SpaceUsage {
  std::map<std::string, StreamStatus> streams;
  bool is_complete = true;  // Every shard has answered.
  uint64_t retired_input_bytes = 0;
};

// Collects the SpaceUsage from the shards.
class SpaceUsageReader {
 public:
  SpaceUsageReader(EventLoop& loop, ClusterView& view, LeaderClient& leaders)
      : loop_(loop), view_(view), leaders_(leaders) {}

  // Returns the sum over the shards that answer a request made after this call, or null at
  // `deadline`. Concurrent calls share their requests.
  Task<std::shared_ptr<SpaceUsage>> FetchUsage(TimePoint deadline);

 private:
  Task<> RunQueries();

  EventLoop& loop_;
  ClusterView& view_;
  LeaderClient& leaders_;
  std::optional<Future<std::shared_ptr<SpaceUsage>>> next_usage_;
  TaskGroup queries_;
};

}  // namespace rostrum
