#pragma once

#include <cstdint>
#include <map>
#include <memory>

#include "support/simulated_network.h"
#include "transfer/bulk_transfer.h"
#include "transfer/served_copies.h"

namespace rostrum {

class SimulatedTransfer;

// What the SimulatedTransfer objects of one SimulatedNetwork share.
struct SimulatedBulkPlane {
  SimulatedNetwork& network;
  Duration silence_timeout = std::chrono::milliseconds(400);
  double corruption_probability = 0;  // Of each chunk in transit.
  std::map<NodeId, SimulatedTransfer*> transfers;
};

// One node's BulkTransfer. It copies and verifies real bytes between Stores, and obeys the
// network's partitions, pauses and removals. Destroy it with the node's other services.
class SimulatedTransfer : public BulkTransfer {
 public:
  // `rpc` belongs to the node's data plane.
  SimulatedTransfer(SimulatedBulkPlane& plane, Rpc& rpc, Store& store);
  ~SimulatedTransfer() override;

  Task<Status> Fetch(std::shared_ptr<Copy> copy, FetchOptions options) override;
  std::shared_ptr<void> KeepServing(const std::shared_ptr<Copy>& copy) override {
    return copies_.KeepCopy(copy);
  }
  TransferCounters GetCounters() const override { return counters_; }

  void SetLinkRate(uint64_t bytes_per_second) {
    plane_.network.SetLinkRate(rpc_.local_node(), bytes_per_second);
  }

 private:
  Task<Status> FetchFromSource(NodeId source, bool is_holder, Copy& copy, SourceOffset offset,
                               ChunkQueue& queue);
  Task<Status> FetchChunk(NodeId source, Copy& copy, SourceOffset offset, uint32_t index);
  // Waits for up to the silence timeout. The result is valid until the next suspension.
  Task<Result<SimulatedTransfer*>> WaitForSource(NodeId source);
  Task<Status> WaitForTransmission(NodeId source, uint64_t size);

  SimulatedBulkPlane& plane_;
  Rpc& rpc_;
  EventLoop& loop_;
  ServedCopies copies_;
  TransferCounters counters_;
};

}  // namespace rostrum
