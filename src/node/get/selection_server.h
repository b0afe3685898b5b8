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
// checksum large amounts (I13). Requests wait in order for a fixed budget of memory (I10).
class SelectionServer {
 public:
  SelectionServer(Rpc& rpc, const ClusterView& view, Store& store, const ReadLeaseTable& leases,
                  SelectionOutbox& outbox);

  // Returns null unless this node has a complete copy with the record's checksum.
  std::shared_ptr<Copy> FindCopy(const SelectionRead& read) const;
  // Returns one result for each of the reads, which have passed ValidateReads. `lease` accounts for
  // their bytes. Fails only with kBackpressure, for a hedge.
  Task<Result<std::vector<SelectedBytes>>> ReadSelections(ReadSelectionsRequest request,
                                                          ReplyLease& lease);

 private:
  struct Batch;
  struct Chunk;
  struct ChunkQueue;

  bool NeedsDisk(const SelectionRead& read) const;
  SelectedBytes DescribeChunkRange(const SelectionRead& read) const;
  // Returns the chunks that the batch touches, each once. It sets the results that need no chunk.
  std::vector<Chunk> PlanChunks(Batch& batch) const;
  // Reads up to `window_size` of `chunks` at a time.
  Task<> GatherChunks(std::vector<Chunk> chunks, size_t window_size, std::shared_ptr<Batch> batch);
  void RequestChunk(Chunk chunk, std::weak_ptr<ChunkQueue> queue);
  static void GatherChunk(const Chunk& chunk, Batch& batch);

  Rpc& rpc_;
  const ClusterView& view_;
  Store& store_;
  const ReadLeaseTable& leases_;
  SelectionOutbox& outbox_;
  ReadBudget gathered_bytes_;
  ReadBudget disk_requests_;
  std::optional<ThreadPool> threads_;  // Created by the first read.
};

}  // namespace rostrum
