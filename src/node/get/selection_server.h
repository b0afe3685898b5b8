#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/thread_pool.h"
#include "node/get/read_lease_table.h"
#include "node/get/selection_outbox.h"
#include "protocol/selection_messages.h"
#include "store/store.h"

namespace rostrum {

// Fails with kInvalidArgument if `reads` are malformed, or exceed the limits of one request.
Status ValidateReads(const std::vector<SelectionRead>& reads);

// Reads selections of this node's copies, from RAM or disk. Its own threads verify, gather and
// checksum large amounts (I13).
class SelectionServer {
 public:
  SelectionServer(Rpc& rpc, Store& store, const ReadLeaseTable& leases, SelectionOutbox& outbox)
      : rpc_(rpc), store_(store), leases_(leases), outbox_(outbox) {}

  // Returns null unless this node has a complete copy with the record's checksum.
  std::shared_ptr<Copy> FindCopy(const SelectionRead& read) const;
  // Returns one result for each of `reads`, which have passed ValidateReads.
  Task<std::vector<SelectedBytes>> ReadSelections(std::vector<SelectionRead> reads);

 private:
  struct Batch;
  struct Chunk;
  struct ChunkQueue;

  SelectedBytes DescribeChunkRange(const SelectionRead& read) const;
  // Starts to read the chunks that a read touches, and returns their count.
  Result<size_t> RequestChunks(const SelectionRead& read, size_t read_index,
                               const std::shared_ptr<ChunkQueue>& queue);
  static void GatherChunk(const Chunk& chunk, Batch& batch);

  Rpc& rpc_;
  Store& store_;
  const ReadLeaseTable& leases_;
  SelectionOutbox& outbox_;
  std::optional<ThreadPool> threads_;  // Created by the first read.
};

}  // namespace rostrum
