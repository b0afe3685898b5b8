#pragma once

#include <map>
#include <memory>
#include <utility>

#include "cluster/cluster_view.h"
#include "net/rpc.h"
#include "protocol/read_lease_messages.h"
#include "store/store.h"
#include "transfer/bulk_transfer.h"

namespace rostrum {

// The leases that downloading clients have on this node's copies. One that is not renewed expires
// after `failure_timeout`, so a dead or paused client does not keep a retired copy's capacity.
class ReadLeaseTable {
 public:
  ReadLeaseTable(Rpc& rpc, const ClusterView& view, const Store& store, BulkTransfer& transfer);

  // Returns a leased copy, which may have left the store, or null.
  std::shared_ptr<Copy> FindCopy(ObjectId object) const;

 private:
  struct Lease {
    std::shared_ptr<Copy> copy;
    std::shared_ptr<void> registration;
    TimePoint expiry_time;
  };

  void HandleNotice(const ReadLeaseNotice& notice);
  Task<> ExpireLeases();

  EventLoop& loop_;
  const ClusterView& view_;
  const Store& store_;
  BulkTransfer& transfer_;
  std::map<std::pair<ObjectId, uint64_t>, Lease> leases_;  // By object and lease id.
  TaskGroup expiry_;
  RpcHandlers handlers_;
};

}  // namespace rostrum
