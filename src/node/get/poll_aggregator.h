#pragma once

#include <map>
#include <optional>
#include <set>

#include "cluster/leader_client.h"
#include "protocol/poll_messages.h"

namespace rostrum {

// Keeps clients that poll for a version away from its shard. A lookup that repeats one that found
// nothing goes to a node that the name selects. That node asks the shard once per interval for all
// the pollers in the space (journal/pollers.md).
class PollAggregator {
 public:
  static constexpr Duration kInterval = std::chrono::milliseconds(5);

  PollAggregator(Rpc& rpc, ClusterView& view, LeaderClient& leaders);

  // Has the results of LeaderClient::CallShard.
  Task<Result<VersionRecord>> LookUpVersion(LookupRequest& lookup, TimePoint deadline);

 private:
  using Key = Bytes;  // An encoded SharedLookupRequest.

  // Returns nothing unless the aggregator supplies the record or kNotFound.
  Task<std::optional<Result<VersionRecord>>> CallAggregator(const SharedLookupRequest& request,
                                                            TimePoint deadline);
  NodeId ChooseAggregator(const std::string& name) const;
  Task<Result<VersionRecord>> HandleSharedLookup(SharedLookupRequest request);
  Task<> SendLookup(SharedLookupRequest request);

  Rpc& rpc_;
  EventLoop& loop_;
  ClusterView& view_;
  LeaderClient& leaders_;
  std::set<Key> missed_lookups_;
  TimePoint retry_time_;  // No aggregator is called until then, because one has failed.
  // I5: a request joins only a lookup that starts after its arrival.
  std::map<Key, Future<Result<VersionRecord>>> unsent_lookups_;
  TimePoint send_time_;
  TaskGroup tasks_;
  RpcHandlers handlers_;
};

}  // namespace rostrum
