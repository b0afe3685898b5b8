#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "base/task.h"
#include "net/traffic_class.h"
#include "store/copy.h"
#include "transfer/chunk_queue.h"

namespace rostrum {

// Chunk i of a copy is chunk `first_chunk_index` + i of the sources' copies of `object`.
struct SourceOffset {
  ObjectId object;
  uint32_t first_chunk_index = 0;
};

struct FetchOptions {
  std::vector<NodeId> sources;  // In order of preference. Their copies may still be incomplete.
  TrafficClass traffic_class = TrafficClass::kForeground;
  // If not empty, only these chunks are fetched, in this order, and the copy may stay incomplete.
  std::vector<uint32_t> chunk_indexes;
  // Tried after `sources`, and only if their copies are complete. A former holder may be fetching
  // the object itself, and two of those must not wait for each other.
  std::vector<NodeId> holders;
  // If set, the fetch has one node, and divides these chunks with concurrent fetches from others.
  std::shared_ptr<ChunkQueue> shared_queue;
  // If set, a source that has sent its share of an incomplete copy keeps serving the object, also
  // after its retirement, until the handles that are added here are destroyed.
  std::vector<std::shared_ptr<void>>* open_reads = nullptr;
  std::optional<SourceOffset> source_offset;  // Set if the copy is a segment of the sources'.

  SourceOffset GetSourceOffset(const Copy& copy) const {
    return source_offset.value_or(SourceOffset{copy.GetDescriptor().id});
  }
  bool IsPartial() const { return !chunk_indexes.empty() || shared_queue; }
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
};

// Moves chunks between nodes. The receiver drives every transfer, whether for a put, a get or a
// repair, and every node serves the ready chunks of each copy in its Store. TCP and the simulator
// implement it. Call it on the data plane's loop.
class BulkTransfer {
 public:
  virtual ~BulkTransfer() = default;

  // Fetches and verifies the chunks that `copy` lacks, and returns once it is complete. A source
  // that fails or is silent is replaced by the next; one that is waiting for its own chunks is not.
  // Fails after every source has failed. A failed or cancelled fetch may be followed by another.
  virtual Task<Status> Fetch(std::shared_ptr<Copy> copy, FetchOptions options) = 0;

  // Serves `copy`, also after its removal from the Store, until the result is destroyed.
  virtual std::shared_ptr<void> KeepServing(const std::shared_ptr<Copy>& copy) = 0;
  // KeepServing for one reader. It does not lower the priority of the copy's direct reads.
  virtual std::shared_ptr<void> RegisterRead(const std::shared_ptr<Copy>& copy) {
    return KeepServing(copy);
  }

  // True if this node has sent or received foreground chunks in the last few seconds.
  virtual bool HasRecentForeground() const { return false; }
  virtual TransferCounters GetCounters() const = 0;
};

}  // namespace rostrum
