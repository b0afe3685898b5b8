#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <mutex>
#include <vector>

#include "client/connection/bulk_connection.h"
#include "client/connection/connection_manager.h"
#include "client/connection/stalled_nodes.h"
#include "client/memory/object_memory.h"
#include "client/worker_pool.h"
#include "protocol/segment_messages.h"

namespace rostrum::client {

// One object's transfer with one node of a RemoteLocation.
struct RemoteTransfer {
  const ObjectDescriptor& object;
  const NodeContact& node;
  Connection& session;  // The connection that supplied the location.
  // A node other than the session's is abandoned after this many suspicion timeouts without
  // progress. Callers raise it with each attempt, so that a slow node costs only time.
  uint32_t stall_factor = 1;
  const ObjectSegment* segment = nullptr;  // Set if `node` has only this part of `object`.
};

struct ChunkRange {
  uint32_t begin = 0;
  uint32_t end = 0;

  bool IsEmpty() const { return begin == end; }
  bool operator==(const ChunkRange&) const = default;
};

// Moves the objects that the client cannot reach in shared memory, over pooled connections.
// Thread-safe.
class BulkClient {
 public:
  BulkClient(ConnectionManager& connections, WorkerPool& workers)
      : connections_(connections), workers_(workers) {}

  // Returns the object's checksum.
  Result<uint64_t> Upload(const RemoteTransfer& transfer, const ObjectMemory& source,
                          CallContext& call);

  // Divides `chunks` into one range for each connection.
  static std::vector<ChunkRange> PlanDownload(ChunkRange chunks, uint32_t chunk_size);
  // Removes each downloaded chunk from `ranges` and sets its checksum, so that another node can
  // supply the rest after a failure.
  Status Download(const RemoteTransfer& transfer, std::vector<ChunkRange>& ranges,
                  const ObjectMemory& destination, std::span<uint64_t> checksums,
                  CallContext& call);
  // One connection of Download. `call` belongs to the calling thread, and `parent_call` supplies
  // the deadline and receives the progress.
  Status DownloadRange(const RemoteTransfer& transfer, ChunkRange& range,
                       const ObjectMemory& destination, std::span<uint64_t> checksums,
                       CallContext& call, const CallContext& parent_call);

  // Returns `holders` with those last from which a recent Download has stalled.
  std::vector<NodeContact> OrderHolders(std::vector<NodeContact> holders) {
    return stalled_nodes_.OrderNodes(std::move(holders), Clock::now());
  }

  // True if the idle connections to `node` suffice for a transfer of `size` bytes.
  bool IsConnected(const NodeContact& node, uint64_t size);
  void CloseIdleConnections();

 private:
  struct IdleConnection {
    NodeContact node;
    std::unique_ptr<BulkConnection> connection;
  };

  Result<std::unique_ptr<BulkConnection>> AcquireConnection(
      const RemoteTransfer& transfer, const std::function<Status()>& check_deadline);
  void ReleaseConnection(const NodeContact& node, std::unique_ptr<BulkConnection> connection);
  BulkConnection::StallCheck MakeStallCheck(const RemoteTransfer& transfer, TimePoint deadline,
                                            CallContext& call);

  ConnectionManager& connections_;
  WorkerPool& workers_;
  StalledNodes stalled_nodes_;
  std::mutex mutex_;
  std::deque<IdleConnection> idle_connections_;  // Most recently used first.
};

}  // namespace rostrum::client
