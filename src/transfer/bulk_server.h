#pragma once

#include <cstdint>
#include <memory>
#include <set>

#include "transfer/bulk_socket.h"
#include "transfer/tcp_transfer.h"
#include "transfer/transfer_threads.h"

namespace rostrum {

// Answers the requests on the bulk connections that nodes and clients open to this node.
// Thread-safe. Stop `threads` before destroying it.
class BulkServer {
 public:
  BulkServer(TransferResources& resources, TransferThreads& threads, const Connector& connector,
             const TcpTransferOptions& options, int arena_descriptor)
      : resources_(resources),
        threads_(threads),
        connector_(connector),
        options_(options),
        arena_descriptor_(arena_descriptor) {}

  void AcceptConnection(FileDescriptor socket);

 private:
  // The kWriteChunk frames since the last kFinishWrites.
  struct Upload {
    Status error;
    ObjectId object;
    uint32_t chunk_count = 0;
    std::set<uint32_t> damaged_indexes;
  };

  // Lasts until kEndReads, or until the reader has stalled.
  struct Read {
    std::shared_ptr<Copy> copy;
    std::shared_ptr<void> registration;  // Lets the reader continue on another connection.
    // Lasts until the next chunk or frame, which shows that the last chunk has left the uplink.
    std::unique_ptr<LinkScheduler::Grant> grant;
    LinkScheduler::Request granted_request;
    std::unique_ptr<SendWindow> send_window;  // Only for repair and overflow.
    std::unique_ptr<ChunkSender> sender;
    std::shared_ptr<void> sent_memory;  // The kernel may still reference it (I7).

    // Returns the grant, after recording its chunk.
    std::unique_ptr<LinkScheduler::Grant> TakeFinishedGrant();
  };

  struct ConnectionState {
    Read read;
    Upload upload;
    std::optional<NodeId> detour_source;
  };

  Task<> ServeConnection(std::shared_ptr<TransferThreads::Lease> lease, FileDescriptor socket,
                         ConnectionState state);
  Task<Status> ServeUntilIdle(BulkSocket& connection, ConnectionState& state);
  Task<Status> SendChunks(BulkSocket& connection, const BulkHeader& request, Read& read);
  Task<Status> WaitForUplink(BulkSocket& connection, Read& read, LinkScheduler::Request request);
  Task<Status> ReceiveChunk(BulkSocket& connection, const BulkHeader& request, Upload& upload);
  Task<Status> FinishUpload(BulkSocket& connection, Upload upload);
  template <typename T>
  Task<Status> WaitWithKeepalive(BulkSocket& connection, const Future<T>& future) const;

  TransferResources& resources_;
  TransferThreads& threads_;
  const Connector& connector_;
  const TcpTransferOptions options_;
  const int arena_descriptor_;
};

}  // namespace rostrum
