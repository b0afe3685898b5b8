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

  // Checks the blocks that a flush has found already written, while this process can still rewrite
  // them: every header, and the data of the copies that are also in RAM.
  Task<> VerifyFlush(TimePoint flush_start_time);
  // True from a sign of a disk fault until every replica's header has been checked.
  bool HasUncheckedFault() const { return CountFaults() != checked_fault_count_; }

 private:
  uint64_t CountFaults() const;
  Task<> VerifyCopies(std::vector<ObjectId> objects, VerificationScope scope);
  Task<Status> VerifyCopy(ObjectId object, VerificationScope scope);
  VerificationScope MakeHeaderScope() const {
    return {.includes_data = false, .min_header_check_time = loop_.GetTime()};
  }
  Task<> WatchDisk();
  Task<> RetryQuarantinedReplicas();
  Task<> ScrubReplicas();

  EventLoop& loop_;
  Store& store_;
  ReplicaClaims& claims_;
  ReplicaVerifier& verifier_;
  ReplicaQuarantine& quarantine_;
  uint64_t checked_fault_count_ = 0;
  TimePoint next_flush_check_time_;
  TaskGroup tasks_;
};

}  // namespace rostrum
