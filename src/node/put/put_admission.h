#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "cluster/leader_client.h"
#include "protocol/directory_messages.h"

namespace rostrum {

// The part of admission that needs the directory: stream quotas, lagging names, and the explanation
// of a refusal. A put without a quota in a space with capacity never uses it.
class PutAdmission {
 public:
  // Counts a put against its stream's quota until it is destroyed.
  using QuotaCharge = std::shared_ptr<void>;

  PutAdmission(EventLoop& loop, ClusterView& view, LeaderClient& leaders)
      : loop_(loop), view_(view), leaders_(leaders) {}

  // Waits until the stream's live versions, this node's running puts and `object` fit in the
  // stream's `max_bytes`. Puts that run at the same time on other nodes are not counted.
  Task<Result<QuotaCharge>> ChargeQuota(const ObjectDescriptor& object, TimePoint deadline);

  // See IsNameLaggingRequest. False without an answer.
  Task<bool> IsNameLagging(const std::string& name);

  // Adds the streams and groups that hold the space to a kBackpressure error.
  Task<Status> ExplainBackpressure(Status error);

 private:
  using SpaceUsage = std::map<std::string, StreamStatus>;

  struct ChargedBytes {
    uint64_t started = 0;
    uint64_t finished = 0;
  };

  // Returns the sum over the shards that answer a request made after this call, or null at
  // `deadline`. Concurrent calls share their requests.
  Task<std::shared_ptr<SpaceUsage>> FetchUsage(TimePoint deadline);
  Task<> RunUsageQueries();

  EventLoop& loop_;
  ClusterView& view_;
  LeaderClient& leaders_;
  std::map<std::string, std::shared_ptr<ChargedBytes>> charges_;  // By declared stream.
  std::optional<Future<std::shared_ptr<SpaceUsage>>> next_usage_;
  TaskGroup queries_;
};

}  // namespace rostrum
