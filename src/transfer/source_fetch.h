#pragma once

#include <cstdint>
#include <deque>
#include <memory>

#include "net/connector.h"
#include "transfer/bulk_transfer.h"
#include "transfer/chunk_writer.h"
#include "transfer/receive_window.h"
#include "transfer/traffic_gate.h"

namespace rostrum {

// Fetches chunks of one copy from one source, over streams on several threads.
class SourceFetch {
 public:
  SourceFetch(const Connector& connector, ChunkWriter& writer, TrafficGate& gate,
              ReceiveWindow& window, NodeId source, bool is_holder, std::shared_ptr<Copy> copy,
              SourceOffset source_offset, std::shared_ptr<ChunkQueue> queue,
              TrafficClass traffic_class, Duration silence_timeout, PeerActivity& peer)
      : connector_(connector),
        writer_(writer),
        gate_(gate),
        window_(window),
        source_(source),
        is_holder_(is_holder),
        copy_(std::move(copy)),
        source_offset_(source_offset),
        queue_(std::move(queue)),
        traffic_class_(traffic_class),
        silence_timeout_(silence_timeout),
        peer_(peer) {}

  NodeId source() const { return source_; }
  bool IsBackground() const { return traffic_class_ == TrafficClass::kBackground; }
  // These two cover all the sources that share the queue.
  uint32_t GetSourceCount() const { return queue_->source_count(); }
  uint64_t GetByteCount() const {
    return queue_->GetChunkCount() * copy_->GetDescriptor().chunk_size;
  }

  struct IdleConnection {
    FileDescriptor socket;
    bool has_open_read = false;  // The source has not been sent kEndReads.
  };

  // Makes the streams leave their reads open while the copy is incomplete. Call it before
  // RunStream.
  void KeepReadsOpen() { keeps_reads_open_ = true; }

  // Runs one stream until no chunk is left, and returns its idle connection. It connects if
  // `socket` is closed or stale. Thread-safe.
  Task<Result<IdleConnection>> RunStream(EpollLoop& loop, FileDescriptor socket);

 private:
  Task<Result<FileDescriptor>> OpenConnection(EpollLoop& loop);
  // `requested_chunks` holds the chunks that the stream has taken and not received.
  Task<Status> ReceiveChunks(BulkStream& stream, std::deque<uint32_t>& requested_chunks);
  void LimitReceiveWindow(const BulkStream& stream);
  void TakeChunks(std::deque<uint32_t>& requested_chunks);
  Task<Status> SendRequests(BulkStream& stream, const std::deque<uint32_t>& chunks,
                            size_t first_position);

  const Connector& connector_;
  ChunkWriter& writer_;
  TrafficGate& gate_;
  ReceiveWindow& window_;
  const NodeId source_;
  const bool is_holder_;
  const std::shared_ptr<Copy> copy_;
  const SourceOffset source_offset_;
  const std::shared_ptr<ChunkQueue> queue_;
  const TrafficClass traffic_class_;
  const Duration silence_timeout_;
  PeerActivity& peer_;
  bool keeps_reads_open_ = false;
};

}  // namespace rostrum
