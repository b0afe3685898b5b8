#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

#include "transfer/chunk_writer.h"
#include "transfer/served_copies.h"
#include "transfer/traffic_gate.h"
#include "transfer/transfer_threads.h"

namespace rostrum {

// Answers the requests on the bulk connections that nodes and clients open to this node.
// Thread-safe. Stop `threads` before destroying it.
class BulkServer {
 public:
  BulkServer(const ServedCopies& copies, TransferThreads& threads, ChunkWriter& writer,
             Duration silence_timeout)
      : copies_(copies), threads_(threads), writer_(writer), silence_timeout_(silence_timeout) {}

  void AcceptConnection(FileDescriptor socket);
  uint64_t GetSentBytes() const { return sent_bytes_; }

 private:
  // The kWriteChunk frames since the last kFinishWrites.
  struct Upload {
    Status error;
    ObjectId object;
    uint32_t chunk_count = 0;
  };

  // Lasts until kEndReads, or until the reader has stalled.
  struct Read {
    std::shared_ptr<Copy> copy;
    std::shared_ptr<void> foreground;  // Null for a background read.
  };

  struct ConnectionState {
    Read read;
    Upload upload;
  };

  Task<> ServeConnection(std::shared_ptr<TransferThreads::Lease> lease, FileDescriptor socket,
                         ConnectionState state);
  Task<Status> ServeUntilIdle(BulkStream& stream, ConnectionState& state);
  Task<Status> SendChunks(BulkStream& stream, const BulkHeader& request, Read& read);
  Task<Status> WaitForBackgroundAdmission(BulkStream& stream, uint64_t size);
  Task<Status> ReceiveChunk(BulkStream& stream, const BulkHeader& request, Upload& upload);
  Task<Status> FinishUpload(BulkStream& stream, Upload upload);
  template <typename T>
  Task<Status> WaitWithKeepalive(BulkStream& stream, const Future<T>& future) const;

  const ServedCopies& copies_;
  TransferThreads& threads_;
  ChunkWriter& writer_;
  const Duration silence_timeout_;
  TrafficGate gate_;
  std::atomic<uint64_t> sent_bytes_ = 0;
};

}  // namespace rostrum
