#pragma once

#include <map>
#include <memory>
#include <vector>

#include "node/replica/replica_quarantine.h"

namespace rostrum {

// Keeps this node's claims true. It verifies copies on request, quarantines or deletes the bad ones
// (I6, I18), and verifies and offers every copy in each new incarnation (I8, I9).
class ReplicaVerifier {
 public:
  ReplicaVerifier(EventLoop& loop, ClusterView& view, LeaderClient& leaders, Store& store,
                  ReplicaClaims& claims, ReplicaOfferer& offerer, ReplicaQuarantine& quarantine);
  ~ReplicaVerifier();

  // Runs Store::VerifyCopy and acts on its result. A copy that is corrupt in RAM is deleted, and a
  // replica's condition is updated.
  Task<Status> AssessCopy(ObjectId object, VerificationScope scope);
  // AssessCopy for the data. Concurrent calls share one check. See VerificationScope.
  Future<Status> VerifyCopy(ObjectId object, bool accepts_scan = false);

  // Returns a current claim, with at least `durability`, on a complete copy that is not cache. Even
  // if it fails or is cancelled, the copy may be claimed, and needs a commit or ResolveClaim.
  Task<Result<ReplicaClaim>> ClaimCopy(std::shared_ptr<Copy> copy, Durability durability);

  // Gets the shard's decision in the background, unless the replica is current and listed.
  void ResolveClaim(const HeldReplica& replica);

  // True while the disk is being scanned, or for a grace period if it or a spill file is
  // unreadable.
  bool MayFindFurtherCopies() const;
  bool has_recovered() const { return has_recovered_; }  // The first scan has ended.
  bool HasScannedAllFiles() const { return has_recovered_ && !has_unreadable_files_; }
  // True until the shards have decided on the copies of earlier incarnations, and on all offers,
  // and while VerifyCopy runs.
  bool HasUndecidedCopies() const {
    return HasStaleClaims() || offerer_.HasPendingOffers() || !verifications_.empty();
  }
  // Fails with kAlreadyExists if the disk is still being scanned after failure_timeout.
  Task<Status> AwaitRecovery();

 private:
  bool HasStaleClaims() const {
    return listed_incarnation_ != view_.local_incarnation() || renewal_.GetTaskCount() > 0 ||
           !claims_.CanClaim();
  }
  Task<> RunVerification(ObjectId object, VerificationScope scope);
  void DeleteBadCopy(const ObjectDescriptor& object, const Status& error);
  Task<> ReportBadReplica(ReportBadReplicaRequest request);
  Task<> RecoverCopies();
  Task<> AdoptCopies(Task<std::vector<std::shared_ptr<Copy>>> recovery);
  Task<> WatchIncarnation();
  Task<> RenewStaleClaims();
  Task<std::vector<ObjectId>> TakeStaleObjects();
  Task<Status> RenewClaim(ObjectId object);

  EventLoop& loop_;
  ClusterView& view_;
  LeaderClient& leaders_;
  Store& store_;
  ReplicaClaims& claims_;
  ReplicaOfferer& offerer_;
  ReplicaQuarantine& quarantine_;
  std::map<ObjectId, Future<Status>> verifications_;
  std::vector<ObjectId> stale_objects_;
  Incarnation listed_incarnation_{};  // For which the stale claims have been listed.
  const TimePoint start_time_ = loop_.GetTime();
  TimePoint grace_end_time_ = start_time_ + quarantine_.GetGracePeriod();
  bool has_unreadable_files_ = false;
  bool has_recovered_ = false;
  Notifier recovery_finished_{loop_};
  uint64_t bad_copy_count_ = 0;
  TaskGroup renewal_;
  TaskGroup tasks_;
};

}  // namespace rostrum
