#pragma once

#include <string>

#include "cluster/leader_client.h"
#include "directory/stream_usage.h"

namespace rostrum {

// The part of admission that needs the directory: lagging names, and the explanation of a refusal.
// A put in a space with capacity never uses it.
class PutAdmission {
 public:
  PutAdmission(EventLoop& loop, ClusterView& view, LeaderClient& leaders)
      : loop_(loop), view_(view), leaders_(leaders) {}

  // True if other versions may be unable to retire until `name` has a further one, so that its put
  // may use the reserve. False if its shard does not answer. See IsNameLaggingRequest.
  Task<bool> IsNameLagging(const std::string& name);

  // Adds the streams and groups that hold the space to a kBackpressure error.
  Task<Status> ExplainBackpressure(Status error);

 private:
  EventLoop& loop_;
  ClusterView& view_;
  LeaderClient& leaders_;
  SpaceUsageReader usage_reader_{loop_, view_, leaders_};
};

}  // namespace rostrum
