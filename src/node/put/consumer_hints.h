#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "cluster/leader_client.h"
#include "protocol/records.h"

namespace rostrum {

// Remembers which nodes will read each name, so that a put's replica is also its delivery. A wrong
// hint costs one more transfer.
class ConsumerHints {
 public:
  ConsumerHints(EventLoop& loop, const ClusterView& view, LeaderClient& leaders)
      : loop_(loop), view_(view), leaders_(leaders) {}

  // Returns how long the put of `object` should wait for QueryConsumers, or no value if a round
  // trip costs more than a misplaced transfer.
  std::optional<Duration> BeginPut(const ObjectDescriptor& object);
  // Returns the remembered nodes.
  std::vector<NodeId> GetConsumers(const ObjectDescriptor& object) const;
  // Asks the shard, which tries to answer within `wait_time`. A later answer is as useful, because
  // the shard then delivers `object` to the nodes that it has named.
  Task<Result<std::vector<NodeId>>> QueryConsumers(const ObjectDescriptor& object,
                                                   Duration wait_time);
  void RecordConsumers(std::string_view name, std::vector<NodeId> nodes);
  // A consumer's node has declined an inline object of `name`. Such a request carries the bytes and
  // delays the put by a round trip, so the name's inline objects have no consumers for a while.
  void SuspendInlineDeliveries(std::string_view name);

 private:
  struct Hint {
    std::vector<NodeId> nodes;
    TimePoint inline_resume_time;
    TimePoint put_start_time;  // Of the last put that was not inline.
    TimePoint update_time;     // A put updates the hint when it commits.
  };

  EventLoop& loop_;
  const ClusterView& view_;
  LeaderClient& leaders_;
  boost::unordered_flat_map<uint64_t, Hint> hints_by_name_hash_;
};

}  // namespace rostrum
