#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

#include "store/store.h"
#include "transfer/chunk_writer.h"
#include "transfer/transfer_threads.h"

namespace rostrum {

// Answers the requests on the bulk connections that nodes and clients open to this node.
// Thread-safe. Stop `threads` before destroying it.
class BulkServer {
 public:
  BulkServer(const Store& store, TransferThreads& threads, ChunkWriter& writer,
             Duration silence_timeout)
      : store_(store), threads_(threads), writer_(writer), silence_timeout_(silence_timeout) {}

  void AcceptConnection(FileDescriptor socket);
  uint64_t GetSentBytes() const { return sent_bytes_; }

 private:
  // The kWriteChunk frames since the last kFinishWrites.
  struct Upload {
    Status error;
    ObjectId object;
    uint32_t chunk_count = 0;
  };

  struct ConnectionState {
    std::shared_ptr<Copy> read_copy;  // Kept until kEndReads, or until the reader has stalled.
    Upload upload;
  };

  Task<> ServeConnection(std::shared_ptr<TransferThreads::Lease> lease, FileDescriptor socket,
                         ConnectionState state);
  Task<Status> ServeUntilIdle(BulkStream& stream, ConnectionState& state);
  Task<Status> SendChunks(BulkStream& stream, const BulkHeader& request,
                          std::shared_ptr<Copy>& copy);
  Task<Status> ReceiveChunk(BulkStream& stream, const BulkHeader& request, Upload& upload);
  Task<Status> FinishUpload(BulkStream& stream, Upload upload);
  template <typename T>
  Task<Status> WaitWithKeepalive(BulkStream& stream, const Future<T>& future) const;

  const Store& store_;
  TransferThreads& threads_;
  ChunkWriter& writer_;
  const Duration silence_timeout_;
  std::atomic<uint64_t> sent_bytes_ = 0;
};

}  // namespace rostrum
