#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

#include "transfer/chunk_writer.h"
#include "transfer/overdue_slots.h"
#include "transfer/send_slots.h"
#include "transfer/serial_send_order.h"
#include "transfer/served_copies.h"
#include "transfer/tcp_transfer.h"
#include "transfer/traffic_gate.h"
#include "transfer/transfer_threads.h"

namespace rostrum {

// Answers the requests on the bulk connections that nodes and clients open to this node.
// Thread-safe. Stop `threads` before destroying it.
class BulkServer {
 public:
  BulkServer(ServedCopies& copies, TransferThreads& threads, ChunkWriter& writer,
             const TcpTransferOptions& options, int arena_descriptor)
      : copies_(copies),
        threads_(threads),
        writer_(writer),
        options_(options),
        arena_descriptor_(arena_descriptor) {}

  void AcceptConnection(FileDescriptor socket);
  const TrafficGate& gate() const { return gate_; }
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
    std::shared_ptr<void> registration;  // Lets the reader continue on another connection.
    std::shared_ptr<const OverdueSlots::Ticket> overdue_ticket;
    std::shared_ptr<void> foreground;     // Null for a background read.
    std::optional<TimePoint> start_time;  // When the read first needed a slot.
    std::shared_ptr<void> send_slot;
    TimePoint send_slot_time;
    std::unique_ptr<SendWindow> send_window;  // Only for a read that takes slots.
    std::unique_ptr<ChunkSender> sender;
    std::shared_ptr<void> sent_memory;  // The kernel may still reference it (I7).
  };

  struct ConnectionState {
    Read read;
    Upload upload;
  };

  Task<> ServeConnection(std::shared_ptr<TransferThreads::Lease> lease, FileDescriptor socket,
                         ConnectionState state);
  Task<Status> ServeUntilIdle(BulkStream& stream, ConnectionState& state);
  Task<Status> SendChunks(BulkStream& stream, const BulkHeader& request, Read& read);
  Task<> WaitForSendOrder(EventLoop& loop, const ObjectDescriptor& object, uint32_t index);
  Task<Status> WaitForBackgroundAdmission(BulkStream& stream, const BulkHeader& request, Read& read,
                                          uint64_t size);
  Task<Status> AdmitBackgroundChunk(EventLoop& loop, const BulkHeader& request, Read& read,
                                    uint64_t size);
  Task<Status> ReceiveChunk(BulkStream& stream, const BulkHeader& request, Upload& upload);
  Task<Status> FinishUpload(BulkStream& stream, Upload upload);
  template <typename T>
  Task<Status> WaitWithKeepalive(BulkStream& stream, const Future<T>& future) const;

  ServedCopies& copies_;
  TransferThreads& threads_;
  ChunkWriter& writer_;
  const TcpTransferOptions options_;
  const int arena_descriptor_;
  SerialSendOrder send_order_;
  TrafficGate gate_;
  SendSlots send_slots_;
  OverdueSlots overdue_slots_;
  std::atomic<uint64_t> sent_bytes_ = 0;
};

}  // namespace rostrum
