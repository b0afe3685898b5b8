#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <memory>
#include <set>

#include "support/simulated_network.h"
#include "transfer/chunk_fetcher.h"

namespace rostrum {

class SimulatedTransfer;

// What the SimulatedTransfer objects of one SimulatedNetwork share.
struct SimulatedBulkPlane {
  SimulatedNetwork& network;
  Duration silence_timeout = std::chrono::milliseconds(400);
  double corruption_probability = 0;  // Of each chunk in transit.
  // Of a quarter of a chunk. Its connection then pauses for a retransmission timeout of 200 ms.
  double loss_probability = 0;
  // The queue of each node's downlink. It loses packets while the windows of its connections
  // exceed this.
  std::optional<uint64_t> queue_bytes;
  // A queue on the way back, which lengthens a window's round trip and not the measured minimum.
  Duration acknowledgement_delay{};
  size_t adapter_count = 1;  // Of each node.
  // These silently drop the chunks of direct paths. Messages and detours use another adapter.
  std::set<std::pair<NodeId, uint8_t>> failed_adapters;
  // From a sender to a receiver. These silently drop chunks, but not messages.
  std::set<std::pair<NodeId, NodeId>> failed_paths;
  TransferTunables tunables;  // For the nodes that start later.
  std::map<NodeId, SimulatedTransfer*> transfers;
};

// Returns valid tunables, each within a few times its default.
TransferTunables DrawTransferTunables(EventLoop& loop);

// The real ChunkFetcher and LinkSchedulers of one node, above a transport that copies and verifies
// real bytes between Stores, and obeys the network's rates, delays, partitions, pauses and
// removals. Destroy it with the node's other services.
class SimulatedTransfer : public ChunkFetcher {
 public:
  // `rpc` belongs to the node's data plane.
  SimulatedTransfer(SimulatedBulkPlane& plane, Rpc& rpc, Store& store);
  ~SimulatedTransfer() override;

  void SetLinkRate(uint64_t bytes_per_second) {
    plane_.network.SetLinkRate(rpc_.local_node(), bytes_per_second);
  }

 private:
  class Connection;

  size_t CountSharedAdapters(NodeId /*source*/) const override { return plane_.adapter_count; }
  std::unique_ptr<ChunkConnection> OpenConnection(ReadTarget target) override;

  SimulatedBulkPlane& plane_;
  Rpc& rpc_;
  // Those of the connections that are receiving a segment.
  const std::shared_ptr<std::list<uint64_t>> busy_windows_ =
      std::make_shared<std::list<uint64_t>>();
};

}  // namespace rostrum
