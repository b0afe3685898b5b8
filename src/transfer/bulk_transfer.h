// The interface of this module. One fetch passes through these layers:
//   ChunkFetcher: finds or creates the CopyFetch of the call's copy and traffic class.
//   CopyFetch: divides the missing chunks (ChunkQueue) among the paths of all calls for that copy.
//   SourceSet and DetourSet: open and replace one call's direct and relayed paths.
//   FetchPath: keeps batches of chunks in flight on the connections of one route.
//   ChunkTransport: reads one batch, over TCP or in the simulator.
// BulkServer is the source's side. LinkScheduler orders the connections on each end's link. relay/
// builds on this interface for objects with many readers. See docs/transfers.md.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/task.h"
#include "net/rpc.h"
#include "protocol/slow_path.h"
#include "transfer/chunk_transport.h"

namespace rostrum {

struct FetchOptions {
  std::vector<NodeId> sources;  // In order of preference. Their copies may still be incomplete.
  TrafficClass traffic_class = TrafficClass::kForeground;
  // If not empty, only these chunks are fetched, in this order, and the copy may stay incomplete.
  std::vector<uint32_t> chunk_indexes;
  // Tried after `sources`, and only if their copies are complete. A former holder may be fetching
  // the object itself, and two of those must not wait for each other. An urgent fetch reads from
  // all of them at once.
  std::vector<NodeId> holders;
  std::optional<SourceOffset> source_offset;  // Set if the copy is a segment of the sources'.
  // If set, it is called while the call runs, whenever bytes have arrived, even less than a chunk,
  // or a source has said that it waits for its producer or disk.
  std::function<void()> on_activity;

  SourceOffset GetSourceOffset(const Copy& copy) const {
    return source_offset.value_or(SourceOffset{copy.GetDescriptor().id});
  }
  bool IsPartial() const { return !chunk_indexes.empty(); }
  // True if a put or get waits for the whole copy, which justifies several paths.
  bool IsUrgent() const { return traffic_class == TrafficClass::kForeground && !IsPartial(); }
  size_t GetNodeCount() const { return sources.size() + holders.size(); }
  bool IsHolder(size_t position) const { return position >= sources.size(); }
  NodeId GetNode(size_t position) const {
    return IsHolder(position) ? holders[position - sources.size()] : sources[position];
  }
};

// Returns the chunks that a fetch with `options` still has to bring.
std::vector<uint32_t> ListMissingChunks(const Copy& copy, const FetchOptions& options);

struct TransferCounters {
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
  uint64_t relayed_bytes = 0;   // Forwarded for other nodes' detours. The two above include them.
  uint64_t repeated_bytes = 0;  // Fetched and not stored: duplicates and abandoned chunks.
};

// Moves chunks between nodes. The receiver drives every transfer, whether for a put, a get or a
// repair, and every node serves the ready chunks of each copy in its Store. ChunkFetcher
// implements it. Call it on the data plane's loop.
class BulkTransfer {
 public:
  using RelayLister = Rpc::RelayLister;

  virtual ~BulkTransfer() = default;

  // Fetches and verifies the chunks that `copy` lacks, and returns once it is complete. A source
  // that fails or is silent is replaced by the next; one that is waiting for its own chunks is not.
  // Fails after every source has failed. A failed or cancelled fetch may be followed by another.
  // Concurrent calls for one whole copy and class divide its chunks, so a call adds sources to a
  // running one.
  virtual Task<Status> Fetch(std::shared_ptr<Copy> copy, FetchOptions options) = 0;

  // Serves `copy`, also after its removal from the Store, until the result is destroyed.
  virtual std::shared_ptr<void> KeepServing(const std::shared_ptr<Copy>& copy) = 0;
  // KeepServing for one reader. It does not lower the priority of the copy's direct reads.
  virtual std::shared_ptr<void> RegisterRead(const std::shared_ptr<Copy>& copy) = 0;

  // Enables detours through the nodes that `list_relays` returns. An empty function disables them.
  virtual void SetRelayLister(RelayLister list_relays) = 0;

  // True if this node has sent or received foreground chunks in the last few seconds.
  virtual bool HasRecentForeground() const = 0;
  virtual bool HasActiveForeground() const = 0;  // Likewise at this moment.
  virtual TransferCounters GetCounters() const = 0;
  virtual std::vector<SlowPath> ListSlowPaths() const = 0;
};

}  // namespace rostrum
