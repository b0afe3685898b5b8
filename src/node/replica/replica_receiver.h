#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <list>
#include <memory>

#include "cluster/domain_balance.h"
#include "node/replica/replica_rebalancer.h"
#include "node/replica/replica_relocator.h"
#include "node/replica/replica_verifier.h"
#include "protocol/put_progress_messages.h"
#include "transfer/bulk_transfer.h"

namespace rostrum {

// Holds the copies of puts that have not ended, for other nodes' coordinators and for this one's.
class ReplicaReceiver {
 public:
  ReplicaReceiver(Rpc& rpc, ClusterView& view, Store& store, BulkTransfer& transfer,
                  ReplicaClaims& claims, ReplicaVerifier& verifier, ReplicaRelocator& relocator,
                  ReplicaRebalancer& rebalancer, TransferCounters& inline_counters);
  ~ReplicaReceiver();

  // See ReplicaHolder.
  Task<Result<ReplicaClaim>> ClaimCopy(std::shared_ptr<Copy> copy, Durability durability);
  Task<Result<std::shared_ptr<Copy>>> CreateCopy(ObjectDescriptor object, Bytes inline_data,
                                                 CopyOptions options);
  void EndPut(const PutEndedNotice& notice);
  std::vector<std::shared_ptr<Copy>> ListArrivingCopies() const;
  Notifier& arrival_notifier() { return arrival_notifier_; }
  DomainBalance& domain_balance() { return domain_balance_; }

 private:
  struct Lease;

  Task<Result<StoreReplicaReply>> HandleStoreReplica(StoreReplicaRequest request);
  void HandlePutEnded(const PutEndedNotice& notice);
  Result<EmptyReply> HandleReleasePutCopy(ReleasePutCopyRequest request);
  // With `keeps_chunks`, an incomplete copy in RAM becomes a cache copy, which a read completes.
  void EndLease(const PutEndedNotice& notice, bool keeps_chunks);

  Task<Result<std::shared_ptr<Lease>>> CreateLease(StoreReplicaRequest& request);
  Task<> FillAndClaim(Lease& lease, Durability durability);
  Task<Status> FetchChunks(Lease& lease);
  ReplicaProgress GetProgress(const Lease& lease) const;
  void SendProgress(const Lease& lease);
  bool HasDelivery() const;
  Task<> ReportProgress();
  std::optional<ReplicaClaim> FindClaim(ObjectId object, Durability durability);
  bool HasExpired(const Lease& lease) const;
  Task<> ExpireLeases();

  EventLoop& loop_;
  Rpc& rpc_;
  ClusterView& view_;
  Store& store_;
  BulkTransfer& transfer_;
  ReplicaClaims& claims_;
  ReplicaVerifier& verifier_;
  ReplicaRelocator& relocator_;
  ReplicaRebalancer& rebalancer_;
  TransferCounters& inline_counters_;
  std::list<const Lease*> fetching_leases_;
  ObjectId last_delivery_;   // The last one that the store has admitted.
  TimePoint busy_end_time_;  // See StoreReplicaRequest::avoids_busy_link.
  boost::unordered_flat_map<ObjectId, std::shared_ptr<Lease>> leases_;
  Notifier arrival_notifier_{loop_};
  DomainBalance domain_balance_{view_};
  TaskGroup expiry_;
  TaskGroup reporting_;
  RpcHandlers handlers_;
};

}  // namespace rostrum
