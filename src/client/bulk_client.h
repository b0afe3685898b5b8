#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <mutex>
#include <vector>

#include "client/bulk_connection.h"
#include "client/connection_manager.h"
#include "client/object_memory.h"

namespace rostrum::client {

// One object's transfer with one node of a RemoteLocation.
struct RemoteTransfer {
  const ObjectDescriptor& object;
  const NodeContact& node;
  Connection& session;  // The connection that supplied the location.
  // A node other than the session's is abandoned after this many suspicion timeouts without
  // progress. Callers raise it with each attempt, so that a slow node costs only time.
  uint32_t stall_factor = 1;
};

// Moves the objects that the client cannot reach in shared memory, over pooled connections.
// Thread-safe.
class BulkClient {
 public:
  explicit BulkClient(ConnectionManager& connections) : connections_(connections) {}

  // Returns the object's checksum.
  Result<uint64_t> Upload(const RemoteTransfer& transfer, const ObjectMemory& source,
                          CallContext& call);

  // Downloads the chunks from index `checksums.size()` up to `end_index`, and appends
  // their checksums, also if it fails.
  Status Download(const RemoteTransfer& transfer, uint32_t end_index,
                  const ObjectMemory& destination, std::vector<uint64_t>& checksums,
                  CallContext& call);

  void CloseIdleConnections();

 private:
  struct IdleConnection {
    NodeContact node;
    std::unique_ptr<BulkConnection> connection;
  };

  Result<std::unique_ptr<BulkConnection>> AcquireConnection(const RemoteTransfer& transfer);
  void ReleaseConnection(const NodeContact& node, std::unique_ptr<BulkConnection> connection);
  BulkConnection::StallCheck MakeStallCheck(const RemoteTransfer& transfer, CallContext& call);

  ConnectionManager& connections_;
  std::mutex mutex_;
  std::deque<IdleConnection> idle_connections_;  // Most recently used first.
};

}  // namespace rostrum::client
