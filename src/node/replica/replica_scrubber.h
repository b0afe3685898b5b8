#pragma once

#include <vector>

#include "node/replica/replica_verifier.h"

namespace rostrum {

// Decides when this node's replicas are verified: slowly in the background, all at once after a
// sign of a disk fault, and repeatedly while they are quarantined (I18).
class ReplicaScrubber {
 public:
  ReplicaScrubber(EventLoop& loop, Store& store, ReplicaClaims& claims, ReplicaVerifier& verifier,
                  ReplicaQuarantine& quarantine);

  // Checks that the next process would find each replica that is on disk, and rewrites those whose
  // header is damaged. It skips the headers that were written or checked since `min_check_time`.
  Task<> VerifyHeaders(TimePoint min_check_time);

 private:
  Task<> VerifyHeadersOf(std::vector<ObjectId> objects, TimePoint min_check_time);
  Task<Status> VerifyHeader(ObjectId object, TimePoint min_check_time);
  Task<> WatchDisk();
  Task<> RetryQuarantinedReplicas();
  Task<> ScrubReplicas();

  EventLoop& loop_;
  Store& store_;
  ReplicaClaims& claims_;
  ReplicaVerifier& verifier_;
  ReplicaQuarantine& quarantine_;
  TaskGroup tasks_;
};

}  // namespace rostrum
