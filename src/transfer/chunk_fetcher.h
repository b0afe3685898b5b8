#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <utility>

#include "net/rpc.h"
#include "transfer/bulk_transfer.h"
#include "transfer/chunk_transport.h"
#include "transfer/chunk_writer.h"
#include "transfer/link_scheduler.h"
#include "transfer/receive_window.h"
#include "transfer/served_copies.h"

namespace rostrum {

class CopyFetch;
class RouteTable;
struct FetchServices;

// What the receiving and the serving side of a node's transport share. Thread-safe.
struct TransferResources {
  ServedCopies copies;
  const std::shared_ptr<LinkScheduler> uplink;
  const std::shared_ptr<LinkScheduler> downlink;
  ChunkWriter writer;
  std::atomic<TimePoint> last_contention_time{};  // See RouteTable::IsLinkContended.
  // Each includes the relayed bytes.
  std::atomic<uint64_t> sent_bytes = 0;
  std::atomic<uint64_t> received_bytes = 0;
  std::atomic<uint64_t> relayed_bytes = 0;
};

// Returns the request with which a source waits for its uplink before it sends chunk `index`.
LinkScheduler::Request MakeUplinkRequest(const ObjectDescriptor& object, uint32_t index,
                                         TrafficClass traffic_class, bool is_from_holder,
                                         bool holds_share);

// The policy of every transfer: sources, failover, detours and scheduling. A subclass supplies the
// ChunkTransport, and serves the other nodes' reads from `resources`.
class ChunkFetcher : public BulkTransfer, private ChunkTransport {
 public:
  // `rpc` belongs to the data plane, and `tunables` must be valid.
  ChunkFetcher(Rpc& rpc, const Store& store, Duration silence_timeout,
               const TransferTunables& tunables);
  ~ChunkFetcher() override;

  Task<Status> Fetch(std::shared_ptr<Copy> copy, FetchOptions options) final;
  std::shared_ptr<void> KeepServing(const std::shared_ptr<Copy>& copy) final {
    return resources_.copies.KeepCopy(copy);
  }
  std::shared_ptr<void> RegisterRead(const std::shared_ptr<Copy>& copy) final {
    return resources_.copies.RegisterRead(copy);
  }
  void SetRelayLister(RelayLister list_relays) final;
  bool HasRecentForeground() const final;
  bool HasActiveForeground() const final;
  TransferCounters GetCounters() const final;
  std::vector<SlowPath> ListSlowPaths() const final;

 protected:
  TransferResources& resources() { return resources_; }

 private:
  const TransferTunables tunables_;
  TransferResources resources_;
  ReceiveWindow window_{tunables_};
  uint64_t repeated_bytes_ = 0;
  const std::unique_ptr<RouteTable> routes_;
  const std::unique_ptr<FetchServices> services_;
  std::map<std::pair<const Copy*, TrafficClass>, std::weak_ptr<CopyFetch>> shared_fetches_;
};

}  // namespace rostrum
