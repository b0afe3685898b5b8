#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "node/replica/replica_offerer.h"

namespace rostrum {

// Tracks the replicas whose condition is not kIntact, and tells their shards about each change. It
// deletes nothing: the shard drops such a replica once its replacement has committed (I18).
class ReplicaQuarantine {
 public:
  ReplicaQuarantine(EventLoop& loop, ClusterView& view, ReplicaClaims& claims,
                    ReplicaOfferer& offerer)
      : loop_(loop), view_(view), claims_(claims), offerer_(offerer) {}

  // Records the result of a verification. `error` is the cause of CopyCondition::kUnreadable.
  void RecordCondition(HeldReplica& replica, CopyCondition condition, const Status& error);

  // Returns a batch, which may be empty, of the replicas that are due for another verification.
  Task<std::vector<ObjectId>> AwaitDueObjects();

  // True if the copy is corrupt, or has been unreadable for so long that readers should not wait.
  bool IsPresumedLost(ObjectId object) const;
  // True if the last check of the copy got no answer from the disk.
  bool HasOnlyTimedOut(ObjectId object) const;

  // For how long an unreadable copy may still become readable.
  Duration GetGracePeriod() const { return 8 * view_.settings().failure_timeout; }
  bool MayHaveReadableReplica() const { return readable_entry_count_ > 0; }
  // How often a verified copy has become unreadable.
  uint64_t error_count() const { return error_count_; }
  // Describes recent read errors, and the damaged replicas that their shards still count. Returns
  // an empty string if there are none.
  std::string DescribeErrors() const;

 private:
  struct Entry {
    TimePoint offer_time;
    TimePoint start_time;
    ErrorCode error = ErrorCode::kOk;
  };

  void RecordError(const HeldReplica& replica, const Status& error);

  EventLoop& loop_;
  ClusterView& view_;
  ReplicaClaims& claims_;
  ReplicaOfferer& offerer_;
  // An entry of a replica that has recovered or was dropped stays until its retry is due.
  std::map<ObjectId, Entry> entries_;
  std::multimap<TimePoint, ObjectId> retries_;  // One for each entry.
  Notifier retry_added_{loop_};
  size_t readable_entry_count_ = 0;
  uint64_t quarantined_count_ = 0;
  uint64_t error_count_ = 0;
  std::string last_error_;
  TimePoint last_error_time_;
};

}  // namespace rostrum
