#pragma once

#include <memory>
#include <string>

#include "cluster/domain_balance.h"
#include "cluster/leader_client.h"
#include "node/get/object_fetcher.h"
#include "protocol/replica_messages.h"
#include "store/store.h"
#include "transfer/bulk_transfer.h"

namespace rostrum {

// The holder's side of replication. It handles protocol/replica_messages.h, tracks this node's
// claims until their shards decide on them, and offers its copies again in each new incarnation.
class ReplicaHolder {
 public:
  static std::unique_ptr<ReplicaHolder> Create(Rpc& rpc, ClusterView& view, LeaderClient& leaders,
                                               Store& store, BulkTransfer& transfer,
                                               ObjectFetcher& fetcher,
                                               TransferCounters& inline_counters);
  virtual ~ReplicaHolder() = default;

  // Claims the complete first copy of a put that this node coordinates, after syncing it if
  // `durability` is kDisk. Idempotent within an incarnation. The claim is not offered before
  // EndPut.
  virtual Task<Result<ReplicaClaim>> ClaimCopy(std::shared_ptr<Copy> copy,
                                               Durability durability) = 0;
  // Creates a put's copy without waiting for capacity. `inline_data` is the object if that is
  // inline.
  virtual Task<Result<std::shared_ptr<Copy>>> CreateCopy(ObjectDescriptor object, Bytes inline_data,
                                                         CopyOptions options) = 0;

  // Handles `notice` for the first copy, claimed or not, of a put that this node coordinates.
  virtual void EndPut(const PutEndedNotice& notice) = 0;

  // The copies of at least kMinArrivalBytes that other nodes' unfinished puts have placed here.
  virtual std::vector<std::shared_ptr<Copy>> ListArrivingCopies() const = 0;
  // Notified when such a copy is created.
  virtual Notifier& GetArrivalNotifier() = 0;
  // It includes the standby replicas that other nodes have placed here.
  virtual DomainBalance& GetDomainBalance() = 0;
  // Implements NodeUsage::unknown_copy_count.
  virtual size_t CountUnknownCopies() const = 0;
  // True while the shards' records may omit a copy of this node, or list a damaged one as intact.
  virtual bool HasUnreportedCopies() const = 0;
  virtual bool HasUnscannedFiles() const = 0;

  // Re-reads the copy of `object`. If that fails, quarantines or removes it, and tells its shard.
  virtual Task<> VerifyCopy(ObjectId object) = 0;
  // Returns an empty string unless a replica is damaged or has recently become unreadable, or a
  // spill file could not be scanned.
  virtual std::string DescribeReadErrors() const = 0;

  // Refuses every further claim, so that none is made after the last SyncAllReplicas.
  virtual void StopClaiming() = 0;
  // Syncs every replica to disk, before a clean shutdown. Fails as Store::FlushCopy does.
  virtual Task<Status> SyncAllReplicas() = 0;
};

}  // namespace rostrum
